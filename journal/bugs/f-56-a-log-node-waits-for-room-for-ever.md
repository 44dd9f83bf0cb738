# F-56: A log node that was emptied to make room waits for ever

**How it showed.** An independent review filled a log node's disk, and made room by removing the node's files. The node stayed `down`, and `silt up` could not start it.

**Cause.** Since [F-36](f-36-a-log-node-exits-on-a-full-disk.md) the process waits until a probe can be written. It took every failure of the probe for a lack of room, even that its folder was gone.

**Fix.** It exits with any other error, as it did before, and can then be started.

**Test.** `full_disks.a_log_node_that_waits_for_room_can_be_emptied_and_started`.

**Cost.** None.
