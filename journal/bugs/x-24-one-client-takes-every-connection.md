# X-24: One client takes every connection

**How it showed.** Sockets that never logged in kept all clients out until their timeout, again and again. After a login, one role could take every place but those of superusers.

**Cause.** A full node stopped accepting, and a role had no limit unless it was given one.

**Fix.** When the node is full, or out of file descriptors, the oldest connection that has not logged in is closed. The last sixteenth of the places
is kept from a role that has more than half of them.

**Tests.** `greedy_roles::neither_strangers_nor_one_role_can_take_every_connection`.

**Cost.** One role that is not a superuser gets fifteen sixteenths of `postgres.max_connections`.
