# Measuring failures at the peak

## The problem

`failure` harms one node of an idle cluster, and never cuts one off. A zone that paused for 8 s under load was not back to normal after 98 s, and no side run would have shown it. So there is now `peak`.

## The choices

| question | chosen | set aside, and why |
|---|---|---|
| What is the load? | 60% of what the fleet answers when it is saturated, just before | A fixed rate is idle on one machine and too much on another. |
| What does a lost node cost on one machine? | Each query node has one core | If they share the cores, the others inherit what a dead one used. |
| How is a node cut off? | Its packets are dropped. A Unix group tells the connections that it opens, and its ports those that it accepts. | A proxy would carry all the traffic of the run. A namespace for each node would need `silt up` to know of them. To drop only what a node sends would let it go on hearing for a while. |
| Where may that be done? | Only in a network namespace with nothing but loopback | A run that is killed must leave no rules on a real network. |
| When is the p99 normal? | From the first second after which every window of 5 s is within twice the undisturbed p99 plus 100 ms | The first normal window may come before the slow ones. |

The driver gives a silent node one second, where other side runs give it 1.5. Otherwise no write could meet the limit of 1.5 s.

## The first run

It tried the tool, and **says little of Silt**. The build had `opt-level = 1`, and the machine's load moved between 130 and 230, so that the undisturbed p99 was 1.3 s. Faults lasted 4 s. It ran in a network namespace of its own.

```
silt bench --size smoke --orders 500000 --tables 4 --run peak --query-nodes 3 --warm-up 2 --measure 240 --check-one-in 5 --seed 484781456 \
    -- --query-memory 1GiB --delta-memory 1GiB
```

Each cell has the worst write, the worst dashboard and the time until the p99 was normal, in seconds. The 3,542 answers that were replayed were right, and so were the tables.

| | killed | paused | cut off |
|---|---|---|---|
| the log's leader | 1.1; 2.6; 3 | 1.3; 1.6; 0 | 1.1; 1.0; 0 |
| a delta node | 0.2; 0.4; 0 | 0.4; 0.9; 0 | 0.4; 0.8; 0 |
| a query node | 0.7; 1.1; 0 | 1.2; 1.4; 0 | **2.9; 3.5; over 12** |
| the leader's zone | 0.5; 1.5; 0 | **1.7**; 1.9; 5 | 1.3; 1.9; **over 12** |

Three of the twelve missed a limit. We do not know how much of that was the machine. Both cuts of a query node were slow again some ten seconds after they had ended, which is worth a look on a quiet one.

## The second run passes

It had an optimised build, faults of 7 s, and four cores that the whole cluster shared with other work, on a machine whose load was about 90. So a lost query node left its core to the others, which makes this easier than the defined run.
The undisturbed p99 was 1.25 s at 14 dashboards a second. All 2,839 answers that were replayed were right.

```
silt bench --orders 3000000 --rate 4000 --sources 16 --tables 20 --check-one-in 20 --run peak --query-nodes 3 --measure 420 --seed 2511333530 \
    -- --query-memory 1GiB --delta-memory 1GiB
```

| the worst write and dashboard, s | killed | paused | cut off |
|---|---|---|---|
| the log's leader | 0.2; 1.1 | 1.1; 2.9 | 1.1; 2.99 |
| a delta node | 0.1; 1.7 | 0.1; 2.4 | 0.1; 1.0 |
| a query node | 1.2; 2.6 | 1.2; 1.9 | 1.2; 1.4 |
| the leader's zone | 0.2; 1.2 | 1.1; 1.9 | 1.1; 2.7 |

The p99 was normal as soon as each fault had ended, and nothing was slow again after a cut. Nothing had been changed for that, so the first run's misses were probably the machine's.
**The margin is thin when the leader falls silent.** No query starts for the second of the election, and that second's dashboards then arrive together.
