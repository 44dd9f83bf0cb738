# L-75: A stranger can keep nodes from connecting to each other

**How it showed.** After [X-51's fix](x-50-a-clients-certificate-passes-for-a-nodes.md), 512 connections from one stranger closed any handshake that a node had begun before them.

**Cause.** The oldest handshake gave way, whoever had begun it.

**Fix.** The address that has the most unfinished handshakes gives up its oldest.

**Test.** The case of L-75.

**Cost.** None. A flood from a node's own address, or from over 500 addresses, can still do it.
