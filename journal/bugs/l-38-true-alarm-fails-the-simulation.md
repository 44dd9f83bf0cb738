# L-38: The simulation takes a true alarm for a fault

**How it showed.** An independent review ran new seeds. Seed 71058, with loads or with SQL, made a delta node's disk refuse writes for over ten seconds. The node rightly logged that
its disk had failed, and the simulation failed, as it does for any logged error that it does not know.

**Fix.** That one error is excused, and only from a node whose disk the seed is making fail. A false alarm still fails the seed.

**Test.** `SILT_SEEDS=71058..71059 cargo test --workspace bulk_loads_appear` fails without the change.
