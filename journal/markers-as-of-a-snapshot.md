# Markers as of a snapshot

Rows and tombstones could be read at any LSN from the horizon on. Markers, which hold the versions of deleted keys, could only be read as of now. That was thought safe,
because a later answer differs only if the key was written since, which the commit's read set shows. But a split, a move and a `TRUNCATE` change the answer and write no key. CO-1, MV-2, MV-5 and MV-7 all came from this.

## Options

| option | why not |
|---|---|
| A tablet that has ended refuses | A lone statement would then fail because of a split or a move. A commit also needs the true "before" of a `TRUNCATE`. |
| Ask the present tablets, at a new snapshot | It is right across a split, but mixes two snapshots across a `TRUNCATE`, and does nothing for a load's count of markers. |
| An ended tablet keeps its last markers | It still answers for a later time than was asked, so each caller must go on arguing why that is safe. A pin could not be saved with its markers. |
| **Markers are multi-versioned** | Chosen. |

The list was already append-only and numbered, so a snapshot of it is a count, as for tombstones. The index now gives a key's latest number, and a second map leads from that to the one before, only for keys that were deleted twice.
A swap or the tablet's end keeps the old list and index as a *generation*, until the horizon passes. Apply does the same one look-up as before, and a table with no markers does nothing new. No format changed.

The keys of folded chunks are dropped before the horizon, because a look-up can search the chunks instead. Markers have no such fallback. So they stay, and count against the budget that ends old snapshots when memory is short.

## Every request

| request | what it answers for |
|---|---|
| `Describe`, `Locate`, `GetDeadRows`, `GetChanges` | Its LSN, as before. Bounds may cover later rows, which only makes them looser. |
| `DeletedVersions` | Now its LSN. The caller has already found the keys absent there, so the tablet does not search for their rows again. |
| `Stats` | Its counts are now all of its LSN. Those of markers and of the rows before a split were the latest. Sizes are still the latest, and only steer folds. |
| `Want`, `GetTail`, `GetGrowth`, `GetMarkers` | Numbered items that never change. A replica that lacks one refuses, or for growth says that it has nothing. |
| `GetJobInput` | The job's start, which is stored. It is refused once the job has ended. |
| `Peek` | Rows as of its LSN. It uses the latest versions, but only to pass over waiting changes, and none wait if the tablet is past that LSN. It refuses if the tablet's birth or end is among them. |
| `Pack` | The image of its checkpoint, or a pin's LSN, which now has markers too. |
| `HasApplied` | Progress only. |

Readers now reach a tablet's parts through `TabletSnapshot`, which only the check of the LSN makes. The alternative is `Forgotten`. It becomes an ordinary error to retry at the node's edge. A kind of error of its own was considered, but no caller
would act on it: another replica or a rehydration may still know, so the client must ask again in either case.

## The simulation

Its new clients keep a repeatable write open for seconds, and then insert keys at old versions. The first check was that a counted insert takes effect at its commit. That missed the planted bug in twelve seeds, probably because other clients
write the same keys, so that few such transactions commit. Each count is now also held to the model at its snapshot. The clients were at first reported to hang, since a small delta rightly refused every old snapshot. They now read after each refusal.

## What is left

A marker expires in a compaction after eight days, and that is no write. If it does so between a statement's snapshot and its commit, a row that the statement took for ignored is applied. This was found by reading, and is as old as markers.
