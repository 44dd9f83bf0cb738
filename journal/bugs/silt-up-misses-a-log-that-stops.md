# `silt up` waits five minutes for a log that has stopped

**How it showed.** `stores::removing_the_line_consents_to_a_log_that_has_gone_back` failed in 2 runs of 24, because `silt up` did not return.

**Cause.** The log nodes were up for a moment before they found that their log had gone back, and stopped. `silt up` had ceased to watch them by then, and waited for the other nodes.

**Fix.** It fails, with a log node's message, as soon as most of the log nodes have stopped.

**Test.** That test, unchanged. It shows the bug only now and then.

**Cost.** None.
