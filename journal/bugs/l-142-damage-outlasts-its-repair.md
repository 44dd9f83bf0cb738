# L-142: A table gives `XX001` for seconds after its damaged object has been put back

**How it showed.** An independent audit (seed 29005) put damaged bitmaps right, and got `XX001` for nine more seconds (P47). It could be thirty.

**Cause.** A tablet that is [set aside](d-7-damaged-object.md) gave its readers the error of its last rebuild, which was tried again only now and then.

**Fix.** A query that meets such a tablet has it tried again, and waits for a try that began after it came. Half a second lies between tries, so that queries cannot keep checkpoints waiting.

**What was left.** The query waited for ten seconds at most, and then got the old error. That was [L-153](l-153-a-slow-rebuild-names-mended-damage.md).

**Test.** The case of L-142.

**Cost.** A query of a damaged table takes a second or two to fail, and has the delta nodes read the manifest and the damaged object again.
