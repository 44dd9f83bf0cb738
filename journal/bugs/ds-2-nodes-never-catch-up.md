# DS-2: Nodes that fall 4,096 edits behind never catch up

**Found by** an independent test, by a model.

**How it showed.** With a catalog of 24 MB and 4 MB a second from the log nodes, one transaction of 4,200 comments stopped every query for the 90 s that were watched. The log nodes encoded 14 GB of catalogs.

**Cause.** Past that window, reads and polls answered with the whole catalog: uncompressed, encoded for each caller, on the heartbeats' lane, and under a deadline of a few seconds. Each caller gave up and asked again at once.

**Fix.** Those replies can no longer carry a catalog, and carry at most 256 KiB of edits. Beyond that they only name the LSN. The client then has one download under way for all its callers, from a follower, compressed, shared and paced as for a node that starts.
Its deadline doubles each time that it runs out. The download has only the edits while the log still has them, so a large commit costs each node its own size, whatever the catalog's.

**Considered.** Pages of edits in the ordinary replies would need each table's last write as of each page, which the log does not keep. A client would have had to gather them privately anyway.

**Not changed.** A download that times out starts over, with up to ten minutes. The scheduler's and the delta nodes' own requests for a whole catalog still have a fixed deadline, which is DS-8.

**Tests.** The two of DS-2 in `crates/log/tests/cluster/many_clients.rs`.

**Cost.** A node that lacks between 256 KiB and 8 MiB of edits needs a second round trip. Two messages changed, in the open protocol version.
