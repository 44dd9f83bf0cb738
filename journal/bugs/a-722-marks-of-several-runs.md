# A-722: A lost change is dropped once every partition has got past it

**Found by** an independent test of the fix of [Y-55](y-55-moved-key-goes-back.md), by a model.

**How it showed.** Connect crashed while a broker was down, and the topic got a partition. Read as a backlog from MariaDB, 542 of 4,000 rows never got their update, with no `error`.

**Cause.** A change of a forgotten key was a repeat if every partition's mark was later. But the run that sent it again had itself raised some of those marks.

| option | verdict |
|---|---|
| Always look the key up | It is right, but reads a long repeat again for each 100,000 records, after every crash. |
| Trust marks that were sent before the record | A second crash defeats it. |
| **Trust marks that one earlier run has left** | That run gave each partition a prefix of its share. |

**Fix.** Marks decide only if they were all sent before the record, and within a second of each other. Otherwise the key is looked up.

**Cost.** More look-ups after a crash, if some partition had been idle for a second. It assumes that Connect takes over a second to start again, by its workers' clocks.

**Tests.** The cases of A-722 in `tests/bugs`.
