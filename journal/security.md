# Roles, passwords and TLS

Until now anyone who reached a port had every right, and an independent audit listed that as an open finding.
[The guide](../docs/security.md) says what users get. This page says why it is built as it is.

## Where privileges are checked

The rules are in one module, `silt_core::access`, and three places below the protocol ask it.

| what | checked by | why there |
|---|---|---|
| Reads | the engine, after planning | The planner records each relation as it enters the plan, with the view that named it. A cached plan keeps that list, so all roles share plans and each query checks for itself. |
| Writes | the transaction's workspace, and the log at the commit | See below. |
| DDL | the log | DDL names things as the user did. Checked anywhere earlier, `DROP TABLE t` could be allowed for one table and applied to another that had taken its name. |

Walking the syntax tree before planning was rejected. It would have to repeat the planner's rules for `WITH` names and
schemas, and any difference would be a hole.

A blind write takes no snapshot of its own, so inside a transaction it cannot know of a `REVOKE` that was acknowledged a
moment ago. A snapshot for each statement would add a round trip to the log to the hottest path. Instead the commit carries
the role and the privileges that it used, and the log checks them at the commit's LSN. That is stricter than PostgreSQL, where a
transaction that has already written may still commit.

A `REPEATABLE READ` query is checked against both its snapshot and the present. The present alone is not enough: privileges
are kept by name, so a right to a new table `t` would open the dropped table `t` of the old snapshot.

Sources are kept for each role. Giving a source to its first writer was rejected, because any role could then take a name
before the feed that needs it.

## The SCRAM library

Only a verifier is stored, so the library had to work from the stored key and not from the salted password.

| library | outcome |
|---|---|
| `postgres-protocol` | Has only the client's side. It makes our verifiers. |
| `rsasl` 2.3 | Works from a verifier, but its parser indexes short attributes without checking, which an anonymous client could make panic. It also changes a feature of `serde_json`, under all of Arrow. |
| `gel-auth` 0.1 | Refuses the flag `y`, which libpq sends over TLS when channel binding is not offered. |
| `pgwire` 0.41 | Needs the salted password, which is as good as the password. |
| `pgwire` 0.45 | Works from a verifier, and has channel binding. Chosen, for its SCRAM module alone. |

The first four were judged by reading their source.

## TLS between nodes

Both ends of every channel are made in `grpc.rs`, and the certificates are set there once for the process. Passing them to
each caller would be tidier, but a new caller could then forget them. All certificates carry one fixed name, which nodes
check in place of addresses, so that an autoscaled node needs no certificate of its own.

## What was easy to get wrong

- Altering a table rewrites the text of the views over it, which may belong to a superuser. The SQL printer does not escape
  a quote that follows a backslash, so a column's name could have injected SQL into such a view. That alteration is refused.
- TLS keeps the last bytes of a reply until it is flushed, which a plain socket never needs.
- A role can be dropped while its client is in the middle of SCRAM, so a session looks at its role again before its first
  statement.

## What it costs

TLS on every connection costs about 6% more CPU on the query nodes and 20% more on the log nodes, and adds 3 ms to an acknowledgment.
These runs are of `f6a08ed` on an idle machine, with new seeds, and every one counted. Waits are in milliseconds.

| in order | dashboard p50 / p99 | acknowledgment p50 / p99 | query CPU for a dashboard, ms | cores: query, delta, log | GiB |
|---|---|---|---|---|---|
| plain | 88 / 240 | 20 / 43 | 1,012 | 5.2, 3.0, 1.8 | 29.0 |
| secure, with 91 s of CPU lost to the host | 102 / 377 | 24 / 74 | 1,082 | 5.9, 3.5, 2.3 | 28.5 |
| plain | 87 / 194 | 19 / 41 | 1,036 | 4.8, 2.9, 1.8 | 28.2 |
| secure | 90 / 186 | 22 / 48 | 1,070 | 5.3, 3.2, 2.2 | 28.6 |
| plain | 87 / 220 | 18 / 47 | 1,025 | 4.9, 2.9, 1.8 | 28.2 |
| secure | 91 / 224 | 22 / 49 | 1,102 | 5.2, 3.1, 2.2 | 27.8 |

They alternated these commands, with
`--warm-up 20 --measure 50`:

```
silt bench --size quick
PGPASSWORD=… PGSSLROOTCERT=certs/ca.crt silt bench --size quick -- --certs certs/node --admin-password-file password.txt
```

Both run as `silt`, whose writes skip the checks of privileges. To include those, use `--connect` and `PGUSER`.

## Switches that are off

`postgres.max_statement_timeout` is off, as `statement_timeout` is in PostgreSQL. No one value suits both a dashboard and a load of a billion rows, and a limit for each role does the same more exactly.
`--certs` is off because certificates must be made first. A node without them keeps to loopback, so the default exposes nothing to a network. No other default was tried for either.
