# Sending a million rows

A large result should reach its client twice as fast as from PostgreSQL. It came only a little faster: one network thread wrote every value, and then wrote to the socket, in turn.

## Choices

| option | verdict |
|---|---|
| Write the text in the query's own plan | The plan does not know the format, which each `FETCH` may change. Not built. |
| Write whole batches on other threads | One batch can be gigabytes of text. Not built. |
| **Write pieces of up to 384 KiB on the engine's threads, six ahead of the socket** | Chosen. Pieces are sized a column at a time. Those under 64 KiB are written in place, as before. |
| Write each column whole, and then weave the rows | Not built, because the clients had become the limit. |

Dates and times also went through Rust's formatter, and each binary decimal made an allocation. That was mended in the same build, and **the two changes were not timed apart.**

## Measured

`tools/results/measure.py` reads a million rows of seven columns from each server in turn, three times, after comparing them. The builds were optimised, and the later one, `e44c38e6`, had assertions on.
All shared nine cores of a machine whose load average was about 110. These are medians and ranges, in ms.

| client | PostgreSQL 15 | Silt before | Silt after | the client's CPU, after | times as fast as PostgreSQL |
|---|---|---|---|---|---|
| A socket that parses nothing | 662 (621 to 726) | 451 (398 to 466) | 247 (229 to 254) | 32 | 2.7 |
| `psql`, `COPY` as text | 1,015 (940 to 1,106) | 818 (705 to 861) | 358 (305 to 369) | 247 | 2.8 |
| `psql`, `COPY` as CSV | 1,025 (985 to 1,034) | 898 (806 to 914) | 330 (317 to 337) | 264 | 3.1 |
| `psql`, `SELECT` | 1,423 (1,343 to 1,449) | 1,376 (1,268 to 1,410) | 1,141 (1,027 to 1,323) | 1,113 | **1.2** |
| psycopg's `execute`, text | 941 (937 to 1,182) | 765 (665 to 821) | 398 (349 to 459) | 371 | 2.4 |
| psycopg's `execute`, binary | 888 (525 to 1,060) | 459 (451 to 556) | 446 (431 to 537) | 430 | 2.0 |
| with `fetchall`, text | 1,486 (1,262 to 1,677) | 1,451 (1,276 to 1,662) | 1,273 (1,108 to 1,380) | 1,243 | **1.2** |
| with `fetchall`, binary | 2,114 (1,997 to 2,233) | 2,123 (1,561 to 2,134) | 1,732 (1,579 to 1,826) | 1,689 | **1.2** |
| ADBC | 1,070 (850 to 1,201) | 851 (817 to 931) | 834 (766 to 854) | 795 | **1.3** |

**The aim is missed wherever the client converts the values.** In those four rows its one thread is busy for 95% of the wait or more, so a quicker server would gain nothing.

A result of 1,000 rows took 4.4 ms before and 4.3 ms after, with its login, as the median of 200.
Over 35 more runs the bare socket took 276 ms (205 to 364), against 908. The engine's threads had 73% of the query nodes' CPU, and the largest part of that was printing values, so the server is not at its own limit.
