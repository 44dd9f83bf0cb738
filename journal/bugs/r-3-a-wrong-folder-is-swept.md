# R-3: A node deletes a file in a folder that is not its store

**How it showed.** CI failed `stores::a_node_with_the_wrong_store_stops_and_writes_nothing`, without the assertion in its record. Twelve at a time, that test then failed 7 of 192 runs: six in this way, and one as [R-4](r-4-a-port-outlasts-its-node.md).

**Cause.** A log node that is stopped in the middle of a put leaves a draft, which the test's copy then had. Opening a folder removed abandoned drafts, before anything showed whose it was. By reading, a log node's check for conditional puts could also leave a draft there. Our first guess, that marks without a witness had let the old copy pass, showed in no run.

**Fix.** Only a put removes drafts, and a log node checks for conditional puts only in a store that has passed.

**Test.** That test now leaves a draft in each wrong store, and passed 192 of 192 runs. A unit test covers the sweep.

**Cost.** None.
