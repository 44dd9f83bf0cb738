# A-20: An ordinary role's snapshot does not outlast a swap of its table

**How it showed.** An independent audit replaced a table under a `REPEATABLE READ` transaction, and revoked nothing. Every role but a superuser got `40001`.

**Cause.** The fix of [X-13](x-13-rights-go-astray.md). The privileges on a table are dropped with it, so nothing could show that they had not been revoked first.

**Fix.** The catalog keeps the LSN of the last edit that took a right from anyone. If that is the same as in the snapshot, the snapshot's rights stand.

**Tests.** `audit.a_snapshot_of_an_ordinary_role_outlasts_a_swap_of_its_table`. X-13's test still revokes before it drops.

**Cost.** A field in the catalog (data version 12). After both a drop and any revocation, even an unrelated one, a role that cannot read all data still gets `40001`.
