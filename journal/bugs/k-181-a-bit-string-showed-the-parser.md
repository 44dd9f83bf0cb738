# K-181: The refusal of `B'1010'` showed the parser's insides

**How it showed.** One of DuckDB's tests got `42000`, with `SingleQuotedByteStringLiteral` in the message.

**Cause.** Only the bit strings that are written in hexadecimal were refused by name.

**Fix.** Both forms get `0A000`, with the same message and hint.

**Test.** The case of K-181.

**Cost.** None.

**Attack.** An independent tester tried `B'…'` in casts and in `INSERT`, and words that end in `b` before a quote. Nothing that `ca3d962` answered is refused.
