# F-58: A leader that is told to stop starts again if its disk is full

**How it showed.** An independent review filled the leader's disk and sent it `SIGTERM`. The process stayed, waiting for room to start again.

**Cause.** The leader met the full disk as it handed over. The restart of [F-36](f-36-a-log-node-exits-on-a-full-disk.md) then replaced the process, and the signal was forgotten.

**Fix.** A node that has been told to stop does not restart.

**Test.** `full_disks.a_leader_that_is_told_to_stop_does_so_although_its_disk_is_full`.

**Cost.** None.
