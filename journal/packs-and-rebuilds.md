# Packs, and one way to recover

The options here were weighed on paper. Only the last section has measurements.

## What a checkpoint holds

The design had packs carry rows and tombstones "each with its LSN". They carry none. A rebuilt replica answers from its
cut on, and every new snapshot is later than that. The price is that a long snapshot fails, retryably, if both replicas
restart under it. An open job does need an LSN before the cut, so it records what it found when it began, and that goes
in the manifest.

Everything big in a tablet only grows: rows, tombstones, markers, and the keys that died under a job. So all four are
*streams*, with one piece of code to plan, write and read them, and a cut costs apply only a list of lengths. Copying the
tombstones at each cut was the alternative; instead the node frees nothing past an open cut.

Adding only what is new would give each of 2,000 quiet tables a piece in all 120 packs of the last hour. Rewriting each
table whole would write an hour's rows 120 times. Pieces merge as a binary counter does: over 120 cuts a stream has at most
7 pieces and is written at most 4 times over, which a unit test checks.

## Finding a key in the past

`locate` must be exact at a snapshot that apply has already passed, and the key map knows only the present. Keeping a
chain of versions for each key would tax every write. Refusing would fail every read of a hot key. But a row that was live
then and is not now has a later tombstone, or lies in a part retired since. So only those are searched.

## One way to recover

A start, a truncated log, a newly placed tablet and a damaged local file all lead to the same code: read the checkpoint,
and follow the log. So an error in the middle of a batch needs no undoing. The tablet is thrown away.

Reading that code back showed a way never to finish. Truncation does not wait for a laggard, so a rebuild that outlasts the
next checkpoint finds its tail gone, and starts again. The node now copies the tail to disk from the first moment
(`node/tail.rs`). `a_rebuild_that_is_slower_than_the_checkpoints_still_finishes` fails without that. The packs themselves
can still be collected under a slow rebuild; it then starts again, but keeps the indexes that it has fetched.

## Can the tests fail?

The random histories passed the first time they ran, which proves nothing. So we planted 14 bugs, one at a time, and ran
`cargo test -p silt-delta --test replicas` with its 60 seeds.

| planted | caught |
|---|---|
| no carry-over; a job's dead keys garbled by a rebuild; an open chunk rebuilt as sealed | seed 0 |
| compacting a chunk that a job has taken; `locate` skipping retired chunks | seed 0 |
| reading in the middle of an entry; ignoring void keys | seed 0 |
| ignoring markers in files; a split losing markers; reusing a damaged index | seed 2 |
| a probe that stops at the first dead row | seed 35 |
| not keeping the tail | its own test |
| freeing past an open cut | **no**: the histories let a checkpoint fail. It now has a test of its own |
| probing at the entry's LSN instead of the present | **no**: as far as we can tell it changes no answer |
