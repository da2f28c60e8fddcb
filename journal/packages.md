# Packages

**Decision.** `cargo xtask dist` makes four files with each ecosystem's own tool (`tar`, `dpkg-deb`, `npm pack`, `pip wheel`), and a test installs each in an empty folder and plays in a running world.
The address that `dev` prints passes the whole players' API on to a witness. The conveniences of a bot sit in a layer above each client, which stays free of the game.
**Reason.** A first user met a failure in every language before writing a line: an address that only one client understood, a package that plain Node could not load, and no Python at all.
None of these could show in a test that imports from the source tree.

## The problem

Someone tried the project as a newcomer would. `hollowmere join --at` the only printed address ended in a 404, and the Rust client hung there. A citizen file stopped working when the dev world was restarted,
because the witnesses' ports were drawn again. The npm package was TypeScript source, gave 61 errors under `tsc --strict`, and brought 88 MB of the page's libraries. A Rust bot took 47 lines, and reading the source.

## One address

| Option | |
| --- | --- |
| Each client falls back on `GET /dev`, as the TypeScript did | three libraries would know of a development tool, and `curl` still fails |
| Redirect `/v1/` to a witness | the program follows no redirects, so that a peer cannot aim its requests, and WebSockets in browsers follow none either |
| **Forward `/v1/`, streams too** | about 55 lines in `dev`, and the fallback leaves the TypeScript client |

Only the last was built. Its cost is that a client may now be connected "to" the dev address, so a test that kills the client's witness must open the world at the witnesses' own addresses.
`dev` also waits with printing the address until a witness takes connections, since scripts use it at once.

## The files

| File | Size | Its test |
| --- | --- | --- |
| tarball | 17 MB | joins and speaks in the world that the Debian package runs |
| Debian package | 17 MB | `dpkg --root` installs it in an empty folder, where it makes its user. A purge leaves the key |
| npm package | 85 kB, and three dependencies | a new project compiles the example with `tsc --strict` and runs it on plain Node |
| wheel | 50 kB, and four dependencies | a new environment checks the example with `mypy --strict` and runs it |

`cargo-deb` and `cargo-about` were not tried. Each would have to be compiled on every fresh CI machine, and our part is a copy of six files and a walk over `cargo metadata`.
The walk also takes the licences of the C libraries inside `-sys` crates, and those of the page's packages, which the program carries.

The npm package gets a manifest of its own, which names only the dependencies that the compiled client imports. So `web/` stays one project, and no file had to move.

The package neither starts nor restarts the service, against Debian's habit. A witness has nothing to do before a founding, and unattended upgrades would restart many witnesses in the same hour.

**Not tested:** the unit under a running systemd, and `apt` resolving the package's dependencies. `systemd-analyze verify` accepts the unit as installed, and refuses it when the program is missing.
The program is linked against the builder's C library, and the package says so.

## Bots

The woodcutter has 28 lines in Rust, 20 in TypeScript and 23 in Python. In Rust the game's layer is the crate `hollowmere-bot`, because a feature of the client would have made it depend on the rules,
which a test forbids. Discovery knows no game, so it is in the client, behind a feature that brings HTTP.

One mistake: `Bot::rejoin` waited for a record *proved in* a tick that was due, to refuse a wrong key. An idle citizen's record is proved only once, so it waited for ever. It now waits for any tick that is due.
