# U-3: Six kinds of keys are changed to fit

**How it showed.** An independent test of loads, by a model, loaded two keys as one, in six ways.

**Cause.** The check guessed from a text's bytes what its type would drop.

**Fix.** The parser of times itself says which part it drops. Wide decimals and durations are checked before they are converted. Leap seconds, and the spaces that a `VARCHAR(n)` cuts, were found by reading and are refused too.

**Test.** Its cases in `tests/bugs/files/loads_cases.py`. `exact.rs` has a table of further values.

**Cost.** A key or version that is a time is parsed once more. That was not timed.
