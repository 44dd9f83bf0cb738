# D-145: A cast to `name` cut nothing beside a catalog

**How it showed.** An independent audit found it among the listed differences. `length(repeat('a', 70)::name)` was 70 in a query that read a catalog or looked a name up, and is 63 in PostgreSQL.

**Cause.** Silt's names may be longer than 63 bytes, and to cut them [hid them](k-120-long-name-is-not-found.md). So no text at all was cut in such a query.

**Fix.** There the cast [keeps a long text whole](../../crates/query/src/system/long_names.rs) only if it is the name of a schema, a relation, a column or a constraint, or a word of a view.
So where no name is longer than PostgreSQL allows, the cast is PostgreSQL's.

**Tests.** The cases of D-145 and K-120.

**Cost.** The first long text of such a cast has the catalog's names listed, and its views split into words. A query that casts a column so runs on one node, as one that casts it to `regclass` does.

**Attack.** An independent tester tried ten queries that cast columns, arrays and nulls to `name` beside a catalog, also in a union and a recursion. None had changed.
