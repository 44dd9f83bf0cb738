# L-175: `orders.*` failed beside `FROM public.orders`

**How it showed.** An independent tester of the operator's tools restored a dump, in which views name their tables with schemas, and got `42P01`.

**Cause.** DataFusion finds the table of a wildcard only if both are spelled alike.

**Fix.** A table that is spelled in both ways gets an alias, as namesakes do.

**Test.** A case in `tests/bugs/dumps/dumps.py`.

**Cost.** None is known.

**Attack.** An independent tester compared about 60 statements with PostgreSQL, in joins, writes, views and catalogs, and found [W-173](w-173-a-qualifier-with-another-schema.md).
