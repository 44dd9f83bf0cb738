# Q-38, and part of K-47: Some rare forms had other answers than in PostgreSQL, or none

| what showed | cause | fix |
|---|---|---|
| An aggregate in a window that no call uses did not make the query one of aggregates. | The window was dropped. | The query gets a `HAVING` that always holds. |
| `'-1'::oid` was -1, and a text beyond 32 bits was accepted. | It was read as a `BIGINT`. | It is checked, and wraps as in PostgreSQL. |
| `has_type_privilege` and `pg_type_is_visible` of a null were true. | They were constants. | Every such function gives null for a null. |
| `string_agg('foo', NULL::bytea)` was a text. | Only the value's type was looked at. | A quoted literal takes the separator's type. |
| `to_json` of an OID was a number. | An OID is held as a `BIGINT`. | It is a string. |
| `COPY (TABLE t)` and `CREATE VIEW … AS TABLE t` were refused. | Two statements each respelled `TABLE` for themselves. | It is respelled among the tokens, wherever a query may begin. |
| `65::"char"` was refused, so an old default with it failed every insert. | An earlier fix had made the cast a call of `left`. | It has a function of its own, which also writes a byte beyond ASCII in octal. |

The padded literal in `VALUES` was part of [D-37](d-37-char-has-one-set-of-rules.md).

**Test.** `rare_forms.slt`, and the cases of these ids.

**Cost.** None.
