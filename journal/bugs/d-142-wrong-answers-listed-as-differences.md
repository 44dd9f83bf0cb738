# D-142 to D-145: Four wrong answers were only listed as differences (open)

An independent audit read what had been added to [the SQL reference](../../docs/sql.md), and found silent answers that are not PostgreSQL's. Each was as wrong before it was written down. None is fixed.

**D-142: zones before 1970.** Noon UTC on 1 June 1930 is 13:00 in `Europe/Amsterdam`, where PostgreSQL on Debian gives 13:19:32. Of 597 zones that were sampled every 30 days from 1846 to 2035, 99 differ, all before 1970.
Silt's tables are built from IANA's main files, which make one zone of those that have agreed since then. Debian adds the file `backzone`, and PostgreSQL's own copy of the tables does not. So no table agrees with every PostgreSQL 15.
Adding that file was weighed, and not tried. An instant that was stored from a local time of those years would be shown as another time, and the same text would no longer find its key. A refusal would make such rows unreadable in their zones.

**D-143: literals such as `1e-30` and `1e40`.** They are floats, so `1e-30 * 3 = 3e-30` is false. Sums with them are refused. An exact product needs a scale for each value, as [K-20](k-20-edges-of-types.md) does.
To refuse products too would fail the conversions of units that are right to 15 digits today. That was not tried.

**D-144: `clock_timestamp()`.** It is a constant of its statement, so that all workers agree on it, and no two rows get different times. As a volatile function it would be refused wherever `random()` is, also in stored views, and would prune no scan. That was not tried.

**D-145: a cast to `name`.** It keeps more than 63 bytes in a query that reads a catalog or looks a name up. Cutting there was tried, and hid Silt's own longer names: that is [K-120](k-120-long-name-is-not-found.md).

**Tests.** The cases of these ids, which are expected to fail.
