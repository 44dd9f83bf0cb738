# A-521: Records with no key double a row

**Found by** an independent test of connectors, by a model.

**How it showed.** The database's table had no primary key, and Silt's had been made first. A change of an id left both rows, and a crash of Connect brought old rows back for a while.

**Cause.** A missing key was refused only where Silt made the table. Order, repeats and changes of key all go by the record's key.

**Fix.** A row with no key stops the source, with the remedy. Taking the key from the row was rejected: nothing keeps it unique in the database, and Kafka spreads such records over all partitions.

**Cost.** A source that followed such a topic stops after the upgrade.

**Tests.** The cases of A-521 in `tests/bugs`.
