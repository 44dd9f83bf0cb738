# A-36: A delta node that is given a tablet stays `starting` for as long as a flood lasts

**How it showed.** In an independent audit (seeds 27015 and 28002), delta nodes stayed `starting` for minutes after the faults had ended, although they followed the log and answered reads.
It needs no fault: after one move of an empty tablet, two nodes were `starting` for 105 s, until the one flooding writer stopped. No other tablet was moved meanwhile. No answer was wrong.

**Cause.** By reading only. `rebuild_some` (`delta/src/node/tail.rs`) replays relayed pages for as long as there are any, and sleeps before each if chunks have yet to spill. The pages count as read once they
are on disk, so writers are not throttled for the replay, and its backlog does not shrink. Every sighting had `delta.chunk_memory_bytes=4MiB`. With the defaults the case held, in one run.

**Test.** The case of A-36. Whether it shows the bug depends on the speed of the writer.
