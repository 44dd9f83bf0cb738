# C-27: A cache disk that takes seconds for each read is still used

**How it showed.** A review of the documents, by a model, found it. The case delays each read of the disk cache by 2 s.

**Cause.** The disk went unused only once one read had taken 5 s.

**Fix.** It also [goes unused for a minute](../../crates/store/src/cache/slowness.rs) once every read has taken over half a second, for 3 s.

**A wrong guess.** The first case held on the old build. Reads came several at a time, probably from warming, and their wait for a thread counts towards the 5 s.

**Test.** The case of C-27, and `a_disk_rests_after_a_spell_of_slow_reads_but_not_after_a_pause`.

**Cost.** For that minute the node reads from its peers and the store, even if the store is away. Each new try costs a query one slow read.

**Not tried.** The review also names a delta node that cannot reach the store, which makes the bucket grow, and a hung disk that takes a delta node's threads. That node reports itself down after ten seconds.
