# N48: `doctor` as root left folders that the service could not use

**Fixed.** `doctor` and `holders` refuse to run as root in another user's folders, and say as whom to run.

**How it showed.** Found by reading, and then in a test. The service's folder is closed to all but its user and root, and the guide did not say as whom to run commands there.
After a lost disk, `sudo hollowmere doctor` made the data folders as root's, and found them fit. By reading, `holders` did the same with files and folders of the archive.

**Cause.** Both commands write where the witness does, and neither asked whose folder that is.

**Fix.** They look at the owner of the log folder, or of the nearest folder above it that exists. The guide names the command to use.

**Cost.** Whoever runs a node as root in another user's folder must make the log folder before the first `doctor`.

**Tests.** `root_leaves_nothing_of_its_own_in_the_folder_of_the_services_user` in `crates/hollowmere/tests/operators/tools.rs`, which needs root.
