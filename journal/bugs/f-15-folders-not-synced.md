# F-15: Only two folders above a new one are synced

**Who found it.** The directed review of `d69194e`.

**How it showed.** A trace of `silt up --dir a/b/c/d`, all new, had no sync of the first two. By POSIX a power cut could take the whole cluster.

**Cause.** `Folder::open` synced two ancestors, however many had been made.

**Fix.** It syncs every ancestor on the same file system, except those that it may not read.

**Test.** `every_folder_above_a_new_one_is_synced`, in `crates/host/src/disk.rs`.

**Cost.** A few more syncs at each start.
