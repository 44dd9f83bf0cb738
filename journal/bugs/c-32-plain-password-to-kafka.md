# C-32: A plain password goes to a broker that nobody has checked

**Found by** a review of the manual's limits, by a model.

**How it showed.** With `sasl_mechanism=PLAIN` and no `sslrootcert`, the password went to whoever answered with any certificate.

**Cause.** The login asked only whether the connection was encrypted.

**Fix.** The broker must also be verified, by `sslrootcert` or else by the system's authorities. [The same bug of databases](c-32-plain-password-to-a-database.md) has the reasoning. SCRAM is as before, since it shows no password.

**Test.** `source_kafka_connecting.a_plain_password_goes_only_to_a_verified_broker`.

**Cost.** If a private authority signed the broker's certificate, such a source waits after the upgrade until it has a new `CONNECTION`.
