# X-15: Other users of the machine can read a locked cluster

**Who found it.** The directed review of `d69194e`.

**How it showed.** With the usual umask, the user `nobody` found rows in the write-ahead log and in a local store.

**Cause.** Folders and files were made with the default modes.

**Fix.** `silt up`, the nodes and the emulator set their umask to 077. The folders `disk` and `store` of an existing cluster are closed at
its next start. The folder that the operator names is left as it is, because it may be `.` or hold other things.

**Test.** `strangers::other_users_of_the_machine_can_read_no_row`.

**Cost.** A backup or a reader of the logs has to run as Silt's user, and nodes that share a store in a folder have to run as one user.
The emulator's keys are fixed, so it cannot be locked, and `docs/security.md` now says so.
