# A-379: A migration that makes and uses an enum costs a copy

**Found by** an independent test of PostgreSQL and MySQL sources, by a model.

**How it showed.** The source said that labels had been renamed. `1cfe6aed` does not have it.

**Cause.** A label that its own user had written passed for a renamed one.

**Fix.** That of [A-304](a-304-label-takes-anothers-name.md).

**Test.** The cases of A-379 in `tests/bugs`.

**Cost.** None.
