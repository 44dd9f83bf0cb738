# Y-12: `CONNECTION` to another database goes on with the old one

**Found by** an independent test of connectors, by a model.

**How it showed.** A source of `/shop` was given `/shop2`, and kept following `shop`.

**Cause.** Each table kept its first schema, and the server's identity had not changed.

**Fix.** The statement moves the old database's tables to the new one, after checking them there, and changes the identity. The database was not simply added to identities, since a new password for an older source would then have cost a copy.

**Test.** `a_source_moves_between_the_databases_of_a_server`.

**Cost.** None.
