# KN-14: Without TLS, whoever answers gets MySQL's password

**It is not fixed yet.**

**Who found it.** An independent test of clients and connectors, by a model, at `89f9c351`.

**How it shows.** With `sslmode=disable`, a mock asked for the whole password, sent a key of its own, and decrypted it. It takes an explicit `sslmode` that checks no server.

**Cause,** as read. The source takes the server's public key from the server itself.

**Case.** `left_secrets.mysqls_password_goes_only_over_tls`, which is expected to fail.
