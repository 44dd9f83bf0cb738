# W-172: A search path kept its dollar quotes

**How it showed.** An independent tester of [W-148](w-148-settings-take-another-value.md) ran `SET search_path = $$a$$`, which named the schema `"$$a$$"`.

**Cause.** That setting has its own reader, which the fix had missed.

**Fix.** It reads strings as the others do.

**Test.** A case in `tests/bugs/protocol/portals.py`.

**Cost.** None.

**Attack.** An independent tester compared 26 spellings with PostgreSQL, in `SET search_path` and `SET SCHEMA`. `U&'a'`, `E'\x61'` and a string that goes on in the next line are refused, as before. It found [W-180](w-180-set-takes-a-placeholder.md).
