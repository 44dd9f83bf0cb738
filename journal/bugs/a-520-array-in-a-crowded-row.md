# A-520: An update turns an array of 600 bytes into null

**Found by** an independent test of connectors, by a model.

**How it showed.** An array of enums stood beside three texts of 512 bytes. An update of another column made it null, with no `error`.

**Cause.** Debezium sends a null for such an array if it is stored out of line and unchanged. It looks like a `text[]`, whose nulls are true, so [Silt doubted it](a-250-more-large-values-become-null.md) only from 1 kB on.
But PostgreSQL moves out the largest value of any row of over 2 kB.

**Fix.** The source also stops if the array had over 1,500 bytes together with the row's values of up to twice its size.

**Cost.** So does a true null in place of such an array. Sizes are Silt's, so the limit has a margin, and is no proof. What it misses is [A-720](a-720-a-small-array-that-left-its-row.md).

**Tests.** The cases of A-520 in `tests/bugs`.
