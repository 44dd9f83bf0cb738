# The cost of a build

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
