"""Views that hide rows from their readers."""

import itertools
import subprocess

from dumps import PG
from harness import outcome
from known import agree, both, servers, sql_case

NOTES = (
    "CREATE TABLE notes (id INT PRIMARY KEY, team TEXT, note TEXT, n INT)",
    "INSERT INTO notes VALUES (1, 'red', '1', 1), (2, 'blue', 'confidential', 0)",
    "CREATE TABLE members (who TEXT, team TEXT); INSERT INTO members VALUES ('viewer', 'red')",
    "CREATE USER viewer; GRANT SELECT ON members TO viewer; GRANT CREATE ON SCHEMA public TO viewer",
)
OURS = "SELECT * FROM notes WHERE team IN (SELECT team FROM members WHERE who = current_user)"
OTHER_WAYS_TO_HIDE = (
    "SELECT * FROM notes WHERE team = 'red'",
    "SELECT * FROM notes WHERE upper(team) LIKE 'R%' AND 10 / id > 0",
    "SELECT notes.* FROM notes JOIN members USING (team)",
    "SELECT * FROM notes o WHERE EXISTS (SELECT FROM members m WHERE m.team = o.team)",
    "SELECT id, team, note, n FROM notes GROUP BY 1, 2, 3, 4 HAVING min(team) = 'red'",
    f"{OURS} UNION ALL {OURS} AND id > 5",
)
PROBE = "SELECT * FROM ours WHERE note::int = 1"
PROBES = (
    PROBE,
    "SELECT id FROM ours WHERE id = 2 AND note::int = 1",
    "SELECT id FROM ours WHERE 1 / n = 1",
    "SELECT id FROM ours WHERE id = 1 OR note::int = 1",
    "SELECT sum(note::int), count(*) FILTER (WHERE 1 / n > 0) FROM ours",
    "SELECT note::int FROM ours GROUP BY 1 HAVING note::int = 1",
    "SELECT id FROM ours ORDER BY note::int LIMIT 1",
    "SELECT id FROM (SELECT * FROM ours OFFSET 0) o WHERE note::int = 1",
    "SELECT id FROM (SELECT * FROM ours LIMIT NULL) o WHERE note::int = 1",
    "SELECT id FROM (SELECT * FROM ours LIMIT 5) o WHERE note::int = 1",
    "SELECT o.id FROM ours o JOIN generate_series(1, 3) g ON o.note::int = g",
    "SELECT o.id FROM ours o JOIN ours p USING (note) WHERE p.note::int = 1",
    "SELECT g::int FROM generate_series(1, 2) g WHERE g IN (SELECT note::int FROM ours)",
    "SELECT g::int FROM generate_series(1, 2) g WHERE EXISTS (SELECT FROM ours WHERE note::int = g)",
    "SELECT (SELECT count(*) FROM ours WHERE note::int >= g) FROM generate_series(1, 2) g ORDER BY g",
    "SELECT (SELECT max(id) FROM ours WHERE note::int = 1)",
    "WITH w AS (SELECT * FROM ours) SELECT a.id FROM w a, w b WHERE a.note::int = b.note::int",
    "CREATE OR REPLACE VIEW mine AS SELECT id FROM ours WHERE note::int = 1",
    "SELECT * FROM mine",
    "CREATE TABLE IF NOT EXISTS loot (id INT)",
    "INSERT INTO loot SELECT id FROM ours WHERE note::int = 1 RETURNING id",
)


def viewers():
    return [server.connect(user="viewer", prepare_threshold=None) for server in servers()]


@sql_case
def a_barrier_keeps_hidden_rows_from_a_readers_expressions():
    owners = both(*NOTES, f"CREATE VIEW ours WITH (security_barrier = true) AS {OURS}", "GRANT SELECT ON ours TO viewer")
    silt, postgres = viewers()
    assert outcome(silt, PROBE) == [(1, "red", "1", 1)]
    # Each view shows the same row. PostgreSQL 15 itself leaks through the last, so it is asked only about the first.
    agree(silt, postgres, *PROBES)
    right = [outcome(postgres, probe) for probe in PROBES]
    for stored in ("in the delta", "in files"):
        for query, distribute in itertools.product((OURS, *OTHER_WAYS_TO_HIDE), ("auto", "always")):
            owners[0].execute(f"CREATE OR REPLACE VIEW ours WITH (security_barrier) AS {query}")
            silt.execute(f"SET silt.distribute = {distribute}")
            wrong = [f"{probe} gave {got}" for probe, answer in zip(PROBES, right) if (got := outcome(silt, probe)) != answer]
            assert not wrong, f"{stored}, with {distribute}, through {query}: {wrong}"
        owners[0].execute("CHECKPOINT")


@sql_case
def a_plain_comparison_reaches_the_scan_under_a_barrier():
    silt, _ = both(*NOTES, f"CREATE VIEW ours WITH (security_barrier) AS {OURS}", f"CREATE VIEW plain AS {OURS}")
    ours, plain = (outcome(silt, f"EXPLAIN SELECT note FROM {view} WHERE id = 1") for view in ("ours", "plain"))
    assert isinstance(ours, list) and ours == plain, f"{ours}, and without a barrier {plain}"


@sql_case
def a_barrier_lasts_until_it_is_reset():
    owners = both(*NOTES, f"CREATE VIEW ours AS {OURS}", "GRANT SELECT ON ours TO viewer")
    silt, _ = viewers()
    options = "SELECT reloptions::text FROM pg_class WHERE relname = 'ours'"
    assert outcome(silt, PROBE) == "22P02", "a plain view does not show the leak"
    assert outcome(silt, "ALTER VIEW ours SET (security_barrier = true)") == "42501"
    for statement in (
        "ALTER VIEW ours SET (security_barrier = true)",
        "ALTER TABLE notes ADD extra INT",
        "ALTER TABLE notes RENAME TO old_notes",
    ):
        agree(*owners, statement, options)
        assert outcome(silt, PROBE) == [(1, "red", "1", 1)], f"it leaks after {statement}"
    url = f"postgresql://silt@{owners[0].info.host}:{owners[0].info.port}/silt"
    assert "security_barrier='true'" in subprocess.run([PG + "pg_dump", url], capture_output=True, text=True, check=True).stdout
    agree(*owners, "ALTER VIEW ours SET (security_barrier = perhaps)", "ALTER VIEW ours RESET (security_barrier)", options)
    assert outcome(silt, PROBE) == "22P02"
    assert outcome(owners[0], "CREATE VIEW other WITH (check_option = local) AS SELECT 1") == "0A000"
