# W-11: Writes of wide rows take a query node far past its memory

**Who found it.** The directed review of `d69194e`.

**How it showed.** `ON CONFLICT DO NOTHING` of 6,000 keys whose rows had 400 kB each took a node of 1 GiB to 1.7 GiB. So did drawing long defaults.

**Cause.** The stored rows of a whole batch of keys were copied in one step, and defaults were drawn by count.

**Fix.** A draw ends at 16 MiB. Every statement reads stored rows through `RowsByKey`, in pieces that are reserved in `txn.working_bytes`.
The reader measures the rows before it copies them, and a piece that is too large is read again with a quarter of the keys. Rows that
are picked from a block go on sharing a long word of its dictionary.

**Tests.** The two cases of W-11.

**Cost.** A batch of keys whose rows take more than an eighth of the free working memory, or 64 MiB, needs several look-ups.
