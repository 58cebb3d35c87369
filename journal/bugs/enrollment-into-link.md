# An enrollment into a symbolic link blocked all later commands

**Found by** an independent test of the operator's commands. If the new node's directory was a link or a mount point, the commit could never be
completed. No release had this.

**Cause.** `rename` replaces only an ordinary empty directory, and failed after the commit point.

**Fix.** The command removes the empty directory before it signs. `rmdir` fails in the same cases, so the command is refused without effect.

**Cost.** Release 0.5.0 wrote into such a directory. The operator now moves the directory after the enrollment.

**Test.** `test_an_enrollment_into_a_symbolic_link_is_refused_before_its_commit`.
