# A-783: Compiled regular expressions fill a query node

**How it showed.** An independent test of the fix of [A-700](a-700-kept-plans-fill-a-node.md), by a model, sent six patterns such as `(\w{1,64})@(\w{1,63})` in turn to a node of 1 GiB. It refused work after 10 to 28 queries, and still had over 800 MiB when idle.

**Cause.** Each thread kept eight patterns, whatever their size. A counted class of Unicode takes megabytes, and each group has automata of its own.

**Fix.** A thread only refers to a large pattern. The queries that use it hold it, and so does one list of 96 MiB, by an estimate. With the list alone, queries could push out each other's patterns, and compile one for each row.
The estimate leaves out the library's scratch space for each thread that searches at once. Work outside a query's threads keeps its eight patterns as before.

**Test.** Its case in `tests/bugs/overload/kept_patterns.py`.

**Cost.** A large pattern that does not fit in the list is compiled again for each query. Threads share one that does, which was not timed. After 30 of those queries the idle node has 51 MiB allocated. An unoptimised build still had 605 MiB resident, with its binary and the slack of its allocator.
