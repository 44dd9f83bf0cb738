# A-290: A parameter before `BETWEEN` has another type at each end

**How it showed.** An independent test of the fixes of answers and loads, by a model, saw `$1 BETWEEN lo AND $2` compare texts. No release had it.

**Cause.** The fix of [J-1](j-1-between-had-one-type.md) copied the subject, and each copy of an untyped parameter was typed by itself.

**Fix.** A subject that is a literal or such a parameter is not copied.

**Test.** Its case in `tests/bugs/files/answers_and_files.py`.

**Cost.** Its two ends shared one type, until the fix of [A-434](a-434-a-literal-before-between.md).
