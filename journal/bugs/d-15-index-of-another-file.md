# D-15: A key index is not tied to its file

**Who found it.** The directed review of `d69194e`.

**How it showed.** An index on a delta node's disk was given the bytes of another of the same size. An upsert then tombstoned the wrong row.

**The cause.** Each page has a checksum, but nothing covered the whole.

**The fix.** The catalog has a digest of each new index, which a delta node checks before it uses a local copy or a download. It is XXH3, because a CRC of pages that each end with their own CRC depends only on their lengths.

**The test.** `the_sound_index_of_another_file_is_not_trusted`.

**The cost.** A delta node reads each index twice when it opens it. Indexes from before data version 12 have no digest until their files are rewritten.
