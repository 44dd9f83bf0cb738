# G-6: A later change is shown before the DDL that came first

**Found by** an independent test of sources from PostgreSQL, by a model.

**How it showed.** After a partition was dropped, its rows were shown together with a later insert, until the next look.

**Cause.** A commit waited for a look only if PostgreSQL had described its table again, which it does not after DDL on another partition, table or type.

**Fix.** No transaction is committed until a look has seen it. If that finds a change of columns, the commit waits until the stream has passed it. [The design](../proving-a-mirror.md) has the options.

**Test.** The cases of G-6, and `tests/bugs/postgres_sources/source_random.py`.

**Cost.** A look for each commit of a source that is not behind. The design has the delay that this adds.
