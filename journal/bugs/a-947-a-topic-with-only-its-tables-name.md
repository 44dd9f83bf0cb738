# A-947: A mirror of a topic with only its table's name misses a `TRUNCATE` (open)

**Found by** an independent test of the fix of A-860, by a model.

**How it showed.** A router sent `public.orders` to `orders`. The source was made again after Kafka had deleted the last load, and the next `TRUNCATE` left the old rows.

**Cause, by reading.** A `TRUNCATE` that is a table's first known record may be of one shard among several.

**Open.** That fix is kept: it leaves rows and sets `error`, where A-860 removed rows in silence.

**Tests.** The cases of A-947 are expected to fail.
