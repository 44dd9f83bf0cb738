# C-32: A plain password goes to any database that answers

**Found by** a reading of the documents, by a model.

**How it showed.** With the default `sslmode`, whoever answered for PostgreSQL or MySQL could ask for the password and get it.

**Cause.** TLS was taken as enough, though no certificate had been checked. Without TLS, MySQL's password was encrypted for a key that the same stranger had sent.

**Fix.** The first fix asked for `sslrootcert` everywhere. An independent test, by a model, called that too wide: it broke the first example of the released manual for MySQL, and only at the server's next restart.
What is promised is that the options mean what they do in libpq, and that a plain password goes only over TLS. Anything stricter must gain more than it breaks.

| login | the server's own client | what a verified server gains, and costs | now |
|---|---|---|---|
| PostgreSQL's plain password | libpq sends it to anyone. | Nobody can ask a user of SCRAM for it, at no cost to that user. One of LDAP opens other doors too. | Verified, by `sslrootcert` or else by the system's authorities and the host's name. |
| [Kafka's `PLAIN`](c-32-plain-password-to-kafka.md) | With TLS, it checks by the system's authorities. | The same check breaks no URL of a broker with a public certificate. | The same. |
| `caching_sha2_password`, with TLS | `mysql` sends it, and checks nothing. | No impostor gets it under default settings. A default set-up needs an option, since its certificate is self-made. | The same, unless the URL has an `sslmode` and no `sslrootcert`, or a loopback address. |
| The same, with no TLS | `mysql` refuses, unless told otherwise. | Only a server whose TLS was turned off is affected. | Refused, with the same exceptions. |

A narrower fix was tried in e4c6f47a: MySQL's password went over any TLS, as from `mysql`. A review by a model rejected it. With a default URL an impostor with any certificate got the password, which is this very bug.
MySQL asks for it only after a restart, so `CREATE SOURCE` refuses a login that works only until then. Pinning the first certificate would stop every source at a failover, and was not built.

**Test.** `each_sslmode_lets_in_what_libpq_does`, `a_plain_password_goes_to_a_server_that_the_system_trusts` and `mysqls_whole_password_goes_only_to_a_verified_server`.

**Cost.** A source waits for a new URL if it sends a plain password to a server with a private authority, or MySQL's to an unverified one with no `sslmode`.
