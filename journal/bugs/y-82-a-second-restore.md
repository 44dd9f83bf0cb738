# Y-82: A second restore that only another topic shows is missed

**Found by** a model, by reading, in the nineteenth audit. It had no case until a later model wrote one.

**How it showed.** A source of two topics stopped at a first restore, and was resumed. After a second one, a change of the same table was behind one of the other table, and later. `89f9c351` went on with no `error`.

**Cause.** A reset gives its table's log a new number, so that old positions are not compared with new ones. The other tables kept the old number, and the search for a restore compared only changes of one number.

**Tests.** The case of Y-82 in `tests/bugs/kafka/cases.txt`.
