# The object client and the emulator

All figures are from `cargo run -p silt-store --example measure`, against the emulator with its defaults, on a 32-core
machine whose load average was 75 to 100 from builds. Take the ratios, not the rates.

## Whose retries?

`object_store` retries by itself. We turn that off, for two reasons that we found by reading it. Its caller never sees a
`503 SlowDown`, so nothing can lower the load as a whole. And the caller cannot know that a conditional put was sent
twice, so a put that landed and lost its reply would look like a lost race. For the `cluster` object, that is a node
which believes that someone else founded the cluster.

The price: the library keeps HTTP statuses private, so throttling and "range past the end" are recognised in its
messages. That bit at once. We had matched S3's wording and the in-memory store's, and the folder has a third; an empty
object in a folder was retried until the deadline. One contract test now runs against all three.

## Hedging

A cold query waits for the slowest of its reads, and one request in 200 is slow. 400 "queries" of 20 reads each:

| | p50 | p90 | p99 |
|---|---|---|---|
| no hedging | 102 ms | 158 ms | 1,029 ms |
| hedge at the observed p95, at most one request in ten | 103 ms | 144 ms | 182 ms |

A fixed delay would be wrong for a folder, and for a store that has become five times slower. So the delay is the 95th
percentile of the last 200 requests of that kind and size. A request's time runs from its first attempt: if only the
winning attempt counted, hedging would hide the tail that it is steered by.

## Pieces

One connection carries 85 MB/s. Reading 256 MiB, 16 pieces at a time, three runs:

| piece | whole | 16 MiB | 4 MiB | 1 MiB |
|---|---|---|---|---|
| MB/s | 83 | 459 to 477 | 340 to 362 | 189 to 199 |

We chose 4 MiB although 16 is faster here: we expect most reads to be a few megabytes, and by the emulator's figures
one of 16 MiB would take 250 ms whole against 100 ms in four. Pieces at first had to finish in order. We guessed that
this cost much; one run that way gave 406, 343 and 161 MB/s, so it cost a little at most. (A run beside the test suite gave 93,
200 and 160: this measure is noisy.)

One put of 256 MiB ran at 120 to 180 MB/s. The emulator itself is not the limit: 32 `curl` connections put 1 GiB in
1.9 s and read it in 1.0 s. We did not find out how the rest divides between signing the parts, which one task does, and
the emulator's syncing each byte twice, as a part and then in the object.

## Throttling and shares

A rate limit needs to know the store's rate, and how many other nodes share it. A window needs neither: it halves on
`SlowDown`, and grows by one for every 16 successes. Background work passes through a smaller window first, so it can
neither fill the large one nor queue far ahead of a query. This bounds requests, not bytes.

## The emulator's files

An object is one file, named by the hash of its key, with its description at the end. Keys as paths would have been
easier to browse, but `a` and `a/b` may both exist, and a description in a second file could not be replaced together
with the contents. Multipart uploads are ordinary objects in a hidden bucket, which made them durable for no more code.
