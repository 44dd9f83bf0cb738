# L-142: A table gives `XX001` for seconds after its damaged object has been put back

**How it showed.** An independent audit (seed 29005) put damaged bitmaps right, and got `XX001` for nine more seconds (P47). It could be thirty.

**Cause.** A tablet that is [set aside](d-7-damaged-object.md) gave its readers the error of its last rebuild, which was tried again only now and then.

**Fix.** A query that meets such a tablet has it tried again, and waits for a try that began after it came. Half a second lies between tries, so that queries cannot keep checkpoints waiting.

**What is left.** The query waits for ten seconds at most, and then gets the old error. So a tablet that takes longer to rebuild still gives `XX001` meanwhile. To give `40001` instead would hide real damage that takes as long to reach.

**Test.** The case of L-142.

**Cost.** A query of a damaged table takes a second or two to fail, and has the delta nodes read the manifest and the damaged object again.
