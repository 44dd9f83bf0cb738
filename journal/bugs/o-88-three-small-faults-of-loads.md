# O-88: A `VARIANT`, a local `REAL` and a byte order mark were loaded wrongly

An independent review loaded some eighty types of Parquet both from a bucket and from local files, and compared the results.

| how it showed | cause | fix |
|---|---|---|
| DuckDB's `VARIANT` of `{"a": 1}` became a `JSONB` of hexadecimal strings. | It was taken for the struct that encodes it. | It is refused with `0A000`. |
| A local file's `REAL` of 0.1 became the double 0.1, and the same object's became 0.10000000149011612. | `silt load` sent the digits of the `REAL`. | It is widened first. |
| `silt load` of a spreadsheet's CSV from a bucket failed with `22P04`. | `HEADER match` took the byte order mark for a part of the first name. | It skips the mark. |

**Tests.** The three cases.

**Cost.** That refusal. The file's other columns can be loaded by listing them. `HEADER match` accepts a mark, which PostgreSQL does not.
