# A-13: Two processes of one name are both up

**How it showed.** Two delta or query nodes with one `--name` took turns in the catalog, and both said that they were ready.

**Cause.** The leader copied every report into the catalog.

**Fix.** The leader refuses a report while it is hearing that name from another address. A node that finds another address under its name says so in its log, and shows itself as `starting`.
It takes over when the other falls silent. It does not exit, since it may be the replacement of a node that is about to be stopped.

**Test.** `a_second_process_gets_a_members_name_only_once_the_first_is_silent`, in `crates/log/tests/cluster/serving.rs`, fails without the fix.

**Cost.** A node that comes back at a new address waits until its last process has been silent for 1.5 s. A new leader keeps whichever of the two it hears first.
