# A-440: A load gets `XX001` if a worker's endpoint leads to a copy

**How it showed.** The audit met it in a test by a model, once it no longer excused that code.

**Cause.** The worker put its shuffle in the copy. Every other node missed it, and so called it lost.

**Fix.** A load that cannot read its own objects back gets `40001`, since another try makes them again.

**Test.** Its cases in `tests/bugs/store/incomplete_copies.py`.

**Cost.** None.
