# W-30: A lone INSERT fails because its sequence is restarted

**How it showed.** In an independent review, about one in a hundred lone `INSERT`s and `ON CONFLICT`s failed with `40001` while another session ran `setval`, `TRUNCATE … RESTART IDENTITY`
or `DROP COLUMN` of a `SERIAL`.

**Cause.** The sequence was gone when the statement came to reserve values. A lone statement started over only after a conflict at its commit.

**Fix.** It starts over after that error too.

**Test.** `ddl_races::a_lone_insert_never_fails_because_its_sequence_is_restarted`.

**Cost.** None.
