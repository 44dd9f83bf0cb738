# K-15: UPDATE, DELETE and MERGE can read the hidden key

**Who found it.** The directed review of `d69194e`.

**How it showed.** `UPDATE t SET b = _silt_row::text` stored it.

**Cause.** The target of such a statement has that column, so that its rows can be written back.

**Fix.** The name is refused with `42703` in the client's own text.

**Test.** `write_meanings.slt`, and the case of K-15.

**Cost.** None.
