# What a mark spares

Two readers of the bucket must know which history its log may be deleting, and neither can ask that log in time: a restore in place, and `silt check`.
Both guessed. The restore took any absent object for a deletion, and so [gave up sound tables](bugs/op-2-a-restore-forgets-sound-history.md). It took a whole manifest for
a kept one, and so [revived what was about to go](bugs/op-3-the-old-cluster-deletes-revived-files.md). The check [read only what could not expire](bugs/op-5-a-check-passes-over-the-past.md).

The fact that the design had thrown away is which manifests the catalog kept when the last mark was made. Garbage is deleted only behind a mark, so none of those is ever deleted by that log before a later mark.

| option | why not, or why |
|---|---|
| Judge each table of a manifest by its own objects | It mends OP-2 alone, and still forgets a table whose object is away for a moment. |
| Delete history only once a later checkpoint no longer lists it | No format changes. But each expiry needs a checkpoint, which makes more history to expire, so an idle cluster never rests. Erasure takes longer, and the check gains nothing. |
| Put the manifests' names in each mark | About 10 kB for the default history, in a record that every witness reads for every job. |
| **Put a digest of each name in each mark** | About 1.2 kB by default, and 92 kB at the limits of history. Both readers have the names already, from a checkpoint's catalog. |

The sizes are counted, not measured, and only the last option was built.
