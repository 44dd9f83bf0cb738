# F-111: `GROUP BY 1, 1, 1, …` takes a node far past its memory

**How it showed.** A select list of 2 MB whose item was named 3,000 times in `GROUP BY` or `HAVING`, by its position or its alias, took a node of 1 GiB past 1.5 GB in a second.

**Cause.** DataFusion copies the item for each mention, in one step that has no stop point. So did the search for keys that look alike, in `DISTINCT ON` too.

**Fix.** That search lists an item once. DataFusion's copies are measured beforehand, with the limit of [X-7](x-7-planning-without-bound.md).

**Test.** The case of F-111.

**Cost.** A query gets `54001` if those copies come to eight times its own size and 100,000 nodes more.
