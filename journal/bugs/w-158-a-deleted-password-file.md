# W-158: No query node started once the file of the first password had been deleted

**How it showed.** An independent tester of the operator's tools suspected it, and its fixer confirmed it. After the `--admin-password-file` had been deleted, `silt up` failed, since the cluster keeps that option.

**Cause.** A query node read the file at every start, though it needs it only while `silt` has no password.

**Fix.** An absent file stops the node only if `silt` has no password. A file that is empty or cannot be read still stops it at once.

**Test.** A case in `tests/bugs/files/folders.py`.

**Cost.** A node reports a mistaken path only once it has reached the log, and not at all if `silt` has a password.

**Attack.** An independent tester started a cluster with the file absent, present and deleted. Nobody got in without the password. `silt up` still refuses an absent file that its own command line names, so leave the option out once the file is gone.
