# A-2, X-17, X-5: A login and its `SET ROLE` are checked against an old catalog

**Who found it.** The directed review of `d69194e`.

**How it showed.** A node that had missed the first password, or had the blank catalog of a wiped log node, let a local client run one
statement as `silt`. A member whose role had been revoked could still commit as that role, get it back through `COMMIT` or
`ROLLBACK TO`, and read on a node that had not yet heard.

**Cause.** The engine and the log knew only the role that a statement ran as. The login was checked between messages, against the
node's last catalog, and only when that had changed.

**Fix.** `Access::check_login` is the one rule: the login exists, may become the role, and, if the log never confirmed it, still needs
no password. It is applied to every snapshot that the engine or a transaction takes, to a new snapshot under `REPEATABLE READ`, and
before `SET ROLE`, `CHECKPOINT`, `ALTER SYSTEM` and an export. The log applies it at the commit, for the new `Op::CheckLogin`.
A node that cannot get a snapshot therefore answers only what reads no data, such as `SELECT 1`.

A log node that is catching up still serves its catalog. Nothing is granted on the strength of that any more.

**Tests.** `revoked_logins::` in the cluster tests.

**Cost.** A new operation in the log (data version 12). Under `SET ROLE silt` or an unconfirmed login, each `REPEATABLE READ` query takes
a snapshot, as those of other roles already did. A commit that changes roles or privileges takes one too, so that its own node's sessions
end at their very next statement.
