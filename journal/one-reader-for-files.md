# One reader for files

## The problem

Files from pandas, Spark, DuckDB and spreadsheets showed 15 faults at `0ea95f3a`. Twelve were loads that succeeded with rows lost or changed. Most had one cause: a file had three readers.

| who read | CSV | Parquet | folders |
|---|---|---|---|
| `--create` | the `csv` crate | its own decoder | its own listing |
| A local load | PostgreSQL's rules, after a filter that disarmed `\.` | printed as text, and parsed again | hidden files left out, sorted within each folder |
| A bucket | PostgreSQL's rules, by position | the casts of `INSERT` | every object, sorted by whole name |

So the guess saw three rows where the load saw one, and a float had its digits from a disk but not from a bucket. Earlier fixes had mended one such difference at a time (D-5, D-9, O-88).

## Where a local file is decoded

| design | why, or why not |
|---|---|
| The client parses everything, and sends clean rows | Text is parsed twice, and the client needs every rule of conversion and the session's zone. |
| The client sends every file raw | Any role could then hand Parquet to a node's decoder, which only superusers can now. A row group would have to fit the node's memory, as it need not now. |
| **Text is sent raw, and Parquet as values in their own types** | Chosen. Every value is converted in one function on the node. The price is two options of `COPY` that only `silt load` uses, `FILE` and `TYPES`, and one query of the catalog, because only the client sees nanoseconds. |

Only the last was built. The others were ruled out by reading the code.

## What the library does not do

`csv-core` makes something of any bytes. It reads `"best" one` as `best one`, drops the backslash of `"C:\dir"` when that is the escape, skips the blank line that is a null in a file of one column, and does not say
whether a field was quoted. Each is a silent change. So fields with no escapes are sliced from the input, the library gets those that have some, and its result counts only if writing it again gives the same bytes.

Dividing a large object had counted quotes, whose parity means nothing once `5" long` is allowed. Each range is now counted from all four states in which it could begin. A property test compares that with the reader.

### The cost of splitting

Rows of 19 fields and about 250 bytes were split in memory, with their values going nowhere. Each figure is nanoseconds a row, the best of 400 passes over 5,000 rows, with the two readers taking turns on a busy machine.

| reader | no quotes, and one field in 16 empty | seven texts quoted | one of those with doubled quotes |
|---|---|---|---|
| `0ea95f3a` | 251 | 323 | 419 |
| The library for every quoted field | 302 | 684 | 756 |
| The library only for fields with escapes | 297 | 177 | 308 |
| That, and the delimiters before a line's first quote found a word at a time | 261 | 178 | 311 |
| The third, and nulls compared without `memcmp` | 182 | 172 | 304 |
| Both, as it now is | 152 | 171 | 299 |

The first guess for the slow rows without quotes was that each field's search waits for the last. That was worth only 30 ns. The rest was `field == null` for an empty field: an empty `String` has a dangling address, and `memcmp`
took about 100 ns over it, presumably for a masked load from a page that is not mapped. `COPY … FROM STDIN` had the same comparison, and has the same fix.

## What is ambiguous

- **A backslash before a quote.** Refusing every one would refuse JSON inside CSV, and `"C:\dir\"`, which loaded rightly before. So such a record is read a second time with backslashes as escapes, and is refused only if that
  makes sense too, as it does for `"a\\"`.
- **The order of a date.** A pass over the file beforehand would double the reading, and from a bucket would need credentials on the client. Instead the month is read first, as before, and the verdict is given at the end of the file:
  it stands if one value of the column could be read only so. A file that has the day first needs its option even when it proves that, since the rows before the proof have been written.
- **A name such as `_2026.csv`.** pyarrow and Spark pass over it, and `0ea95f3a` loaded it. Either could lose rows silently, so it is refused.
- **Passing over `_` folders was nearly a new fault.** A Delta Lake folder had been refused only by accident, because its log is not Parquet. Without the log it would load every deleted row. Such logs are now refused by name.

## Keys

Looking for two rows that really collide takes memory for every row, and misses the row that is already in the table. So a load refuses any value that its key or version column would round. A typed value is exact
if casting it back gives it again. A text is checked by its type.

