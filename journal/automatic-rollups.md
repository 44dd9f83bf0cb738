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
| When is it dropped? | When its upkeep since its last use equals a build, but after 10 minutes to 4 days. Now also [when its reads do not pay](#it-outlived-its-readers). | A fixed time is too long under a fast stream, or forgets everything each weekend. |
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

## It took in sums that were asked for once

One query recurred, and others had its `GROUP BY` with a new constant in each sum. The rollup took in all of those, so the minute in which it was made cost 46 to 49 ms of CPU a query, against
25 to 27 with no rollups. With four times as many one-off queries its expressions were too long for the catalog, and the useful rollup was lost too. Every demand with the leader's keys was absorbed,
one query was credited with 29% of its cost, and upkeep had one price whatever the sums.

| option | why, or why not |
|---|---|
| Take in only the leader's own sums | Each tile of a dashboard would get a rollup of its own, with the same keys. |
| Take in what has come twice | A query that is refused and sent again comes many times. |
| Ask as much as of a leader | A tile that is seen a little less often would miss the rollup, and get a second one. |
| **Two queries over 15 s, whose cost is more than the upkeep that they add, dearest first, up to 32 counts and sums** | |

Builds of 4 million rows on one thread took 43 to 57, 122 to 154, 466 to 477 and 1,759 to 1,977 ns a row with 1, 4, 16 and 64 sums of a product and a quotient. Those are three runs on a machine with a load of 60.
So a sum costs about 28 ns, or 8 rows of a scan on each of two homes, and each one past the fourth is now charged 16. A plain column's sum is cheaper, and is overcharged.

In one run since, on a busy machine, that minute cost 47 ms a query against 44 with no rollups. The rollup took 880 bytes.

A rollup is still made once its queries have cost one scan, and its build costs about 16. So a workload that ends just then has lost by it.

## It outlived its readers

On [eight small nodes](a-billion-orders-again.md#what-broke-in-order), a rollup that nobody read any more left one of them no idle time. Once a rollup had been made, nothing weighed it again. By reading, it could stay for four reasons:

- Its lease was set from one second's rate of change. A renewal while the writers paused gave it four days, whatever they did afterwards.
- Any one read renewed it, however little that had saved.
- A node that saw it being built renewed it too, and every joiner sees that at first.
- The lease left out the feed, which is four fifths of the cost, and was never under ten minutes.

Which of them kept that rollup is not known.

| option | why, or why not |
|---|---|
| Shorter leases | A pause of the readers, or a slow machine, would drop rollups that cost nothing. |
| Let one node add up all the reads | It needs a new message, and that node's failure would drop every rollup. |
| Meter the CPU of upkeep | Only the feeder and the homes see it, and only the readers see the savings. Other programs inflate waits, though not counts. |
| Stop feeding a rollup that is not read, and bridge the gap at the next read | That read would wait or scan, and the rollup would keep its memory. |
| **Every node counts the table's changes since the last renewal, and a renewal says that reads have paid for them** | It needs no new format. |

Changes are priced as when the rollup was made, and a read saves the scan's cost less its own. A node takes the others to have saved as much, as it does when it makes one. So a rollup that meets its forecast is not dropped and made again in turns.
A rollup goes once unpaid upkeep has cost as much as a build. Three bounds keep that from being hasty:

- It takes two minutes and four rounds with changes. So one large commit drops nothing, and readers have a minute in which to renew.
- It takes upkeep of about ten seconds of a core, which is 7 million changes. The older tests of these rollups change half a million rows at most, so no speed of the machine can drop theirs.
- Savings beyond the upkeep pay for up to eight more renewals, so a dashboard that is refreshed every five minutes keeps its rollup.

`tests/stress/unpaid_rollup.py` lets a quiet table of 2 million rows earn a rollup, and then updates it for a minute, with an advisor that looks five times as often as usual. These are microseconds of all nodes' CPU for each update, in three runs at a load of 150 to 300.
The old build was a release build at 100,000 updates a second. The new one was not optimised, and had 8,000 a second and a `min_rollup_gain_ratio` of 14. **So compare only along a row.** The runs overlapped, and did not alternate.

| nobody reads it | with no rollup | in the first 30 s | in the last 15 s | it was dropped |
|---|---|---|---|---|
| before | 11.6; 10.6; 9.8 | 13.1; 11.1; 10.8 | 12.8; 10.3; 10.5 | never |
| after | 100; 90; 94 | 114; 106; 107 | 97; 96; 93 | after 30 to 45 s, each time |

In one run each, a rollup that was read every five seconds went as soon, and one that was read without a pause stayed. This rollup of one sum adds only a tenth to the stream's cost, which is about the noise, so the drop is shown better than the gain. The fleet was not run again.

**This bounds the harm, and does not keep it under 5%.** The build and the first two minutes of upkeep are lost if the readers have gone. The cache that the feed's columns take is still not priced. Two rollups of one table each pay only for
their own sums, and neither for the feed.

## Not built

Costs count only the rows in files. A window that lies mostly in the delta looks cheap, so it may neither earn a rollup nor use one that leaves an edge.

At first a rollup covered the whole table, however short its queries' windows were. [That has changed](what-was-still-scanned.md).
