# W-20: With some drivers, a lone UPDATE fails because of other writers

**Who found it.** The directed review of `d69194e`.

**How it showed.** With pg8000, 75 of 120 concurrent `SET n = n + 1` failed with `40001`.

**Cause.** A statement was lone only if `Sync` was the very next message, and some drivers send `Flush` or `Close` first.

**Fix.** The session looks past those, since they cannot fail. After a `Flush` it looks only at what has already arrived, because the client may be waiting.

**Test.** The case of W-20.

**Cost.** None.
