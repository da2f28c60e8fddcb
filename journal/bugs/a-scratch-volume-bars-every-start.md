# A scratch volume inside a container's volume barred every later start

**Fixed.** Nothing was lost. Found by a tester (model).

**How to show it.** Bind one folder of a disk as the node's folder, and a new folder of the same disk as its state folder inside that, as `-v /srv/w:/node -v /node/data/state` does. Start, stop, and start with another new folder.
The witness exits with "has lost its disk". `give-up-folders` in a container of its own helps only that container, where in 0.2.0 it let the next start through. With the scratch volume beside the node's, it starts.

**Cause.** `Mounts::check_way` took a mount for new only if the top of its device had changed, and so looked at the outer volume. That stood in for the real question: whether a bare mount point is only bound onto itself.

**Fix.** A folder's list has the inodes that mounts hide, so `Way` now sees such a bind directly. A state may begin on any other mount.

**Cost.** A node lists the folder above each bind within one device. If it may not, the bind counts as a disk.

**Test.** `a_state_begins_anew_on_each_scratch_volume_of_the_same_device`, seen failing on 119c0249. The tester's script passes.
