# F-86: With the last manifest lost, queries wait and are not told why

**How it showed.** An independent review deleted the last manifest while every delta node was down. After their restart, every query of a table waited for its retries to end. It then got `40001`, and not an `XX001` that names the object.

**Cause.** [D-7](d-7-damaged-object.md) sets a damaged tablet aside, but without the manifest there are no tablets. The node begins its rebuild again for ever, and tells its readers to retry.

**Fix.** After a second failure to read the same manifest, if the log's leader still names it, the node gives its readers that error. So a manifest that was rightly collected stays retryable.
The node goes on trying, and its readers wait again as soon as it has read a manifest. A first version forgot the error during each try, so that the code depended on the moment.

**What no fix can do.** Only the manifest says which tablets had rows in packs, and where, and the log has dropped those writes. So every table needs it, and none can be read from its files alone without the risk of missing rows.

**Tests.** The case of F-86, and `objects::a_bad_index_bitmap_pack_or_manifest_fails_the_rebuild`, which used to demand `40001`. An independent review found that wrong: by P7 a query that fails for missing or damaged bytes
gets `XX001`, and `40001` is for a lost node, no leader or an old snapshot. The test now waits for the warning that the node has given up, where it waited for that of the first failure, and demands `XX001` of one query. Its limits and faults are unchanged.

**Cost.** Reads get `XX001` until the next try after the manifest is back, which takes a fraction of a second if the store answers.
