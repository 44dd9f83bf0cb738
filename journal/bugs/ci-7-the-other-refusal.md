# CI-7: The test of a revoked role gets the other refusal

**Who found it.** An independent test of why CI failed, by a model, at `89f9c351`.

**How it showed.** A statement got `28000`, which ends its session, where the test expects `42501`. Nothing had run under the revoked role.

**Cause.** The test was wrong. A session looks at its role before each statement, and not only between messages. The node heard of the `REVOKE` just after `ROLLBACK TO` had brought the role back.

**Fix.** The test waits until the node has heard, which another session's end shows, and expects `42501` as before. A new one has the news arrive between two statements, and expects `28000` with nothing done.
Any edit of the catalog, such as new heat, also made the session look again, so it now does only if the roles have changed.
A third holds the news back until the statement has begun, so that only its own snapshot can refuse it.

**Cost.** None.

**Test.** The tests of `revoked_logins`.
