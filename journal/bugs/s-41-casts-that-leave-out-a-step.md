# S-41 to S-44: A cast leaves out a step

**How it showed.** DuckDB's tests cast `ARRAY['boom']` to `JSON[]`, which Silt allowed. The others were found by trying the casts near it.

| id | cast | gave | cause | fix |
|---|---|---|---|---|
| S-41 | `texts::jsonb[]` | A `TEXT[]`. Nothing was checked or put in normal form, and `to_jsonb` made strings of the elements. | Only the cast of a single value became a call. | The functions of those casts take arrays too. |
| S-42 | `stamps::timestamp(1)[]` | The values as they were. | The same. | A function rounds each element. |
| S-43 | `ARRAY[big, f]::bigint[]`, `ARRAY[1, 2.50]::text[]` | A `BIGINT` that had been through a float, and `1.00`. | The elements were first brought to a common type. | Each element is cast by itself, as in PostgreSQL. |
| S-44 | `::pg_catalog.varchar(2)`, `::pg_catalog.numeric(3,1)`, `::bpchar(2)` | The value, neither cut nor rounded. | The parser keeps the numbers of a name that it does not know apart, and they were dropped. | The type is read again with them. The size in `INT[2]`, which means nothing, is dropped instead. |

**The test.** `array_casts.slt`.

**The cost.** A cast to an array of intervals with fields, such as `INTERVAL YEAR[]`, is now refused with `0A000`. It used to ignore the fields.
A view that casts to `JSONB[]` now has that type, where it had `TEXT[]`.
