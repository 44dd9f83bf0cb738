# G-14: A shard's first copy fails if the server makes it seem small

**Found by** an independent test of sources with many shards, by a model.

**How it showed.** 150 MB of JSON took 12 MB in PostgreSQL, and failed the shard in a delta of 128 MB.

**Cause.** One commit was chosen by the server's size, with no way back.

**Fix.** The copy counts its bytes. At twice the room for one commit, or if that commit is refused for its size, it starts again in pieces.

**Test.** `a_shards_first_copy_may_have_any_size`.

**Cost.** Such a copy starts over once.
