# AD-6: A repeatable read gives up just as its silent replicas have been replaced

**Who found it.** An independent test of the fixes of the delta, by a model.

**How it showed.** Both replicas were paused. A repeatable reader waited until the tablet had been given to other nodes, and then got `40001`, although a new query worked.

**Cause.** A try at silent nodes takes six seconds. After one, the reader went on only if the tablet's present replicas were unreachable. The new ones were not, but it had never asked them.

**Fix.** It gives up only after two failures in a row at which the replicas could be reached.

**Cost.** A pinned read that is refused for another reason is tried twice, and so fails later.

**Test.** `a_repeatable_read_waits_for_paused_replicas_to_be_replaced`, in `tests/bugs/delta/lasting_snapshots.py`.
