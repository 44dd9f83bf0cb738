# One fence, and nodes that the simulation can run

**The problem.** The code that decides whether a store is this cluster's had grown by one patch for each bug, to 1,172 lines in three
crates, with no unit test. The simulation wired its own nodes, with a witness that never read the line and no store check. So the only
tests were some sixty cases with real processes, of about a minute each. Loads and exports had each forgotten to confirm their objects once.

## The wiring

`roles.rs` now starts each role for the binary and the simulation alike, and gives back routes and futures. Sockets, the memory
governor and signals are in `serving.rs`. We considered a trait for the environment, but the two callers share no shape: one is
stopped by a signal and serves gRPC, and the other is killed. Every `select!` in the shared part had to become biased for seeds to replay.

Two things are still not the binary's. Scripted stories have no scheduler, so nobody holds the lease, and their nodes write without a
permit. A simulated query node has no distribution and no PostgreSQL protocol.

We expected the real checks to fail some seeds, and none of the 72 that we ran did. They did expose a slow
[first listing after a restart](delete-markers.md#what-we-got-wrong). New tests move each of the 30 proper subsets of five nodes to a
fresh copy, running and by a restart. Cases with real processes had covered only some of those 60.

## The rules

The review suggested that the probe's vote and the witnesses' veto are one rule built twice. They share their question and their
answers, and now share the code that gathers them. But we kept both rules:

- With a veto at admission, one node that was started on a copy would keep a whole restarted cluster from writing.
- With a vote on new objects, a majority on a copy would drop rows that the original never gets (L-130).

`judge` takes what was seen, and returns grounds to go on, a doubt or a mismatch. The waiting follows from the verdict on the answers
so far, so it has no conditions of its own. The tests give each witness ten states, and try all 120,000 hearings of a log node, a
delta node and a query node, under each value of the other inputs. That takes about a second. They found no fault in the old rules. Of 18
mutations of the rules they caught 17, and we added a check for the last.

The crate has about 1,700 lines without its tests, so nothing was saved. The messages moved to one file, and the listing is new.

## What changed in meaning

- Any error of the kind `Invalid` used to stop a node. Now only a named `Mismatch` does. Two errors from below rightly relied on
  the old rule, a store without conditional puts and a mark of a later data version, so "unsupported" is converted in one place.
- Two loops each believed a short listing only after three or four tries. They are one, with four, which joins what the tries showed.

## `Confirmed<T>`

The log is below the fence, so its `propose` cannot ask for the fence's type. We could have hidden the publishing commands behind
constructors that a lint forbids, but the tests of `log` and `delta` rightly propose them. So the fence has the publishing steps,
which take a `Confirmed`, and a test of the repository fails if another crate names those commands.

A pin's manifest was never confirmed, and still is not: saving it takes the checkpoint's `Confirmed`. To confirm each would add several round
trips for every open transaction, and its loss costs no rows. An export publishes nothing to the log, so its call is still
a matter of discipline.

A restore will need each mark to name the last finished checkpoint. That is one more field of `MarkInBucket`, and one more kind of sighting.
