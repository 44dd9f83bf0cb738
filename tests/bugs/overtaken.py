"""DDL that was planned before a blind change, and commits after it (X), and calls that see more than their own row (W)."""

from harness import case, outcome
from rewrites import ADD_OK, BREAK_W, NUMBERS, owner_under_a_view
from writes import failed, on_both, sessions

#


def read_after(setup, held_back, blind_change, view):
    """The role holds a change back while it makes a blind one, and while `silt` then makes a view above both."""
    admin, client = owner_under_a_view("ok", setup)
    [(role,)] = client.execute("SELECT current_user")
    client.execute(f"BEGIN; {held_back}")
    admin.execute(f"SET ROLE {role}; {BREAK_W}; {blind_change}")
    admin.execute("RESET ROLE")
    admin.execute(f"CREATE VIEW top AS {view}; GRANT SELECT ON top TO {role}")
    return [outcome(client, "COMMIT"), outcome(client, "SELECT * FROM top")]


@case
def a_replacement_takes_away_no_column_that_a_view_has_gained_meanwhile():
    found = read_after(
        "CREATE VIEW middle AS SELECT * FROM w",
        "CREATE OR REPLACE VIEW middle AS SELECT 1.5 AS x",
        "CREATE OR REPLACE VIEW w AS SELECT 1.5 AS x, 'own' AS secret",
        "SELECT (SELECT secret FROM middle) AS shown FROM secrets",
    )
    assert found == ["40001", [("own",)]], f"it gave {found}"


@case
def a_natural_join_passes_on_no_column_that_its_other_side_has_lost_meanwhile():
    other_side = "CREATE VIEW other AS SELECT 1 AS a, true AS ok FROM w"
    found = read_after(
        f'{other_side}; CREATE VIEW middle AS SELECT * FROM t AS "as altered" NATURAL JOIN other',
        ADD_OK,
        "CREATE OR REPLACE VIEW other AS SELECT 1 AS a",
        "SELECT secret FROM secrets WHERE EXISTS (SELECT 1 FROM middle WHERE ok)",
    )
    assert found == ["40001", []], f"it gave {found}"


@case
def two_tables_under_one_view_can_gain_columns_at_once():
    """This guards the fixes against refusing too much."""

    def check(server):
        view = "CREATE VIEW v AS WITH pairs AS (SELECT t.n, u.m FROM t JOIN u ON t.id = u.id) SELECT * FROM pairs"
        first, second = sessions(server, f"{NUMBERS}; CREATE TABLE u (id INT, m INT); {view}; CREATE VIEW top AS TABLE v")
        first.execute("BEGIN; ALTER TABLE t ADD c INT")
        second.execute("ALTER TABLE u ADD d INT")
        assert (found := outcome(first, "COMMIT")) == "COMMIT", f"it gave {found}"

    on_both(check)


# W-135


@case
def a_value_or_a_default_has_no_aggregate_and_no_window():
    def check(server):
        [client] = sessions(server, NUMBERS, count=1)
        for call, state in [("count(*)", "42803"), ("length(json_agg(1)::text)", "42803"), ("row_number() OVER ()", "42P20")]:
            for statement in [
                f"INSERT INTO t VALUES (3, {call}), (4, {call})",
                f"UPDATE t SET n = 1 WHERE id = 1 RETURNING {call}",
                f"CREATE TABLE u (n INT DEFAULT {call})",
                f"ALTER TABLE t ADD c INT DEFAULT {call}",
                f"ALTER TABLE t ALTER n SET DEFAULT {call}",
            ]:
                assert (found := outcome(client, statement)) == state, f"{statement} gave {found}"
        count = "(SELECT count(*) FROM t)"
        found = outcome(client, f"INSERT INTO t VALUES (3, {count} + cardinality(ARRAY(SELECT max(id) FROM t))) RETURNING n")
        assert found == [(3,)], f"it gave {found}"

    on_both(check)


# W-136


@case
def execute_takes_one_list_of_arguments():
    def check(server):
        [client] = sessions(server, f"{NUMBERS}; PREPARE p (INT) AS INSERT INTO t VALUES ($1)", count=1)
        for rest in ["(3), (4)", "(5) LIMIT 0", "(6) UNION SELECT 7"]:
            assert (found := outcome(client, f"EXECUTE p {rest}")) == "42601", f"{rest} gave {found}"
        assert not failed(found := outcome(client, "EXECUTE p ((length(')') + (7))) -- )")), f"it gave {found}"

    on_both(check)
