# A-410: A cascade that only the new primary has is missed

**Found by** an independent test of the comparison of mirrors, by a model.

**How it showed.** A replica got a foreign key with `CASCADE`, unlogged, and took over. Rows that it deleted stayed in the mirror.

**Cause.** Only a copy checked what a table may not have.

**Fix.** The comparison does too.

**Test.** The cases of A-410 in `tests/bugs`.

**Cost.** A table that was dropped in the backlog stops the source before that backlog is followed.
