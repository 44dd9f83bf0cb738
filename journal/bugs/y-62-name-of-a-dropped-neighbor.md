# Y-62: A column that takes the name of its dropped neighbor shows that one's values

**Found by** a model, by reading the fix of [A-421](a-420-gaps-in-kafka-warnings.md). **It is open.** PostgreSQL's records in that topic cannot give the right rows.

**How it shows.** A table `(id, a, cents)` gets `DROP a` and `RENAME cents TO a`, with no change between. Older rows keep the old `a`, and there is no `error`.

**Proof.** A plain `DROP cents` gives the same records, and there the old `a` is right. `tests/bugs/kafka/topic_twins.py` runs both through Debezium 3.8, and compares them.
Moving the values would spoil every drop of a column whose neighbor has its type, and a warning would be false for each.

**Fixed,** since the records show it:

- In MySQL, a name that moves to the very place of a column that has gone is doubted. A `MODIFY … AFTER` to there, together with that drop, is a false alarm.
- An update that has its old row is compared with the table, within the [budget of I-1](i-1-what-records-do-not-tell.md). A column is doubted if its old value is found in a dropped one instead.

**Tests.** The cases of Y-62 in `tests/bugs`.
