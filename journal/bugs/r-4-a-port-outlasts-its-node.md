# R-4: A new cluster is refused the ports of one that was just stopped

**How it showed.** Once in 192 runs of a cluster test on a crowded machine, `silt up --port` failed at once after `silt down`. Its message was not kept, so the cause is from reading.

**Cause.** `silt down` waits for the lock on a pid file, which the kernel frees before the sockets. A restart allowed for that, and a new cluster did not.

**Fix.** Both wait up to three seconds.

**Test.** `stores::a_new_cluster_waits_for_a_port_that_a_dying_process_still_has`.

**Cost.** A `--port` that is really taken is refused after three seconds, and not at once.
