# D-142: Old offsets of some zones are not those of PostgreSQL on Debian

**How it showed.** An independent audit found it among the listed differences. Noon UTC on 1 June 1930 is 13:00 in `Europe/Amsterdam`, where PostgreSQL on Debian gives 13:19:32.

**Cause.** It is only the data. Silt's tables are IANA's main files, which make one zone of those that have agreed since 1970. Debian builds its own with the file `backzone`, and its PostgreSQL reads those.
PostgreSQL's release notes say that the copy which it ships is built without that file.

**What was tried.** The main files of 2025b, Silt's version, were compiled with `zic`, and one PostgreSQL 15 was run on them and on Debian's 2025b in turn.
Each of the 597 zones was sampled every 30 days from 1846 to 2035, from an instant to a local time and back.

| PostgreSQL reads | Zones that differ from Silt's |
|---|---|
| IANA's main files | None, in 1,379,667 samples. |
| Debian's files | 106, which are all mere links in the main files. `EET` differs until 1980 and `WET` until 1996, and the rest only before 1970. |

So the same server gives two answers, and no table can agree with both. To add `backzone` would only move the 106 zones to the other row.
It would also read an old local time as another instant than earlier versions did, so that the same text would no longer find its key. The tables were left as they are.

**Outcome.** It is no fault, and is listed among [the differences](../../docs/sql.md#where-silt-differs-from-postgresql). Its case compared Silt with Debian's PostgreSQL, and is removed.
