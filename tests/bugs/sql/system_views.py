"""A view over a system table keeps its meaning when an upgrade gives that table more columns."""

from pathlib import Path

from harness import case, outcome
from lesser import upgraded


@case
def a_view_of_a_system_table_keeps_its_answer_through_the_upgrade():
    """TO-4. `89f9c351` made the archive, and the view then had the one row of `mine`:

    CREATE TABLE mine (name TEXT, unsorted_files INT); INSERT INTO mine VALUES ('mine', 9);
    CREATE VIEW listed AS SELECT name FROM mine WHERE EXISTS (SELECT FROM silt.tables t WHERE t.name = mine.name AND unsorted_files = 9)
    """
    with upgraded(Path(__file__).with_name("old-system-views.tar.gz")) as db:
        assert outcome(db, "TABLE mine") == [("mine", 9)]
        got = outcome(db, "TABLE listed")
        assert got == [("mine",)], f"after the upgrade the view gives {got}"
