"""A `FILL` that has taken effect does not say that nothing was written."""

from harness import case, outcome
from topic_answers import fill
from topic_holds import OLD, changed, mirror


@case
def a_fill_whose_values_do_not_fit_says_that_the_column_is_held():
    with mirror(*OLD) as it:
        it.take(changed(3, 3, a=3, x=30, y="why"))
        fill(it.db, "t.y", "'old'")
        fill(it.db, "t.x", "7")
        answers = outcome(it.db, "ALTER SOURCE s FILL t.x WITH COLUMN y"), outcome(it.db, "SELECT x FROM t")
        assert answers == ("55000", "55000"), f"the FILL and a query get {answers}"
        fill(it.db, "t.x", "8")
        assert outcome(it.db, "SELECT x FROM t ORDER BY id") == [(8,), (8,), (30,)], "another FILL does not mend the column"
