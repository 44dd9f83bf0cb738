# AR-1: A cursor that stays open costs nothing in the history of queries (open)

**Found by** an independent test, by a model.

**How it showed.** A query cost 408 ms and 601,120 bytes. Through a cursor that paused for 20 s, all its statements together had none.

**Cause,** as read. The cost is added only when the query ends, to the statement that opened it, whose row has been written by then. Each `FETCH` should be charged what was spent since the last.

**Fix.** None has been tried yet.

**Test.** Its case in `tests/bugs/operations/recorded_costs.py`, which is expected to fail.
