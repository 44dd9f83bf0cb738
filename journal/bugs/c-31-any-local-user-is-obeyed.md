# C-31: Another user of the machine can stop the log

**Found by** a review of the documents and the code, by a model, which then reproduced it.

**How it showed.** The user `nobody` started log nodes under the names of running ones. They stopped, and with the emulator his node was sent the rows.

**Cause.** Without `--certs`, nothing authenticated a node.

**Fix.** Such nodes are all on loopback, so each asks the kernel whose the other end of a connection is, and talks only to its own user. The caller checks too, for the port of a node that is down. A secret in the cluster's folder was rejected: every `silt node` that is started by itself would need a new flag, and a handshake without TLS can be relayed. Certificates by default would cost 20% more CPU on log nodes.

**Tests.** The cases of C-31 in `tests/bugs`.

**Cost.** One or two netlink calls for each new connection, and nothing for each call. Nodes of different users need `--certs`, and so does a system other than Linux. The emulator's keys are still fixed.
