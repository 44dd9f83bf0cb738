# W-175: A late version failed a `REPEATABLE READ` transaction whose rows nobody had changed

**How it showed.** An independent tester of [A-111](a-111-a-repeatable-upsert-loses-an-update.md) upserted a row that its `version_column` ignores, while another wrote 1.5 million other keys. The commit got `40001`.

**Cause.** The log could no longer tell which keys had been written, so all were read again. A change that was outranked counted as overtaken, even if it had been from the start.

**Fix.** A row that already outranked the change, and is still the same, is no conflict.

**Test.** A case in `tests/bugs/repeatable.py`.

**Not changed.** A change that a delete outranks still gets `40001` then, since a delete's version cannot be read as of a snapshot. It can be retried.
