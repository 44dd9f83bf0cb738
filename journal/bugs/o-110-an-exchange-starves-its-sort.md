# O-110: An exchange takes all of a query's memory, and the sort that reads it fails

**How it showed.** `wide_rows::stored_wide_rows_spill_on_every_node` failed once on a busy machine, with `53200` in a sort. Its window query, on nodes that were made to share few cores, then failed in 26 runs of about 530.

**Cause.** An exchange keeps the batches of a slow reader for as long as another reader wants more, and it spilled them only when the query had no memory left. A sort that had spilled all that it held was then refused its next slice.

**Fix.** An exchange spills once the query holds three quarters of its limit.

**Tests.** `an_exchange_whose_reader_is_slow_leaves_room_for_that_reader`, and the test above, which is unchanged.

**Cost.** An exchange spills sooner, as does any exchange of a query whose joins hold that much.
