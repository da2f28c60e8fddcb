# N48: `doctor` as root left folders that the service could not use

**Fixed.** `doctor` and `holders` refuse to run as root in another user's folders, and say as whom to run.

**How it showed.** Found by reading, and then in a test. The service's folder is closed to all but its user and root, and the guide did not say as whom to run commands there.
After a lost disk, `sudo hollowmere doctor` made the data folders as root's, and found them fit. By reading, `holders` did the same with files and folders of the archive.

**Cause.** Both commands write where the witness does, and neither asked whose folder that is.

**Fix.** They look at the owners of the log and state folders, or of the nearest folders above them that exist, and while either is missing also at that of the settings. The guide names the command to use.

**Cost.** Whoever runs a node as root in another user's folder must make the log and state folders before the first `doctor`.

**Attack.** A second reader put the log on a disk of its own, whose new file system is root's. The first fix asked only about the log, so `doctor` still made the state folder as root's. A third gave the state a new disk too, with the same result. Both are mended, and in the test.
By reading, `hollowmere witness` does not refuse root, since a container may run it so in a mounted folder. The guide says as whom to run it.

**Tests.** `root_leaves_nothing_of_its_own_in_the_folder_of_the_services_user` in `crates/hollowmere/tests/operators/tools.rs`, which needs root.
