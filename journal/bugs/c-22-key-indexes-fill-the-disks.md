# C-22: Key indexes fill both replicas' disks, and a drop does not free them

**How it showed.** A review of the documents, by a model, found it. On disks of 64 MB, plain inserts stopped both delta nodes, and they were still stopped a minute after `DROP TABLE`.

**Cause.** A job swapped although no replica could store its indexes. Both then stood still at that entry, and so never reached the drop.

**Fix.** If a replica's disk is full, the job swaps only if another has the indexes and is refusing no others. Otherwise it fails, and `CHECKPOINT` says why. The rows stay in the delta, whose budget refuses writers in the end.
A node can still meet indexes that do not fit, as after a restart on a smaller disk. So while its disk refuses any, it stops waiting for those of a table that has been dropped or truncated.

**Not built.** Reading an index's pages from the store would need no disk, but each write would wait for a request for each file.

**Test.** The cases of C-22.

**Cost.** A table whose indexes do not fit is not folded, and each try reads and writes the store. A replica with a full disk now fails jobs while the other is away.
