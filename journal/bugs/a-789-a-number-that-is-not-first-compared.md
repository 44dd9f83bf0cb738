# A-789: A number whose first place is no comparison is read as another number in each place

**How it showed.** An independent test of the fix of [A-781](a-781-the-place-that-is-read-first.md), by a model, compared statements that repeat an untyped number with PostgreSQL's answers. Some differ as they did before [J-9](j-9-a-number-with-several-places.md), such as those with `exact - $1 >= 0` and then `ratio >= $1`, for `19.99`.

**Cause.** J-9's fix gives a number one type only if it is first compared, and only within one query. It does not reach a stored value, `RETURNING`, or [a number in a frame](a-901-a-number-in-a-frame.md).

**Fix.** [One function](../one-type-for-a-parameter.md) types each parameter, for the whole statement.

**Test.** Its case in `tests/bugs/protocol/later_places.py`, and those in `one_type.py`.
