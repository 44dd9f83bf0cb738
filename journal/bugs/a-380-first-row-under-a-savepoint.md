# A-380: A partition's first row under a savepoint costs a copy

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** An older transaction wrote a new partition's first row under a savepoint. `1cfe6aed` does not have it.

**Cause.** The row had the savepoint's id, which the stream does not give.

**Fix.** Any row with that key will do, once the stream has shown that nothing else wrote it. A first change that is no insert needs no proof.

**Test.** The cases of A-380 in `tests/bugs`.

**Cost.** That commit waits for the stream.
