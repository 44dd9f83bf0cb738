# AU-4: `silt backup` waits for ever for a query node that is paused while it takes the snapshot

**How it showed.** An independent test of the fixes, by a model, paused that node during the backup's `CREATE SNAPSHOT`. It had not ended after 400 seconds.

**Cause.** The fix of [OP-8](op-8-commands-hang-on-a-paused-node.md) bounded only logins and renewals. A paused node's kernel answers keepalives.

**Fix.** While a statement of `silt backup` or `silt check` waits, the command logs in to the same node every 15 seconds. It fails if one login has no answer in a minute.

**Cost.** Those logins.

**Test.** `slow_transfers.a_backup_ends_if_its_query_node_is_paused_while_it_takes_the_snapshot`.
