# L-153: A table whose rebuild is slow still names damage that has been mended

**How it showed.** It is what the fix of [L-142](l-142-damage-outlasts-its-repair.md) left. While a rebuild took over ten seconds, queries got `XX001` for an object that was back (P47).

**Cause.** A query that had waited that long got the error of the last try, however old.

**Fix.** It gets that error only if a try has ended while it waited. Otherwise it gets `40001`, whose message quotes the last error. So damage that takes long to reach is not hidden.

**Test.** The case of L-153.

**Cost.** Some queries of a table whose damage takes over ten seconds to reach get `40001`, and not `XX001`.
