# The cost of a build

This page has two parts: the first release build, and [the loop from an edit to a test](#from-an-edit-to-a-test).

A first release build took 97 CPU-minutes, which is a long wait on a laptop for someone who only wants to see the demo. The aim was
half of that. **It is missed:** the build now takes 69 to 86 CPU-minutes, depending on the machine. On the slower one, that is over a third less than it had grown to.

## What the compiler was doing

Both causes came from the SQL syntax tree, which has a great many types.

The first was sqlparser's walk over the tree. It is generic over its visitor, so it was compiled once for each of Silt's 29 visitors.
They now share one walk, `silt_sql::walk`. That took the development build of the query crate from over four minutes to 97 s, on a busy machine.

The second is that DataFusion's `Expr` can hold a syntax tree. The tree's derived `Clone`, `Eq` and `Hash`, and the code that drops it, are
copied into every unit of code generation that uses them, and by default a crate has 16 units. One binary had 45 MB of code for the syntax tree.

## The options

Each row is one `cargo build --release` from nothing, on an idle machine with 32 cores. CPU is user and system time together.

| | CPU-minutes | wall time, s | binary, MB |
|---|---|---|---|
| the default of 16 units | 121 | 608 | 268 |
| one unit for dependencies, and the DataFusion crates that Silt does not use left unoptimised | 83 | 527 | 224 |

The program was no slower. In three alternating short runs with 10 million orders, the query nodes used 2.10 to 2.17 cores, against 2.21 to 2.33 before.

Silt's own crates then went to four units. The next two builds ran on another idle machine with 32 cores, a slower one, so compare them only with each other.

| | CPU-minutes | wall time, s | binary, MB |
|---|---|---|---|
| `5960b74`, before all of these changes | 136 | 835 | 294 |
| `22fed74`, with all of them, and with a lot of new code | 86 | 729 | 210 |

The wall time fell by only 13%, since fewer units keep fewer cores busy. In [the benchmark](earlier-benchmarks.md#short-runs-on-a-slower-machine), the second
commit used about 9% more CPU for a dashboard. Much else changed between the two, and no run has isolated the effect of the four units.

On a faster machine, the slightly later `93438b2` took 69 CPU-minutes and 548 s, and its binary was 212 MB.

## What to try next

The next thing to try is to optimise DataFusion's planning crates less. It has not been measured, and it must be judged by the time
that planning takes as well as by the build.

## From an edit to a test

At `0ea95f3a`, `query` had 41,310 lines, and a warm `make test` took 22 minutes on 32 cores. The aim was to halve both that and the wait
after an edit. **The second is missed:** it fell by 22%.

Both commits below ran on one idle machine with 32 cores, in the project's development profile. The edit adds a statement to `analyse` in the
planner, and the test is `SLT=views cargo test --workspace --test cluster sql::by_the_simple_protocol`. The edits alternated between the commits.
The cold build is one `cargo test --workspace --no-run` each; the second shared the machine with `.ci/install-tools`, and has some new features.

| | `0ea95f3a` | `c35f7da7` |
|---|---|---|
| An edit and its test, s | 33.2, 31.6, 32.6 | 26.9, 25.5, 22.4 |
| Its CPU, s | 65, 63, 64 | 65, 62, 56 |
| A cold build, s | 626 | 560 |
| Its CPU-minutes | 188 | 195 |

The guess was that checking `query`, which took 60 s from nothing, was most of the wait. It was not: after a small edit the compiler reuses
most of that work, so the whole loop was only 33 s to begin with. The changes below make less code to compile, which helps after a large edit or a
change of branch. They leave the chain of crates above `query`, each of which must be loaded and checked in turn, and the linking of two programs. The
splits even made that chain longer. How the 25 s divide among those steps was not measured.

A test in `query` itself needs none of that chain, now that `cargo test -p silt-query` works. That loop was not timed.

### Less code to compile

Sizes are those of the machine code in each crate's unoptimised library, by `nm -S`. Times are single runs on a busy machine, so they are rough.

| change | what it gained by itself |
|---|---|
| `exec` is split out of `query` | `query` fell to 28,892 lines. No time was taken for this step alone. The sessions had named the planner's rules, and are now handed them. |
| No `#[async_trait]` on DataFusion's traits | Checking the whole of the old `query` from nothing fell from 64 and 56 s to 26 and 26 s, in a trial before the split. |
| Boxed futures at the entries of crates | `postgres` fell from 4.2 MB to 1.4. It had held the code of the statements, and `txn` that of the engine. Much of this code only moved to its own crate, where an edit elsewhere no longer compiles it again. |
| [One copy of each walk over a plan](../crates/sql/src/plan_walk.rs) | `query` fell from 27.0 MB to 17.9, and its unoptimised build from 32 s to 24. |

The walks were a surprise. They were found only by adding up symbols: over 250 calls each had a copy of DataFusion's `TreeNode` code, which came to
over half of the library. The figures above, and `c35f7da7`, have about two thirds of the files converted. The rest followed in
`831e87ae`, and has not been measured. Nor has the cost of the indirect call at each node of a plan.

### `cargo test -p`

Cargo's own `resolver.feature-unification` is still unstable in Rust 1.95. The usual remedy is an empty crate that names every library, and on which
all others depend. As an ordinary dependency it would make `core` wait for DataFusion in a cold build. So it is a dev-dependency, which mends
`cargo test -p` but not `cargo build -p`. `cargo test -p silt-core` then compiled no library, and took 10 s.

### Sharing libraries between working trees

A new tree gets hard links to another's built libraries. A first version also filled the gaps of a tree from any other. That failed with
"can't find crate for `metrics`": two builds of `rustversion` had one file name and different contents, and each library accepts only the one
that it was built with. So [`seed.py`](../tools/suites/seed.py) takes everything from one tree, and only into an empty one.

### Suites side by side

cargo-nextest did not install, and its process for each test would have removed the cap of six clusters, which is a static. So
[a small runner](../tools/suites/run.py) starts each test program whole, and the Python suites too. Three things protect the tests that run in real
time: the simulation is confined to ten cores, the bug cases start no more than half their jobs while the cores are busy, and those that measure a rate run last and alone.

One trial on the idle machine, at `c35f7da7`, was stopped after 602 s. Only the end of the cluster tests and the two lone cases were left.

| suite | s |
|---|---|
| The cluster tests | over 590 |
| Clippy, from nothing, on six cores | 578 |
| 953 bug cases | 502 |
| The simulation | 253 |
| dbt | 117 |
| Each of the others, but for the doctests, which waited for Clippy's lock | under 75 |

The cores were all busy for the first three minutes, yet no bug case was skipped or needed a second try. The cluster tests are now the longest path, and
most cores are idle at their end, so the cap was raised to ten. They then took 369 s, and the bug cases became the longest path, at 464 s and 107 s more for the two lone ones.
The whole of `make test`, already built and on the idle machine, took **9 min 32 s** at `6ba8e09c`, in one run. It took 22 minutes at `0ea95f3a`, on another day and with fewer tests.

The SQL cases of fixed bugs share servers, twelve to a pair. For 36 of them, three at a time, with an unoptimised binary on a very busy machine, alternating
runs took 39, 41 and 46 s with servers of their own, and 17, 18 and 16 s sharing.

## Splitting `query` again

At `89f9c351`, `query` had 29,983 lines of an allowed 30,000, so new code went wherever it fitted. The parser and the passes over syntax named the rest of the crate in only three files, for two questions about
roles and one about a function's argument. They became `syntax`, with those three functions and three files of `sql` that served only them. It stands above `exec`, because two of its files read a query's settings.
Raising the limit was not considered, and no time was taken before or after.

One trap: Clippy's ban on parsing printed SQL names functions by their paths, and is silent about a path that no longer exists. Only the `expect` marks at its exceptions showed that the move had switched it off.

## Recording the formats

The tracer of formats chose each enum's variant at random, and repeated that until it had seen them all. With an unoptimised build, the log's records had not been made after eight minutes. It now remembers which
variants enclose an enum with unseen ones, and chooses among those. The same test takes three seconds, on a busy machine, and the records are the same.
