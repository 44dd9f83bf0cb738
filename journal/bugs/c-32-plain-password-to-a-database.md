# C-32: A plain password goes to any database that answers

**Found by** a reading of the documents, by a model.

**How it showed.** With the default `sslmode`, whoever answered for PostgreSQL or MySQL could ask for the password and get it.

**Cause.** TLS was taken as enough, though no certificate had been checked. Without TLS, MySQL's password was encrypted for a key that the same stranger had sent.

**Fix.** It is sent only if the URL has `sslrootcert`. MySQL asks for it by default, after each restart, so `CREATE SOURCE` refuses a login that works only until then. MySQL on a loopback address is excused, since no network lies between.

**Test.** `mysqls_whole_password_goes_only_to_a_verified_server`, and `each_sslmode_lets_in_what_libpq_does`.

**Cost.** Sources that log in so wait until their URL has `sslrootcert`.
