# G-15: The lag is 0 after a cut link

**Found by** an independent test of sources under faults, by a model.

**How it showed.** `lag_seconds` was 0.1 while a commit of 20 s before was missing.

**Cause.** A heartbeat was dated by when it was read.

**Fix.** A second connection asks for the server's GTIDs. The source is current as of that question once it has committed them all.

**Test.** `lag_is_true_after_a_cut_link_to_mariadb`.

**Cost.** That connection, with three small queries twice a second.
