# Reading COPY, and where a transaction waits

## The problem

The stream is 25,000 small statements a second, and a first load is a million rows in one. Both come through `COPY`,
on the threads that also serve every other connection.

## Parsing

Arrow's CSV reader makes columns, but the log carries rows, and it knows neither PostgreSQL's text format nor its
spellings of values. So the decoders are ours. Fields go from the input buffer, through one array of cells, into the
encoded change, and nothing is allocated for a row.

Every message is appended to one buffer, and whole rows are taken from its front. Parsing in place and keeping only
the split row would save that copy, but gives each format two paths. With one, a property test can demand the same
result, errors included, wherever the messages end.

`cargo test -p silt-server --lib rows_a_second -- --ignored --nocapture`, on rows shaped like `orders` (19 columns,
235 bytes of text): **1.60 million rows a second on one core** for text, and 1.63 million for CSV. That is the best of
200 passes over 20,000 rows, at opt-level 2 with overflow checks on, on a very busy machine. It met the aim of 1.5
million at the first try, so nothing was tuned, and no alternative was timed.

Parsing stays on the connection's own thread, which gives others a turn after each 500 kB of changes, about 2 ms.
Handing each message to another thread would tax the small statements, which are the many.

## Buffers

Streaming a large `COPY` to the log as it arrives would overlap parsing with replication. But an open staging holds back
checkpoints, and then a slow client would too. So changes wait in the gateway until `COMMIT`, and stagings last seconds.
The price is that one connection parses, then replicates; a first load needs several to keep both busy.

The limits are the node's. One transaction may keep an eighth of the memory pool, and the rest goes to a file that is
unlinked as soon as it is created. Key hashes, 8 bytes a change, stay in memory: they are the guard, and they find a
suspect's piece without reading the others.

## Partial updates and NOT NULL

PostgreSQL checks `NOT NULL` on the proposed row, before it looks for a conflict. On a table such as `orders`, where
nearly every column is `NOT NULL`, a partial update would then have to carry the whole row. We accept the short row and
fail only if its key is new. That needs the key to exist at the commit, so these take the stricter guard.
