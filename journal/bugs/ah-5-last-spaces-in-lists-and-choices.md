# AH-5: Last spaces beside a `CHAR(n)`, in a list or among choices

**It is partly fixed.**

**Who found it.** An independent attack on the fix of [TU-6](tu-6-last-spaces-beside-a-char.md), by a model.

**How it showed.** With `'a '`, three forms gave other rows than PostgreSQL.

| form | cause | fix |
|---|---|---|
| `code IN (current_setting('app.code'), 'z')`, which that fix broke | The setting became a text only after the list's constants had been given the subject's type. | It is read before that. |
| `name = $1 AND coalesce($1, code) = 'a'` | The parameter is a text, but was still a bare literal there. | It is cast in `coalesce`, `greatest` and `least` too. |
| `code >= $1 AND $1 IN (code, name)` | Probably, the parameter is taken for a `CHAR` in both places, so it gets no type, and keeps its spaces beside `name`. | **None yet.** |

**Cost.** None, unless a value ends in a space.

**Test.** The cases of AH-5. That of the third form is expected to fail.
