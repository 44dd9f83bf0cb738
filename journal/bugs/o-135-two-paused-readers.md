# O-135: Two query nodes that pause at once held up the queries of the others

**How it showed.** Two of three query nodes were paused during cold scans of the delta. A query of a table of two rows on the third then took 6.1 s (P54). Its answer was right, and no write waited.

**Cause.** A delta node bounds the memory of its unsent replies ([F-39](f-39-replies-fill-a-delta-node.md)), and one caller may have half of it ([F-55](f-55-a-paused-reader-holds-up-the-others.md)). So two can have it all,
and every turn to build a reply, until their connections are closed. On Linux that takes six seconds ([F-73](f-73-a-full-socket-is-never-closed.md)), and elsewhere up to 20.

**Why it stayed open for a while.** Smaller shares would only raise the number of callers that it takes. Small replies cannot pass by, because a reply's size is known only once it is built.
A fix must take memory back from a caller that has stopped, and that memory is by then inside the HTTP/2 library.

**What was tried.** Closing the connection does take it back, so the write timeout of the RPC port was lowered from six seconds to one. The case's queries, which begin a second after the pause, then took 0.5 to 0.6 s in three runs, against 5.6 and 5.7 s.
That was not kept. The others still wait, for about a second and a half, and every node would drop a caller that takes no bytes for a second, as a busy node or a lossy link may.
To lower it only while another caller waits for room needs a hold on each connection's socket, with TLS and without, which the server did not have.
Two smaller changes were weighed against the code, and not built. To let each caller's first reply pass would make the bound grow with the number of callers, which is F-39 again.
A spare turn, whose reply is sent if it is small and otherwise thrown away, would pass the case. But larger replies would wait as before, and a busy node would build them twice.

**Fix.** The server now has that hold (`crates/host/src/callers.rs`). While any fetch waits for the shared room or a turn, the delta node hangs up on each reader
on whose connection no byte has moved for 0.8 s. A live reader pings every 0.2 s while a bulk call waits. We judge by silence and not by a full socket, because many readers may stop at
once, as in a zone: they are then all dropped together, and not two at a time as each is given room.

**Test.** The case of O-135, which showed the bug in three runs of three, and `silent_callers_keep_their_room_only_until_another_needs_it`.
