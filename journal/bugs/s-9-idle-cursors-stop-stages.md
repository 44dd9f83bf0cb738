# S-9, O-2: A few idle cursors stop every query in stages

**Who found it.** The directed review of `d69194e`.

**How it showed.** Beside four cursors over large results that nobody was reading, a join of two big tables waited for ever on both nodes.

**Cause.** All stages between two nodes shared one HTTP/2 connection, whose window was that of four streams.

**Fix.** These streams have windows of 512 KiB, and their connection has the largest window that there is. It is given 2,048 streams in its whole
life, which cannot fill it, and is then replaced. Nothing needs to know which of them have ended. A connection for each attempt would have cost
a handshake for each pair of nodes in every query.

**Test.** `hangs::unread_results_of_queries_in_stages_hold_up_no_other`.

**Cost.** One partition moves at most 512 KiB in a round trip, which is 500 MB/s at a millisecond. There is a new connection every 2,048 streams.
