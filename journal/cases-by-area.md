# Bug cases by area, and started by their cost

At `89f9c351` there were 2,180 bug cases, in one folder and one list. Many files were named for the review that found them, and none could be chosen by area.
A warm `make test` took 20 to 23 minutes, most of it for them. The aim was half of that. **It is probably missed,** and no whole run was timed for this page.

## The folders

| option | verdict |
|---|---|
| Move whole files, and keep bare imports, with every folder on the path | Chosen. No case changed its name, and git sees renames. A test refuses two modules of one name. |
| Make each area a package | It is tidier, but 135 files import another, and every name of a case in the journal would change. |
| Move each case to the file of its topic | Only this would sort mixed files such as `lesser.py` and `suspected_cases.py`. It rewrites them, so it was not done. Each is in the area of most of its cases. |

Each case's id, traits, expectation and sharing were listed before and after the move, and were the same.

`--changed` maps crates to areas by a table. A map by coverage was not tried: every case starts a whole cluster, so it would choose nearly all of them.

## Where the time went

One pass measured 2,154 cases with the binary of `89f9c351`, on about four cores' worth of a machine whose load was 13 to 250. So its seconds are too long, and its cores too few.
It already had the shared servers and the head start below. All of those cases passed.

| | |
|---|---|
| Seconds, summed | 23,200 |
| Seconds of CPU | 14,400, of which the dearest hundred cases have 38% |
| Cores that a case with its own servers keeps busy, at the median | 0.56 |
| Its memory and disk, at the median | 0.26 GB. Only 54 took over 2 GB. |

The old runner gave each case 1.6 cores and 2 GB, or 5 GB if it was `large`. So it left most of the machine idle. The marks were wrong both ways: 200 Kafka cases were `large` and
took at most 2 GB, and one that was not took 4.9.

The first guess was that starting servers was most of the CPU. It was not. A cluster takes 1.3 s of CPU to start and 0.12 cores while idle, and a profile of 80 s was mostly the cases' own queries and writes.

## What each change gains

Starts were timed once each, on a busy machine.

| change | gain by itself |
|---|---|
| Java's archive of classes | A broker and Connect start in 6.5 s of CPU, where they took 11.4. That is about 1,300 s in all. Making it takes 33. |
| A copy of a blank PostgreSQL | 0.2 s for the copy, where a start with `initdb` took 1.0. There are three, because a source tells servers apart by their system identifiers. |
| 192 more cases share servers, 499 in all | Each saves the starts above, less the emptying. That is an estimated 300 s of CPU. |

A script chose those 192. They already took their servers from a cached function, and nothing that they call mentions a node, a process, a thread, a wait, a role, the past or a system table.
Several hundred more kill nothing, but make a cluster of their own. They were left alone: a dropped table can be undropped for a day, so one case could see another's, and the gain is under two seconds of CPU each.

The schedules were only simulated, from the recorded figures, for 32 cores and 58 GB. The model lets no case slow another.

| schedule | s |
|---|---|
| Twenty at a time, with 2 or 5 GB each | 1,364 |
| The same, longest first | 1,368 |
| Claims as recorded, in the order of names | 842 |
| **Claims as recorded, longest first** | **729** |
| The same, while other suites keep 18 cores for 400 s | 827 |

The order alone gains nothing. Longest first also put all the cases that write gigabytes at the very start, on one disk. So only four of those run at a time.
The old loop also slept for 0.15 s at each start, and removed each folder before it went on, which would have become the limit.

The records underrate the cores that a case uses on a calm machine. So beyond ten jobs the runner also looks at what is idle, and leaves three cores.
Four cases were stopped at 3.3 GB of disk, and one was too slow for that machine. Their lines in `costs.txt` are guesses on the high side. `run.py --record` on an idle machine would mend all of this.

## What is left

The cases' CPU alone fills 32 cores for 450 s, and the other suites need their own. The two cases that measure a rate then run alone, for about 107 s. So expect 13 to 15 minutes.
Less than that needs cheaper workloads in the dearest cases, and those are fault tests, whose workloads stay as they are.

## The documents

Known issues were 77% of the README. It keeps those that can lose data or give a wrong answer, since a newcomer must see them, and the rest have a page. One test holds both equal to the expected failures.
The changelog lost some forty lines that asked nothing of a user, such as gains in speed. `89f9c351` has them.
