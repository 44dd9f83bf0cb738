# Silt's own rollups

## The problem

[Rollups answer queries of the table](view-matching.md), but somebody must know which views to declare. Lanternfall's 40 tiles under four
filters need dozens, and a wrong one is as big as the table. The queries themselves say what is needed.

## The choices

Only the chosen designs were built. The others were weighed and not measured.

| question | chosen | set aside, and why |
|---|---|---|
| What is stored? | An object of its own in the catalog, with optimised expressions in DataFusion's encoding | A hidden view would block `DROP TABLE` and `ALTER`, show in dumps, and need SQL printed back from internal functions. The encoding may change with DataFusion, which is harmless: what cannot be read is dropped and learned again. |
| Who decides? | Any query node, from its own queries. The log takes a new rollup only from a node that has heard of all the others. | One node would need everyone's counts. The price is that a fleet of N nodes wants N times the traffic before it makes one. |
| How big will it be? | Distinct keys in 262,144 rows and in half of them, extrapolated to a bucket with a falling exponent | Building it to find out reads the whole table, and can fill the memory that declared views share. |
| When is it made? | Three queries over 30 s that have cost one scan of the table, if it halves their cost and gains more each second than its upkeep takes | Waiting until they have cost a whole build, about 16 scans, would take a day's tile far beyond ten minutes. |
| When is it dropped? | When its upkeep since its last use equals a build, but after 10 minutes to 4 days | A fixed time is too long under a fast stream, or forgets everything each weekend. |
| Is a compared column a key, or its comparison a condition? | A key, so that new values are served. Only if that is too big, and eight queries have had the same values, a condition. | Conditions first would make a rollup for each analyst who keeps a filter for a minute. |
| Which shapes share one? | Those whose keys are among the dearest one's. If one of them is still dear, it comes up again. | Searching unions of keys needs a sample for each. |

The constants are in rows of a scan, at about 3 ns each. They are estimates: a cell 4, a row of a build 16, a row born or dead 200.

## The first run, and its wrong guesses

`viewers` with nothing declared, 500 viewers and 10 million orders ran for two minutes, on a machine with a load average above 300. The scans overloaded
the nodes from the start, and the run failed. The first rollup came after about 35 s, and five more were proposed in the next 85. By the end the
nodes answered 160 viewers' dashboards a second, against 20 at the start, and were still working off their backlog.

- Two proposals had nearly one size. The likely cause is that a query which scanned between a round and the end of a build counted as
  unmet by the new rollup. Now only one that comes after a round has seen it built does.
- A value was taken to need 4 bytes. That put the biggest rollup at 168 MB, where the declared view for those tiles takes 52. It is now 2.

A second run of the same build, at a load average of 60, passed. The viewers' p99 in each 5 s was 350 to 800 ms before the first rollup, and 80 to 330
after it. The two mends above have not been measured.

## It harmed the headline

In one of two full-size runs on a quiet machine it made rollups for the analysts. Query nodes then took 7.0 cores against 5.4, and delta nodes 4.8 against 3.8. That run also had
a stall of 7 s, whose cause is not known. In 50 s, 47 million rows were fed and 188 million summed. So a fed row cost about 2.7 µs, or 900 scanned rows, where each rollup was charged 200.

- The feed itself was charged to nobody. A table's first rollup now pays 650 a row for it, twice over, divided among the nodes. With four nodes at the whole stream, it must save about five cores of scans.
  That is all that the headline's query nodes use, and a third of what they have for `viewers`.
- The rate of change was one sample of a second, and a demand is weighed again and again, so one pause of the writers was enough. Now the highest of the last six counts, and a first rollup needs two.

Which of the two let those rollups through is not known. The constant came from that one pair of runs. [Measured costs](serving-rollups.md#the-advisors-costs) have since replaced it.

## Not built

Costs count only the rows in files. A window that lies mostly in the delta looks cheap, so it may neither earn a rollup nor use one that leaves an edge.

At first a rollup covered the whole table, however short its queries' windows were. [That has changed](what-was-still-scanned.md).
