# A-271: A copy of the bucket that was cut short becomes the store

**How it showed.** An independent test of moving the store, by a model, started a cluster on a copy that lacked its last files and `line/`. There was no warning, and the table gave `XX001`.

**Cause.** Only the last mark's address told of a move. An absent line was taken for the operator's consent, though a copy in order of name comes to it last.

**Fix.** A store with no line must be whole, if the log has made marks. Consent is now an object, `line/incomplete`, which such a copy cannot have.

**Test.** The cases of A-271. That of L-78 follows the new steps.

**Cost.** One more step for an operator who gives objects up, which the changelog names.
