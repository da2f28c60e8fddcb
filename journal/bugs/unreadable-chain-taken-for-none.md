# Python and TypeScript took an unreadable chain for none

**Fixed.** Only "no such file" ends a kept chain of hand-overs, as in Rust.

- **Found by** a reading of the clients' stored files.
- **How it showed.** With a state folder that could not be searched, a client began again from the founders, and so trusted keys that a hand-over had retired.
- **Cause.** `os.path.exists` and `existsSync` are also false after an error. Neither client synced the folder after its rename, so a power cut could lose the file too.
- **Fix.** Both read the file, refuse to open the world after any other error, and sync the folder.
- **Cost.** A user whose state folder cannot be read must mend it, or set `XDG_STATE_HOME`.
- **Tests.** `a later run does not go back to the founders`, in both. The sync has none.
