# What Silt assumes of a store

**The problem.** Silt had only run on its own emulator. A review by a model ran it on MinIO and SeaweedFS, and behind a proxy that changed requests and answers. It found that a store which ignores
`If-None-Match` lets a second cluster lock out the first, that any 404 counted as a lost object, and that a web identity could be sent over plain HTTP. The cases are B-1 to B-6.

## Testing for conditional puts (B-1)

| option | why not |
|---|---|
| Put a probe twice, and delete it. | A node may put nothing until it knows that the store is its cluster's, and a crash would leave an object outside every epoch, which no sweep finds. |
| Test only when a cluster is founded. | It misses older clusters, and a gateway that is added later. |
| **Put `cluster` again, on condition, with the bytes that it has.** | Chosen. A sound store refuses and keeps no trace. An unsound one replaces the record with itself. |

Bootstrap now reads `cluster` before it puts it, so the second cluster is refused even where the condition is ignored. A new cluster that is refused leaves that one object behind.
A node does not wait for the test, since a store that is away must delay only writes to it. So a cluster that is already founded may make a mark before its log nodes stop.

It costs each log node three requests as it starts.

## Which 404 is an absent object (B-2)

Only one whose body says `NoSuchKey`. Any other is retried as an outage. The reply to a `HEAD` has no body, so a load that gets 400 to 404 for one asks again with a `GET` of one byte. That also gives
the cause of an expired token (B-3). It costs a load of a folder one more request. Using only the `GET` would have saved it, but an empty object refuses every range.

## Versions (B-6)

The first attempt warned only if `cluster` was there when the node started, so a new cluster never warned. The check now waits for that object.

## A server that is not ours

MinIO comes from conda-forge, since Debian has no S3 server. A mock in Python would install anywhere, but would share our guesses about S3. The cases passed on their first run, but for the warning above.
