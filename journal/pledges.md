# Restarting a log node while another is away

## The problem

A log node that starts [must hear from every other](log-recovery.md), because its disk may be an old one. So with a zone away, one restart stopped every write
and every query until the zone was back: 21.7 s in a run that brought it back after 20. [K-24](bugs/k-24-restart-while-another-is-away.md) shows that no rule
can mend that and keep every other promise. Something must be given up, and the question was how little.

## The options

| option | verdict |
|---|---|
| Five voters, placed 2, 2 and 1, of which a node hears three of four | Unsafe. A leader may count an acknowledgment that the restarted node has forgotten. The model finds that as `OnlyTheKeeperNeedAnswer`. |
| An in-sync set, as in Kafka, in numbered records of the bucket | Not built. Every change needs the store, so with the store away a node that returns cannot rejoin. Every start needs it too, or else a node with an old disk cannot know that it is bound. It would let both remaining nodes restart at once. |
| B promises C to ignore A, until C releases it | Safe, and needs no store. But if C is then lost for good and A returns, the log never goes on. |
| **The same, but B may instead revoke its promise in the bucket** | Chosen. The store is used only by a restart during an absence, and by a return that meets a second loss. |

The bucket holds one bit for each pledge, and setting it only makes a node wait for more voters. So there are no numbered records and no races between puts, and a put whose
reply was lost needs no rule at all. Pledges are one-sided, so the two nodes need not agree on anything either.

We first had B wait until C had all of its log, and only then pledge. It is simpler to send B's term and last entry with the pledge, and to compare them with C's when it is used.

## Replacements were the hard part

Our first design kept a pledge only in memory, and named only the voter to ignore. It has three counter-examples, all with a replaced process that still runs. We found them
while writing the model, which has the first and the last as planted mistakes.

1. B is replaced, and its replacement uses B's pledge to go on with C. The old B then revokes it, and goes on with A. So a pledge is good only at the address where it was made.
2. C is replaced. B withdraws its pledge from the new C, or commits writes with it, while the old C still keeps the pledge. So a pledge names its partners' claims.
3. B restarts, and accepts C's replacement before it has learnt of its own pledge, which only the old C keeps. Later B comes back on an old disk, and finds the old C.
   So a pledge is on its maker's disk too, and a node answers no replacement of a partner until it has ended it.

## The model

`crates/log/tests/model` has Raft's votes and appends, the floor, pledges, the bucket, and one replacement whose old process goes on. Any step may be put off for ever, which covers pauses
and cuts. A put may land at any later time, and its reply may never come. Each row is a complete search, and none found a violation.

| voters | elections | writes | restarts | of which by a node that never pledged | pledges | replacements | millions of states |
|---|---|---|---|---|---|---|---|
| 3 | 1 | 1 | 2 | 2 | 1 | 0 | 3.6 |
| 3 | 2 | 1 | 1 | 0 | 1 | 0 | 0.8 |
| 3 | 1 | 1 | 1 | 0 | 1 | 1 | 3.7 |
| 3 | 1 | 1 | 3 | 1 | 1 | 0 | 6.6 |
| 3 | 2 | 2 | 1 | 1 | 1 | 0 | 12.4 |
| 3 | 2 | 2 | 2 | 0 | 1 | 0 | 16.5 |
| 3 | 1 | 1 | 1 | 1 | 2 | 0 | 23.0 |
| 3 | 1 | 1 | 1 | 1 | 1 | 1 | 9.3 |
| 3 | 1 | 1 | 2 | 0 | 1 | 1 | 8.2 |
| 3 | 1 | 1 | 2 | 0 | 2 | 0 | 148.0 |
| 5 | 1 | 1 | 1 | 0 | 1 | 0 | 15.1 |

The first three run with the tests, in about 40 s. All 13 planted mistakes are caught; the two that need five voters run only with `--ignored`.

It leaves things out. An old disk has a prefix of the node's present log, and never entries that were since overwritten. There are no snapshots and no reads. A call and its reply are one step, except for
offers and puts. With five voters the whole search did not end in eight minutes, so there a pledge always ignores two, and only its partners ask each other.

## Do the tests notice?

We planted seven bugs in the real code: a partner that is behind vouches, the bucket is not read, no pledge is inherited, a pledge stops no message, a withdrawal is not acted on, a failed
withdrawal frees its maker, and a partner's replacement is answered. The scripted tests of `crates/log/tests/cluster/pledges.rs` caught six. The last passed, because in its test the absent node had
a pledge of its own, which also held the replacement up. That test now catches it.

The two tests of random faults among pledges, with three voters and with five, passed 150 seeds each beyond their usual 20 (`SILT_SEEDS=1000..1150`).

## What it costs

- **If A returns after C has been lost, and the store is away, A and B wait** for C or the store. They used to go on.
- A partner that is replaced during a pledge needs the store, unless its old process answers.
- The log's safety now rests on the bucket in one case. A revocation must have been needed, the stores of both partners must then lose it, and its maker must come back on an old disk while A is away again.
- It does not help a node that restarts in the first 20 s of an absence, or at a new address, or two that restart together. To keep others' pledges on disk would cover the last, but two old disks would then go on without a sound third.
- A revocation that lands after its sender has restarted spoils the pledge that it goes on offering. Its next restart then waits for A.
