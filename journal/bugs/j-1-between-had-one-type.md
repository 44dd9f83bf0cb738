# J-1: `BETWEEN $1 AND now()` picks other rows than two comparisons

**How it showed.** An independent test of drivers, by a model, saw a `DELETE` remove a row that PostgreSQL keeps.

**Cause.** All three operands were given one type.

**Fix.** `BETWEEN` becomes two comparisons before anything is typed, as in PostgreSQL. A subject that is volatile or over 2 kB long is not copied; its quoted ends and parameters are typed by it alone, but its typed ends still share one type.

**Test.** Its cases in `tests/bugs/protocol/drivers_cases.py`. `mixed_operands.py` compares random ranges as literals, as parameters, and as parameters that are described first.

**Cost.** None that is known.
