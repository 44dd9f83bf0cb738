# WR-3: `DO UPDATE … WHERE` did not guard the rows that it skipped

**How it showed.** An independent test, by a model, raced two upserts of changed prices, and half of each list was left. Under `REPEATABLE READ`, an upsert committed as `INSERT 0 0` over a newer price.

**Cause.** A read set had only the keys that were written.

**Fix.** A write also keeps the keys that it skipped, which join its read set and are never sent as changes. A lone `DO NOTHING` had the same fault, since a repair moved only some of its keys to a later snapshot, and it keeps them too.

**Cost.** The skipped keys take buffer space, and can conflict. A lone statement that writes nothing still commits nothing.

**Test.** `a_lone_upsert_decides_again_the_rows_that_it_skipped` and the next case in `tests/bugs/writes/raced_rows.py`, and the random races of `random_races.py`.
