# X-1, W-4, K-1: A correctly quoted name or literal becomes other SQL

**Who found it.** The directed review of `d69194e`.

**How it showed.** A role with only `TEMPORARY` read any table through the alias of a `DELETE`. A correctly quoted value was an
injection in `COPY (…) TO`, in a view and in a default, and so was a column's name in a dump. `'a''''b'` lost a quote.

**Cause.** Silt printed syntax trees and parsed the text again. The parser's printer guesses that `\'` and `''` are already escaped.
The query of a `DELETE` or `UPDATE` that needs no `SELECT` also ran as `silt`, in the belief that it had none of the client's text.

**Fix.**

- Queries that Silt builds are trees. `syntax::query` takes only `&'static str`, and `COPY … TO` hands the engine a tree.
- Views and defaults go through `silt_sql::print`. It doubles the quotes, prints, parses the text again, and refuses it unless the
  tree is the same. `pg_get_viewdef` prints in the same way.
- No query runs as `silt` for another role. The write names the one table that it may read without `SELECT`.
- Clippy cannot forbid `Display` for a type. So `clippy.toml` forbids the calls by which text reaches a parser or becomes a view,
  and each use has to say where its text comes from.

The refusal to alter a table with a quote in a column's name under another role's view is no longer needed, and is gone.

**Tests.** `quoting::` in the cluster tests. In `txn/src/values/stored.rs`, a property test tries hostile names and literals in each
place, and another test stores every query of the `.slt` files.

**Cost.** SQL that does not survive printing is refused with `0A000`. `COPY … TO` no longer uses the plan cache. A view or default
that was stored wrongly keeps the meaning that it has had, because the original text is lost.
