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

## Six mismatches with Amazon's S3

These were found by reading Amazon's documents and others' reports. No request was sent to Amazon, so each mend is tested against the emulator or a scripted store, and its gain on the real one is not measured.

| mismatch | what was done | set aside |
|---|---|---|
| Our HTTP client had dropped the library's shuffling of addresses. | It shuffles them again, within the family that the system put first. | A plain shuffle would try IPv6 first half of the time on a host that has no route for it. |
| Directory buckets cannot list from a name. | A node refuses to start on one, which it knows by the reserved ending of its name. Backups and `COPY` list whole folders, and may still use one. | To list everything and filter, as the library does. The collector would page through all kept checkpoints every few seconds, for a bucket that one zone's loss destroys. |
| A missing KMS permission read as a wrong key or policy. | Amazon's message is kept when it names an action. A disabled or deleted key is a refusal, and is not retried for 20 s. | |
| The library was thought to send encryption headers with an abort. | It does only in the streaming upload, which Silt does not use. The emulator now refuses such headers as S3 does, a test aborts an upload under a KMS key, and an abort that fails is logged. | |
| A throttled `HEAD` is a 503 with no body, and shrank no limit. | It now does. So does KMS's throttling, which is a 400 and used to fail a `COPY` for good. | To call it throttling and no more. A gateway's outage looks the same, and `/status` would then not report it. |
| Job numbers rise, so the newest files shared a partition. | A job's folder begins with two digits of a hash of its number. | A folder of its own for the hash would change the depth of every name. Checkpoints keep rising names, since they are listed from the last one on and are seldom read. |
