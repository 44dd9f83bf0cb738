# TC-1: A look-up that peeks copies every waiting change to its keys

**Who found it.** An independent test of the work after `89f9c351`, by a model. No release had peeks.

**How it showed.** Look-ups ran beside a commit of 200 rows of 2 MiB, or of one key that was written 60,000 times. A delta node of 1 GiB took up to 1,864 MiB.

**Cause.** A peek gathered all the waiting changes to its keys, and then copied each row that they made. The size of its answer was checked only after that.

**Fix.** Both are counted as they are made. Past 16 MiB of either the peek gives up, and the look-up waits for apply.

**Cost.** A look-up of keys that a large commit changes that much waits for the commit, as it did before there were peeks.

**Test.** `a_peek_gives_up_once_it_has_copied_too_much`, in `crates/delta/src/tablet/tests.rs`.
