# X-3: `approx_percentile_cont` aborts the node

**Who found it.** The directed review of `d69194e`.

**How it showed.** `approx_percentile_cont(g, 0.5, 100000000000000)` ended the process with a failed allocation.

**Cause.** DataFusion allocates as many centroids as the third argument asks for.

**Fix.** The function is wrapped, and makes no accumulator for more than 10,000. That covers each way to write or compute the argument.

**Test.** `fatal_statements::a_huge_number_of_centroids_is_refused`.

**Cost.** More than 10,000 centroids are refused with `54000`.
