# C-13: The list of sessions leaves out a silent node without a word

**How it showed.** A model's review of the documents suspected it. With one query node paused, `pg_stat_activity` on the other lacked its sessions, and said nothing.

**Cause.** A failed call was taken for an empty list.

**Fix.** The reader gets a warning that names the node. An error was rejected, since the list is needed most when a node hangs.

**Test.** A case in `tests/bugs/operations/recorded_ddl.py`.

**Cost.** None.
