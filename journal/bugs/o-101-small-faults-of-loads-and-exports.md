# O-101: Four small faults of loads and exports

An independent review found these.

| how it showed | cause | fix |
|---|---|---|
| A Parquet export of a `CHAR(n)` had no padding, unlike every other output. | It is held without. | It is padded as it is encoded. |
| A folder with `//`, `/./` or a control character in a name gave `XX000`. | The library cannot list such a name. | It gives `22023`, and the name. |
| A Parquet map was loaded into `TEXT` as `{a: 1}`. | That is Arrow's display form. | It is spelled as JSON. |
| `silt load --create` failed on a list of `UINT64` above 2^63. | It made a `BIGINT[]`. | It makes a `NUMERIC(20)[]`, as it makes a `NUMERIC(20)` for one such number. |

**Tests.** The four cases.

**Cost.** A list of small `UINT64` gets the new type too. Objects with those names still cannot be loaded.
