# L-141: A load says that its input has changed when an endpoint leads to a copy

**How it showed.** In an independent audit (seed 29103), a load got `55000` while the query nodes' endpoint led to a copy of the store. Under a fault, the error should be retryable (P47).

**Cause.** An input is read through the same endpoint as the store. One that was listed in the original and is not in the copy seems to have been deleted. The audit's run was not traced, but the cases give the same error in this way.

**Fix.** Before it gives that error, the coordinator checks the input itself, and has the log nodes and delta nodes look for a probe. If it finds no change, or one of them misses the probe, the load gets `40001`.

**What is left.** A load that began on the copy was [told that there was no such object](l-152-a-load-on-a-copy-finds-no-input.md). If every endpoint moves at once, nothing tells that from a change.

**Tests.** The cases of L-141.

**Cost.** A load whose input has really changed takes a few more requests to fail, and gets `40001` if its node cannot write to the store.
