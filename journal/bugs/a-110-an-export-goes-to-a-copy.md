# A-110: An export that goes to a copy of the store is acknowledged (open)

**How it showed.** In an independent audit (seed 31011), most endpoints moved to a copy of the store. An export on a node that had moved was acknowledged. A second later, its load on a node that had not got `58P01`,
where a fault should give a retryable error (P47). The exported objects went with the copy. No row of a table was lost.

**Cause.** An export is written through the same endpoint as the store. Unlike a [load that finds no input](l-152-a-load-on-a-copy-finds-no-input.md), it does not have other nodes look for a probe.

**What might fix it.** That check, before an export is acknowledged. It has not been tried. Every export would then need to write to the cluster's own store, and would wait for silent nodes.

**Test.** The case of A-110, which is expected to fail.
