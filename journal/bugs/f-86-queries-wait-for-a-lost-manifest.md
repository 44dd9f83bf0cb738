# F-86: With the last manifest lost, queries wait and are not told why (open)

**How it showed.** An independent review deleted the last manifest while every delta node was down. After their restart, every query of a table waited for its retries to end. It then gets `40001`, and not an `XX001` that names the object.

**Cause.** [D-7](d-7-damaged-object.md) sets a damaged tablet aside, but without the manifest there are no tablets. The node begins its rebuild again for ever, and tells its readers to retry.

**Not fixed.** A fix was built, and passed the case: after a second such failure, if the log's leader still names that manifest, readers get its error. But the fault test
`objects::a_bad_index_bitmap_pack_or_manifest_fails_the_rebuild` demands `40001`, and changing it needs an independent review.

**What no fix can do.** Only the manifest says which tablets had rows in packs, and where, and the log has dropped those writes. So every table needs it, and none can be read from its files alone without the risk of missing rows.

**Test.** The case of F-86.
