# A-205: A flood of connections cuts a slow login short (open)

**How it showed.** The page on security admitted it. At twice its limit of connections, a node closed the oldest that had not logged in, whoever's it was. The console did the same at 32.

**Fix, in part.** Both now follow the rule of the RPC port ([L-75](l-75-a-flood-of-handshakes.md)), from one function: the address that has the most loses its oldest. An IPv6 `/64` is one address.
The SQL port can have 20,000 such connections. Counting them all for each new one would let a flood slow the accepting itself, so it compares the oldest 512. That was reasoned, and not timed.

**Still open.** A flood from the client's own address, as behind a proxy, or from hundreds of addresses. Closing silent connections first would not help, since a flood can send a first message too.
On the SQL port it must open 20,000 connections within one login, by default. Failed logins are not slowed either, as in PostgreSQL.

**Tests.** The cases of A-205.
