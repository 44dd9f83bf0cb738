# Formats that cannot change unnoticed

## The problem

Every envelope had a version, and every version was 1, although the catalog had gained fields at `b147f54` and `e31dc37`. Postcard
writes no names or tags, so a reader with another layout fails, or else reads one field as another. Messages had no version at all.

Raising a version would have made things worse. A log node took any file that it could not decode for a damaged one: it started
from an empty snapshot, or cut its log at that entry. That is safe for one bad disk. An upgrade does it to all three nodes at once.

[docs/formats.md](../docs/formats.md) says what was built. This page says why.

## Choices

None of these turned on a measurement.

**One data version, and not one for each format.** The catalog is inside snapshots and manifests, and schemas are inside log entries
too. With a number for each format, a new field would have to name the version of every format that holds it. The price is that any
change rules out going back to the older build, even for data that the change did not touch.

**Postcard stays.** An encoding with tagged fields would let types grow freely, but the old data would need a second reader, and a tag
that is used twice is as silent as a moved field. Keeping a frozen copy of each old type was the other option. A field deep in the
catalog would then need copies of every type above it. Instead the envelope puts its version in a thread-local variable while it
decodes, and a new field reads no bytes from older data. That is one attribute.

**Our own tracer, and not `serde-reflection`.** That library tells types apart by their bare names, and we have several `Range`,
`Result`, `Header` and `Piece` types in one format. Ours is about 300 lines. It also gave two things for free. Tracing a type as it
would read an old version proves, for every variant, that the old layout is still read. And its values are the seeds for fuzzing, so
a format cannot be recorded without being fuzzed.

**Names are recorded, but only to catch swaps.** Renaming must not need a new version. But swapping two `u64` fields changes no shape,
and generated samples cannot show it either, because they are filled by position. So a test fails if a recorded name turns up at another
position. A swap that also renames both members gets past this, and only the fixture might catch it.

**Recording starts from the last commit.** A golden file that can be regenerated gets regenerated. Here the recorder ignores the file
on disk, so deleting it does not help, and the shortest way to a passing test is to raise the version.

**Nodes of different versions do not talk.** Upgrades without downtime would need every message to be written in two versions, and the
log's state machine to decide alike in two builds. That is left for later. The first eight bytes of each message leave room for it.

## What was found on the way

- The header of a proposal is opaque bytes inside a log entry, and a follower stores an old entry in an envelope of its own version. So
  the entry's version says nothing about the header. Headers now have an envelope, which made the present data version 2.
- Three new fuzz targets, for Parquet footers, Parquet pages and Arrow pages, each made its library panic within the 20,000 mutations
  of `make test`. The panics are now turned into errors.
- `tools/fuzz/run 20` drove all 30 targets for 20 seconds each, unoptimised and on a busy machine. It found one more bug: a mask of
  tombstones that a peer lent was not checked for its length.
- We ran a build of `e31dc37^`, the last before the layout of `1ec471a`, and started the new build on its folders. One that had only a
  log tail was read correctly. One with a table in its snapshot was refused, with the advice to export it with the old build. That advice
  did not work at first, because `silt up` had already rewritten `cluster.json`. It now waits until the nodes are up.

## What is not covered

Older data is caught only because a wrong layout almost never decodes to exactly the right length. That is likely, and not certain. A
change of meaning under the same layout, such as a new rule in the log's state machine, is seen only if the fixture happens to depend on it.