The guess has the reverse problem: `1.1` and `1.10` are each exact as floats. Demanding the canonical spelling would make text of prices such as `1.10` and `1.25`, and of pandas' `3.0`. The rule chosen keeps one spelling for each
number of significant places, and gives `TEXT` if a second appears. That takes constant memory and never misses a collision. It does give `TEXT` to a key of times whose offsets differ, though none may collide.

## Other people's files

| source | result |
|---|---|
| 174 variants of a CSV, a JSON and a JSON Lines sample, into an existing table | None was misread. 106 gave the same rows, 25 differed only by the change that had been made in them, and 43 were refused with a cause. |
| The same with `--create` | 100 gave the same rows. Numbers such as `1,234.5` stay text. A row of totals or of units is loaded as a row, and so are bare delimiters if there is no key. |
| apache/parquet-testing, from a disk | `repeated_no_annotation` now has its rows. Every other file is loaded with the same count of rows, or refused, as by `0ea95f3a`. |

The variants showed one bad message: a title above the header got the advice to list the columns.

Some 70 files that pandas, Polars, DuckDB and PyArrow wrote, or that were typed as spreadsheets and Spark save them, then showed three faults.

| file | what happened | now |
|---|---|---|
| pandas, after `set_index("id")` of consecutive ids | The ids are only a range in the footer, so they were null, or a `SERIAL` gave others. `0ea95f3a` had no code for it either. | The range is read as a column. A refusal was the other way, but the values are known. A range of another length than the file is that of a whole partitioned table, and is ignored. |
| Silt's export of a plain `NUMERIC` or an average | `--create` made `TEXT`, in which 9 is above 10. | A note in the footer names those columns. Guessing from the digits would also have changed true texts. |
| DuckDB's `INTERVAL` | `--create` made `BYTEA`, and the load then failed. | The guess asks the reader for a column's type. |

## What it cost

1.5 million rows of 12 columns, 247 MB as CSV and 97 MB as Parquet, went into an empty keyed table with `silt load`, on one query node. Both builds were at `opt-level` 2 and took turns, and sums checked every load.
The new one also had plain `NUMERIC`, and lacked the last two gains in splitting. The machine's 32 cores had a load of about 35 from other work. Times are in seconds.

| load | runs | `0ea95f3a`: median, and range | one reader |
|---|---|---|---|
| Local CSV | 6 | 2.8, 2.3 to 3.5 | 2.6, 2.4 to 2.7 |
| The same with `--create` | 6 | 7.5, 6.6 to 9.4 | 5.6, 5.4 to 5.9 |
| Local Parquet | 6 | 3.2, 2.7 to 3.9 | 2.6, 1.9 to 7.4 |
| CSV in a bucket | 6 | 1.1, 0.6 to 1.7 | 1.3, 1.1 to 1.7 |
| Parquet in a bucket | 6 | 1.8, 1.3 to 2.1 | 2.1, 1.8 to 2.3 |
| Three rows with `--create` | 6 | 0.05 | 0.06 |

The loads from a bucket looked slower, so they were run nine more times by themselves, with the query node's user time. That showed no difference beyond the noise.

| load | `0ea95f3a` | one reader | processor, before and after |
|---|---|---|---|
| CSV in a bucket | 0.72, 0.62 to 0.84 | 0.80, 0.68 to 2.08 | 2.99 and 2.79 |
| Parquet in a bucket | 1.37, 1.12 to 1.72 | 1.40, 1.15 to 2.00 | 2.77 and 2.67 |

`silt load` now makes one more request for each CSV object, to read its header before the tasks begin. A plain `COPY` does so only for an object that it divides.

## Left as it was

`COPY` from a bucket without `DETECT` still matches CSV by position, follows `DateStyle`, and ignores a partition for which the table has no column. Pipelines depend on all three, and PostgreSQL defines the first two.
The third drops only a value for which the table has no place, and folders such as `day=1` are the usual way to order a feed's upserts.
A row of totals is loaded as it stands, since nothing marks it as other than a row.
Text in zstd is refused, now by name.
