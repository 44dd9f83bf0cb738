# T-10: A flood of connections closes a slow login

**How it showed.** A review by a model read it from the code. With `postgres.max_connections` at 20, a hundred silent connections from one address closed that of a client at another, before its first message.

**Cause.** At twice its limit, a node closed the oldest connection that had not logged in, wherever it came from.

**Fix.** The address that has the most such connections gives up its oldest, as on the port for other nodes. A flood from the client's own address cannot be told from it.

**Cost.** While a node is that full, each new connection walks those that have not logged in.

**Test.** The case of T-10.
