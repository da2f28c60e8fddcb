# A script keeps the neighbours at its address from joining

**Open.** No rule at a door can fix it while keys are free.

**Who found it.** `hollowmere-lab attack joins --from shared`.

**How it shows.** A script uses up its address's joins at every door. Nobody else behind that address can join until they refill, and the script takes the refill too. Those who have joined elsewhere can play from there.

**Cause.** A join is a new key and a name, so 256 joins of one script are the same bytes as those of 256 phones. A door that lets the next phone in lets the script's next join in, and one address then takes every slot.

**What was tried.** [joining.md](../joining.md) has the measurements of the first two. The third was built and undone. The others were only weighed.

| | |
| --- | --- |
| Proof of work | A price that holds a laptop back takes a phone 31 s or more, and the laptop still outbids it. |
| A larger count for each address | The script takes that too, and fewer addresses fill the world. |
| Give out the last eighth of an address's joins at one a minute (fdcd436c) | At four doors, 60 neighbours came in an hour. If the script stopped after 1 or 10 minutes, 59 or 50 joined. If it went on, none did. A large school would wait too. |
| A share or a lot for each connection | The script holds up to 1,000 of them, and there are 512 joins a week to share. |
| An invitation by a citizen or an operator | This would tell them apart. It is a new kind of join, in the rules and all clients. |

**Test.** `a_script_keeps_no_neighbour_at_its_address_from_joining` in `crates/gateway/src/joins.rs` is expected to fail.
