# OP-7: A backup in a folder that takes five seconds to list cannot be used

**How it showed.** An independent test, by a model, slowed each look at a file by 0.5 ms. A backup of 2,000 tables could then be neither restored nor added to.

**Cause.** A folder's whole listing had the time of one attempt, and each attempt began again.

**Fix.** Each request takes one walk 1,024 names further, and an attempt that times out loses nothing of it.

**Cost.** None. Those 1,024 names must still come within `store.request_timeout`.

**Test.** `slow_transfers.a_backup_in_a_folder_that_is_slow_to_list_is_restored`.
