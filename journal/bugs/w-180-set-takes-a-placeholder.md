# W-180: `SET` takes a placeholder for its value

**How it showed.** An independent tester of [W-172](w-172-a-search-path-in-dollar-quotes.md) ran `SET app.tenant = $1` with psycopg, and bound a value. It succeeded, and the setting was the text `$1`. PostgreSQL gives `42601`.

**Cause.** The reader of a setting's value takes `$1` for a word, and [a `Bind` may have too many values](l-192-rare-requests-of-drivers.md).

**Fix.** It refuses a word that begins with `$` and is no string.

**Test.** A case in `tests/bugs/protocol/portals.py`.

**Cost.** That statement gets `42601`, as in PostgreSQL.

**Attack.** An independent tester compared 258 forms with PostgreSQL and `ca3d9625`. No valid one has begun to fail. `SET search_path = $user`, with no quotes, now gets `42601` too, as in PostgreSQL. It found [W-183](w-183-a-placeholder-in-a-name.md).
