# L-192: Some rare requests of drivers and dumps fail (open)

**How they showed.** Independent testers of clients and of the operator's tools found them.

| what | cause |
|---|---|
| JDBC's `updateRow` fails, and `getTableName` is empty | A result's description has no table OID or column number. |
| DuckDB's `UPDATE` and `DELETE` fail, and so does a read once its session has inserted 300,000 rows | It names rows by `ctid`, which Silt lacks. |
| `FETCH 0`, `SET CONSTRAINTS`, `SET SESSION AUTHORIZATION DEFAULT`, `COPY BINARY t`, `USING DELIMITERS`, and `INT ARRAY` in `ALTER TABLE` get `42601` | The parser lacks them. |
| `t.*::record`, as PostgreSQL dumps a whole row, is refused | The parser lacks it. |
| A `Bind` with too many values runs, where PostgreSQL gives `08P01` | The extra ones are ignored. |
| DuckDB reads an exported `UUID` as a `BLOB` | The column has no logical type. |

**What was tried.** Nothing.

**Test.** Four cases, which are expected to fail. None runs JDBC or DuckDB, or has the two old forms of `COPY`.
