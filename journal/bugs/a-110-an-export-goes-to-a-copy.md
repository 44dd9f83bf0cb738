# A-110: An export that goes to a copy of the store is acknowledged

**How it showed.** In an independent audit (seed 31011), most endpoints moved to a copy of the store. An export on a node that had moved was acknowledged. A second later, its load on a node that had not got `58P01`,
where a fault should give a retryable error (P47). The exported objects went with the copy. No row of a table was lost.

**Cause.** An export is written through the same endpoint as the store. Unlike a [load that finds no input](l-152-a-load-on-a-copy-finds-no-input.md), it did not have other nodes look for a probe.

**Fix.** Once the parts are put, the node puts a probe in the cluster's store and confirms it like the files of a bulk load. Then it makes sure that every part is there, in case its endpoint has come back meanwhile.
Folds, bulk loads and checkpoints confirmed their objects already. A load through the log did not ([O-137](o-137-a-load-reads-part-of-its-input.md)).

**Tests.** The two cases of A-110.

**Cost.** If the cluster's store is a bucket, an export takes a few more requests, and two seconds more while a log node or delta node is silent. A node's first export waits for its right to write, as its first load does.
An export gets `40001` if its node cannot write to the cluster's store, if no log node can read that, or while the nodes have different stores. `COPY … TO STDOUT` needs none of this.

**Limits.** No other node looks for the parts themselves, since only query nodes need the right to read there. So the probe says nothing if the cluster's store is a folder, and is not put.
Nor does it show a proxy that moves only the export's bucket, or an endpoint that leads to the copy for the parts and the listing but not for the probe between them.

**Attack.** An independent tester compared exports, empty ones too, with those of `ca3d9625` in 15 states: nodes paused, killed, wiped, restarted or cut off, and changes of leader. Only the costs above showed, and the first export after a restart of the whole cluster took eight seconds.
Some 2,500 exports beside checkpoints all succeeded, and left no probe.
