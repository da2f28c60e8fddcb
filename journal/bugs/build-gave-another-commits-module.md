# `hollowmere build` gave another commit's module, or another game's

**Fixed.** Every build first cleans the packages that lie on this machine, under a lock that it holds until the module is copied. `dev --watch` and `TestWorld` use the same function.

**Found by** a tester (a model): build a commit, build the next with another package version, and go back. The second commit's hash came out. So did another game's in a shared workspace, and edited rules after an older file was put back with `mv`. Operators check their votes by this hash.

**Cause.** We trusted Cargo's "fresh". A `cdylib` has no hash in its file's name, so all packages whose library is called `rules` write one file, while each keeps a fingerprint of its own. Cargo also judges sources by their times alone.

**Options.** Deleting only the output leaves a dependency that was put back stale. A digest of our own over Cargo's list of inputs would save the compilation when nothing has changed, but it is a second judge of freshness, with a race of its own. Cargo's checksums are unstable. Packages from a registry or from Git cannot change, and stay compiled.

**Cost.** A build with no change compiles the game again. For Hollowmere's own rules that takes 11 s, where it took 1.6. A new game has only its own package to compile.

**What a tester then found.** A vendored package keeps its registry as its source, so an edit of it was still not built. Now all is cleaned that lies outside Cargo's own caches.
A table `profile.release.package` in a Cargo configuration above the project changed the hash. Cargo cannot be told to leave such a file out, so the build refuses it by name.

**Beside it.** `rust = "1.96"` installed a compiler at every build and then refused it. It is now refused at once. An empty `XDG_CACHE_HOME` meant the current folder, where a `rustc` might lie, and is now ignored.

**Tests.** `crates/kit/tests/builds.rs`. The first three on stale modules were seen failing without the fix. The two for the tester's finds were not, but its scripts showed both. That of the pin was not run without it, since it would install a compiler.
