# L-183: Two forms that PostgreSQL's dumps and asyncpg write are refused

**How it showed.** An independent tester of the operator's tools restored PostgreSQL's dump of 988 views. Three had a whole row as `t.*::record`, which gets `42601`.
A tester of clients saw `0A000` for `::"int4"`, and for `::"pg_catalog"."_int4"`, which asyncpg's `copy_from_query` writes for an array.

**Cause.** The parser takes no cast after a wildcard, and knows types only by their unquoted names.

**Fix.** A wildcard before a cast is enclosed before it is parsed. The quoted names of the usual types, and those of their arrays, are respelled.

**Test.** Two cases in `tests/bugs/sql/generated_sql.py`, and a restore of whole rows in `restores.py`.

**Cost.** One more pass over a statement's tokens. A cast to a table's own row type is still refused.
