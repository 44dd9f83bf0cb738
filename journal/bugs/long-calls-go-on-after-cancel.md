# One call of a function goes on after its cancel (part of X-6)

**Who found it.** The directed review of `d69194e`.

**How it showed.** A few statements such as `translate` or `regexp_count` of some megabytes timed out, but kept their threads for hours, until a node answered nothing.

**Cause.** A task can be aborted only when it yields, and these calls are quadratic.

**Fix.** Each task runs in a scope that is cancelled when its query is dropped, or when its lease is over. Kernels ask every 128 rows. So do the loops over matches of
a regular expression, over arrays in `@>` and `&&`, over the levels of JSON, and of `levenshtein`, which is now our own. `translate` and the trims are linear.

**Test.** `hangs::one_long_call_of_a_function_stops_on_every_node_when_it_is_cancelled`.

**Cost.** A trim with a list of characters, and `levenshtein`, no longer use DataFusion's kernels. That has not been timed.

**What it left,** which has since been [fixed](x-6-searches-and-planning.md). One `LIKE`, and one search for a regular expression, are single calls into libraries, and take as long as the text times the pattern. Logical planning
now [stops](x-7-planning-without-bound.md), but physical planning does not, and takes exponential time over some nested casts. A call that nobody has cancelled still keeps its thread until it ends.
