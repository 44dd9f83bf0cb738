# O-63: A small node refuses an ordinary file of DuckDB's that it used to load

**How it showed.** An independent review wrote four columns of 800-byte texts with DuckDB's defaults. A node of 1 GiB loaded that file on `0696dfe`, and gave `53200` after the fix of [X-39](x-39-parquet-pages.md).

**Cause.** DuckDB's pages have up to 100 MB, and one of each column had to fit in `load.memory_bytes`. But a node has more than that to give, once its cache has shrunk.

**Fix.** They may take twice as much. Such a task reserves all the memory for loads, so it runs alone, and its decoder's account has room for its pages. The governor still fails it if the node fills.

**Tests.** The cases.

**Cost.** Queries beside such a load have less cache, and may be refused. Larger pages still get `53200`: on a node of 1 GiB, six such columns did.
