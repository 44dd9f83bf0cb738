# Dates and times of our own

Silt first used DataFusion's and Arrow's time functions, with adapters around them: a template was translated to
strftime's, an instant was relabelled with the session's zone, and a guard refused summer time after 2099. PostgreSQL's
regression queries showed that the adapters left wrong answers. `to_timestamp(1e10)` was in 2262, `INTERVAL '1.5 weeks'`
had 7 days, `to_char(t, 'SSSS')` printed the seconds twice, and every year BC was out by one.

## The options

| option | why not, or why |
|---|---|
| More adapters | The causes are inside the functions: nanoseconds in 64 bits, a year 0, and strftime, which has no ordinals, padded names or seconds of the day. An adapter could only refuse those arguments. It was not tried. |
| A library's parser | We know of none that reads PostgreSQL's spellings, and a near miss reads `01/02/03` as another date without complaint. It was not tried. |
| Our own, on chrono's calendar and chrono-tz's tables | Chosen. The libraries still do the calendar and the zones, and we write only PostgreSQL's rules. |

## What was kept for speed

None of this was timed.

- ISO 8601 has a reader of its own that allocates nothing, because `COPY` sends little else. A property test holds it to
  the general reader.
- A constant unit, zone or template is parsed once for a batch.
- The fused scan still computes `date_trunc` once for each step, in UTC. It used to tell other zones by a cast in the
  plan, and now asks for the zone.
- `extract(year FROM t) = 2024` still becomes a range of `t`, and a date plus whole days is still compared as a date.
- `extract(epoch …)` stays a float, though PostgreSQL's is a `NUMERIC`. Dashboards divide it for every row, and our
  decimal division works in 256 bits.

## Results

PostgreSQL's six regression files on these types (`date`, `time`, `interval`, `timestamp`, `timestamptz`, `horology`):

| queries | at `1ec471a` | now |
|---|---|---|
| agree | 217 | 534 |
| differ | 11 | 0 |
| answered, where PostgreSQL has a data error | 14 | 0 |
| refused, where PostgreSQL answers | 455 | 149 |

Most of what is still refused is infinite dates, years after 199999, `TIME WITH TIME ZONE`, `OVERLAPS`, and abbreviations
such as `MSK` whose offset has changed. `tests/differential/edges.py target/debug/silt times` compares 29,300 more cases, and none
differs except as `docs/sql.md` says.

## What went wrong

- Two pools of edge values were quoted wrongly, so their cases failed on both servers and counted as agreeing. It showed
  only because the runner reports a function that no case has answered.
- Arguments given as text were parsed even in rows where another argument was null, so `date_trunc('fortnight', NULL)`
  was an error. The edge values found it.
- Two wrong answers were our own, and were found by reading. `AT TIME ZONE '+05:30'` counted east, where PostgreSQL
  follows POSIX and counts west. `CET` in a value was the zone with its summer time, where PostgreSQL takes the fixed
  abbreviation.
