# Z-1: The editor says "Done" of writes that were rolled back

**How it showed.** An independent test of the console, by a model, saw "Done: 2 rows" for an insert that a later error undid.

**Cause.** A statement was called done once it had a command tag.

**Fix.** Each result gets a fate, from the tags that follow it and the final status of the transaction. Where those cannot tell, it says so.

**Test.** `tests/watching/test_console.py`, in Chromium.

**Cost.** A copy of the replies, which are at most 2 MiB.
