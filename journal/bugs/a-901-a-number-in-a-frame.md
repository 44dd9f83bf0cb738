# A-901: A parameter that is a frame's offset and is also compared gets `42000`

**How it showed.** An independent test of the fix of [A-781](a-781-the-place-that-is-read-first.md), by a model, used one untyped `0.1` in `RANGE $1 PRECEDING` and in two comparisons. That fix caused this.

**Cause.** The order of reading leaves frames out, so the parameter was made a float, which a frame does not take.

**Fix.** If a number is a frame's offset, each of its places keeps its own type, as before J-9.

**Test.** Its case in `tests/bugs/protocol/later_places.py`.

**Cost.** J-9's fix does not reach such a number. A parameter that is declared a float is still refused as an offset.
