# A-121: A lone `COPY` fails across a new default that it does not take

**How it showed.** An independent tester of the fix of [A-116](a-116-an-old-default-replaces-a-newer-row.md) found it, and that fix caused it. While a `COPY … FROM STDIN` that gave every column was running,
one transaction set a default and inserted another key. The `COPY` got `40001` and wrote nothing. In `ca3d9625` it succeeds.

**Cause.** The mark on the schema refuses every earlier write, whatever its keys and columns. Other lone statements start over, but a client's data cannot be read again.

**What was tried.** Nothing. A write would have to record which defaults it took. The fix stays, because what it fixed was a wrong row, and a migration already fails such a `COPY`.

**Test.** A case in `tests/bugs/writes/blind_writes.py`.

**Closed.** The mark that caused it is gone: only a write whose own keys were written meanwhile is refused. See [what a blind write may promise](../what-blind-writes-promise.md).
