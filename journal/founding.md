# Founding among strangers, and what stops a start

**Problem.** Sixty-four people who do not trust each other must end up with the same record and the same 20 GB, and no
secret may travel. Then each runs a process for years, and will at some time give it the wrong file.

## The ceremony

Cards, a draft, endorsements, a seal: the shape that validator operators know from Sui. These were choices, not measurements.

- **No key ceremony.** Certificates are plain BLS aggregates, so each key is made alone. The price is rogue keys, hence a proof of possession on each card.
- **Everyone endorses, not a quorum.** A card is public, and its proof of possession names no world. With 43 endorsements
  an assembler could enlist 21 people who never heard of it, and the world would start with no witness to spare. An endorsement signs the world id, with
  the Ed25519 key, which is also the only proof that anyone holds that half of the card.
- **Endorsements stay outside the record.** Inside, they would change the hash that they sign, or need a second hash, and every client would
  carry 64 more signatures. They protect operators, who check them when they seal. Players trust a world id.
- **A draft is another file format** (`{"draft": …}`), so that a witness cannot start on one.
- **Endorsing writes the first state to the state folder.** It has to be computed then anyway. The first state depends on neither the
  world id nor the start time. A witness never generates it later: an empty folder means "download", or a wiped witness could
  pass a catch-up test by recomputing.
- **No founding citizens by default.** Their keys follow from the seed, which suits bots and would be a gift to a thief.
  `--bot-citizens` adds them, and every endorser sees a warning.

What it cannot do: tell that two cards belong to one person. The guide says so.

## Folders

Each has a lock and a label (format, purpose, world, and for the log the key).

- The lock is `flock` on the folder itself: no file to go stale after a kill, and none to create on a full disk.
- The obvious label is a strict one: if it cannot be read, refuse to start. But the label lies on the disk whose bits may flip,
  and one flipped bit would then keep down a witness that can repair everything else. So it has a checksum. A sound label that
  differs stops the start; a damaged one is written again. A test flips a bit in every byte.
- Both labels are checked before either is written. The first version labelled as it went, so a start that was refused for its
  state folder would have left the log folder labelled for the wrong world, and the corrected command would be refused too.
- The state's label names no key, so that operators can copy state from each other.

## Addresses

A list of plain lines, outside the record and unsigned: a link proves the key at its far end, so a false address costs only a
connection. Links are dialled from both ends and admitted by key, so one who moves is back before anyone edits a list. If both ends move, one must.

## The dev world's faults

The page's "split the network" button needs a way to cut links, and the shipped witness must not have one. Firewall rules need root,
and SIGSTOP cannot make two live sides. So `hollowmere dev` gives each witness its own address list, in which every peer is a relay in the
parent process. That is n² ports, which is why a dev world has at most 64 witnesses. Its children end when their standard input
closes, so that even a killed parent leaves no orphan holding a lock.

Two things failed in use:

- **Ports.** The first version found free ports by binding and letting go. On a busy machine a witness then found its port taken.
  Now the parent keeps each port bound, without listening, for as long as the world runs. Later, beside a trial with 10,000 bots, a start failed once more with
  "address in use"; we believe that the range of outgoing ports was used up, did not reproduce it, and fall back on ports below that range.
- **The morning after.** No tick is skipped, so a world that was off for eight hours has 48,000 overdue. It certified about 300 a second (4 witnesses,
  a loaded machine), but the screen said "Halted" throughout: its observer and 40 bots had begun at tick 0, and were following every tick from history
  through the limit of 100 requests a second for one address. `dev` now shows the progress, starts its clients once the world is on its clock, and lifts that limit.
  The wait itself remains, and is under three minutes for a night.

## TLS: a proxy, not our own

Certificates need renewing and operators already run a proxy, so the witness speaks plain HTTP and `deploy/nginx.conf` is the documented way. It was tried by hand, with nginx 1.22
before a follower: a citizen joined and acted over `wss://`, forged `X-Forwarded-For` headers did not get round the limit, and a second address had its own.
No test repeats that. The systemd unit was only parsed by `systemd-analyze verify`, and the dashboard's queries run against Prometheus, but Grafana has never drawn it.
