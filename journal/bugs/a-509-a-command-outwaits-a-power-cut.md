# A-509: A command waits for hours if its node loses power

**How it showed.** An independent test of transactions and DDL, by a model, cut the power during `silt backup`, which was still waiting ten minutes later.

**Cause.** The driver's first probe of an idle connection comes after two hours.

**Fix.** Every command probes each 15 s, unless its URL says otherwise.

**Test.** Its cases in `tests/bugs/operations/silent_servers.py`.

**Cost.** A cut that outlasts the system's number of probes, which on Linux is two and a half minutes, now ends a command.
