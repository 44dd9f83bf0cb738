# A loader that queries starve

## The problem

Two small query nodes ran under a store of 20 reads a second, and one lost its disk. After 72 s its replacement had made 79 reads, and the survivor over 4,000 since its own start.
The replacement served only at its timeout, and 367 of 821 queries failed.

A throttled store serves whoever asks most often. A query's read is sent again at least once a second, and there are hundreds. The [loader](heat-and-warming.md) halves its rate at every refusal, down to
one request in two seconds, and that one is refused as often as the others. Yet its reads are the larger ones, and the only ones that end the trouble.

## The options

| option | why, or why not |
|---|---|
| Pace the queries' reads too, when they are throttled | It is the fair design. But a store that fails a share of requests whatever their rate would slow every query to the floor. Not built. |
| Raise the loader's lowest rate | Two hundred loaders would then swamp the store with no query in sight. |
| Insist after six refusals in a row | Built first. It did nothing where the loader and the queries share a node: there it waits in the queue of the node's limit on requests, and is seldom refused. |
| **Insist once throttling has held the rate down for 5 s** | It asks at a fixed rate for 10 s, and passes that queue by. |

Loaders that insist throttle the others, which then insist too, and that could go on after the queries have calmed down. So the fixed rate is 200 a second divided by the pool's nodes. In a fleet of
200 it is hardly above the lowest rate, and in a fleet of two, the load soon ends.

## The permits for fetches

On real nodes the loader still read no block from the store for 75 s. That replacement also ran queries, and [memory for fetches](../docs/architecture/memory.md#data-in-flight) went strictly by priority.
While any query waited for it, the loader could not have reached the store at all. We infer that this was the cause. Warming now gets one turn in five, unless its fetch is large. In a test with a hundred
readers that never stop, it had none before.

## What it did

In virtual time, a hundred readers asked without end for two minutes, beside a loader of four lanes. The figures are the loader's share of the reads that were served.

| reads a second | the readers are on | before | after |
|---|---|---|---|
| 17 | another node | 0.1% | 28% |
| 17 | the loader's node | 5.8% | 32% |
| 53 | another node | 0.1% | 24% |
| 53 | the loader's node | 1.9% | 25% |

At exactly 20 a second the loader still got nothing from the model's store. Its reads take exactly 50 ms, so we think that one reader comes back just as each token does.

Forty loaders beside one light reader are as they were: they use 96% of 160 reads a second, and 3% of the reader's requests are refused.
