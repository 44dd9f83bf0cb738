# An independent review of the security page

Each sentence of [the security page](../docs/security.md) was tried against real processes, after the fixes of the X bugs.

| what | how | found |
|---|---|---|
| Who gets in | SCRAM by a client written for this: unknown, passwordless and `NOLOGIN` roles, short and long proofs, a wrong nonce, a relayed or downgraded channel binding, plaintext from another address | Nothing |
| Certificates | On every RPC port: none, another authority's, an expired one, a server's, one signed by a node, and a client's | [X-50](bugs/x-50-a-clients-certificate-passes-for-a-nodes.md) |
| Strangers | 19,000 unfinished requests or handshakes on the HTTP, SQL and RPC ports | [X-51](bugs/x-50-a-clients-certificate-passes-for-a-nodes.md). On the SQL port they are bounded, but took 300 MiB that is in no budget. |
| Privileges | Each line of the table, with each needed privilege missing in turn; the refusals; what the system tables show | [X-52](bugs/x-52-sizes-of-unreadable-tables.md) |
| Revocation | Nineteen statements on a node that was cut off across a `REVOKE`, a `DROP ROLE`, a `NOSUPERUSER` and the first password; logins to a starting node, and to one that could reach only a blank log node | Nothing |
| Limits | Each line of the table, cancel keys, the sources across a restart, and eleven ways round a time limit | Nothing |
| Secrets | Sixteen malformed statements, the nodes' folders, and every page of the HTTP port | Nothing |
| Locations, temporary schemas | Sixteen paths near an allowed prefix, and seven statements about another session's schema | Nothing |
| The protocol | 11,900 connections of mutated startup, SASL, extended-protocol and `COPY` messages, with binary values of 25 types | No panic and no internal error |
| Plan caches | 7,500 random queries with generic plans and reused aggregates against custom plans; prepared statements against PostgreSQL across 28 changes of DDL, roles, paths and zones | Nothing in the caches. [X-53 to X-55](bugs/x-53-parameters-take-the-wrong-type.md) are in the typing of parameters. |

Not tried: a proxy on a node's own machine, renewing certificates one node at a time, redirects from the store, and the leak through a view that hides rows, which the page admits.
