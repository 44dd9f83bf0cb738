# Y-4: Two MariaDBs with one id are mixed

**Found by** an independent test of connectors, by a model.

**How it showed.** After `CONNECTION` to an unrelated server with `server_id = 1`, the mirror had rows of both.

**Cause.** The id was taken for an identity, and the GTIDs passed as in Y-2.

**Fix.** The other server cannot show the witness. It is copied from if the user has given the URL since, and otherwise the source stops with its rows.

**Test.** `a_connection_to_another_mariadb_copies_from_there`, `another_server_at_the_url_stops_the_source_until_it_is_given_again`.

**Cost.** A MariaDB that is restored under another host name, port or folder needs `CONNECTION` before it is copied.
