# A-704: The advisor's record of aggregates fills a query node

**How it showed.** An independent test of the core, by a model, sent aggregates with long lists or texts in `FILTER`, each with other values. A node of 1 GiB kept 0.75 MiB for each list, and then went on refusing queries with `53000`.

**Cause.** The advisor kept 1,024 demands by count, each with its query's expressions.

**Fix.** They are weighed too. All together may take 16 MiB, and the stalest go first. One of over 2 MiB is not recorded.

**Test.** Its case in `tests/bugs/overload/kept_demands.py`. Without the fix, the node grew from 297 MiB to 750.

**Cost.** An aggregate whose expressions take over 2 MiB earns no automatic rollup. Each recorded query walks its expressions once more.
