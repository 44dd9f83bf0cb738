"""What a review of the fixes of rare syntax and of parameters found beside them (S-85 and on)."""

from pathlib import Path

from harness import case, outcome
from known import agree, both, refuses, servers, sql_case
from lesser import upgraded
from peers import TABLE, answers_alike

DOCUMENTS = "CREATE TABLE d (id INT PRIMARY KEY, doc JSONB, at TIMESTAMP)", """INSERT INTO d VALUES (1, '{"a": 1}', '2024-05-06')"""
PADDED = "CREATE TABLE p (b BPCHAR, c CHAR(3), e CHAR(5))", "INSERT INTO p VALUES ('x ', 'x', 'y')"


def prepared(connection, query, *values):
    """What a driver sees that first asks for a description: the parameters' types, the first column's name, and its first value."""
    connection.pgconn.prepare(b"", query.encode())
    description = connection.pgconn.describe_prepared(b"")
    result = connection.pgconn.exec_prepared(b"", [value.encode() for value in values])
    types = [description.param_type(index) for index in range(description.nparams)]
    return (types, result.fname(0), result.get_value(0, 0)) if result.ntuples else result.error_message


def are_prepared_alike(*statements):
    silt, postgres = both(*DOCUMENTS)
    for statement in statements:
        got, right = prepared(silt, *statement), prepared(postgres, *statement)
        assert got == right, f"{statement[0]} gave {got}, and PostgreSQL {right}"


@sql_case
def a_new_number_is_not_said_to_have_been_committed():
    """S-85. A client that believed it would skip a transaction."""
    silt, _ = both(*TABLE)
    sending = "BEGIN; SET LOCAL silt.source = 's'; SET LOCAL silt.sequence = 1; INSERT INTO t VALUES (3, 5) RETURNING id"
    silt.execute(f"{sending}; COMMIT")
    for change, expected in ("SELECT 1", "0A000"), ("SET LOCAL silt.sequence = 2", "42P01"):
        silt.execute(f"{sending}; {change}")
        got = outcome(silt, "SELECT * FROM missing")
        silt.execute("ROLLBACK")
        assert got == expected, f"after {change}, a missing table gave {got}"


@sql_case
def a_parameter_beside_jsonb_is_jsonb():
    """S-86."""
    are_prepared_alike(
        ("SELECT doc || $1 FROM d", '{"b": 2}'),
        ("SELECT id FROM d WHERE doc = $1", '{"a": 1.0}'),
        ("SELECT coalesce($1, doc) FROM d WHERE doc ->> 'a' = $2", "[1]", "1"),
        ("SELECT id FROM d WHERE doc = $1::text::jsonb", '{"a": 1}'),
        ("UPDATE d SET doc = doc || $1 RETURNING doc", '{"b": 2}'),
    )


@sql_case
def a_parameter_changes_neither_the_name_nor_the_type_of_a_column():
    """S-86."""
    are_prepared_alike(("SELECT $1 UNION SELECT id FROM d", "1"), ("SELECT date_part($1, at) FROM d", "month"))


@sql_case
def a_subquery_may_name_the_row_of_an_outer_table():
    """S-87."""
    answers_alike(
        "SELECT key, value FROM t, jsonb_each_text(to_jsonb(t)) ORDER BY 1, 2",
        "SELECT f::text, (SELECT g::text || t::text) FROM t, jsonb_array_elements('[[1]]') g, jsonb_array_elements(g) f ORDER BY 2",
        "SELECT (SELECT t::text), * FROM t ORDER BY id",
        "SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE to_jsonb(u) = to_jsonb(t) AND u.x = 4)",
        "SELECT (SELECT t FROM (SELECT 7 AS t) s), (SELECT max(t::text) FROM t) FROM t",
    )


@sql_case
def a_quoted_side_of_a_set_operation_may_be_jsonb():
    """S-88."""
    sides = (f"""SELECT doc FROM d {operator} SELECT '{{"a":1}}'""" for operator in ("UNION", "EXCEPT", "INTERSECT"))
    agree(*both(*DOCUMENTS), *(f"SELECT doc::text FROM ({both_sides}) s" for both_sides in sides))


@sql_case
def a_field_beside_one_of_json_may_be_read():
    """S-88."""
    answers_alike("SELECT (r).f1, (r).f3 FROM (SELECT ROW(id, '[1]'::json, 'a'::text) AS r FROM t) s ORDER BY 1")


@sql_case
def a_row_before_in_has_as_many_fields_as_the_subquery():
    """S-88."""
    test = "(id, x) IN (SELECT id, x, 1 FROM t)"
    silt, _ = both(*TABLE)
    for query in f"SELECT id FROM t WHERE {test}", f"SELECT {test} FROM t":
        assert str(got := outcome(silt, query)).startswith("42"), f"{query} gave {got}"


@sql_case
def rare_forms_of_subqueries_and_ranges_are_answered():
    """S-89."""
    answers_alike(
        "SELECT x FROM t GROUP BY x HAVING EXISTS (SELECT 1 FROM t u WHERE u.id = max(t.id)) ORDER BY 1",
        "SELECT id FROM (SELECT *, -x AS x FROM t) s ORDER BY 1",
    )


@sql_case
def a_range_may_be_symmetric():
    """S-89."""
    answers_alike(
        "SELECT id FROM t WHERE x BETWEEN SYMMETRIC 3 AND 1 AND id > 0 ORDER BY 1",
        "SELECT x NOT BETWEEN SYMMETRIC 1 + 1 AND 9, NOT x BETWEEN SYMMETRIC NULL AND 1 FROM t ORDER BY id",
    )


@sql_case
def the_spaces_of_a_parameter_that_is_declared_as_text_count():
    """S-90. Those of a `VARCHAR`, and of a parameter that has no type, do not."""
    silt, postgres = both(*PADDED)
    for condition in "c = $1", "c <> $1", "c IN ($1)", "c IN ($1, 'z')", "c BETWEEN $1 AND 'z'":
        # The repeats may get a plan that is kept.
        for oid in [25, 1043, 0] * 3:
            query = f"SELECT count(*) FROM p WHERE {condition}".encode()
            got, right = (db.pgconn.exec_params(query, [b"x "], [oid]).get_value(0, 0) for db in (silt, postgres))
            assert got == right, f"{condition} with the type {oid} gave {got}, and PostgreSQL {right}"


@sql_case
def the_spaces_of_a_text_parameter_count_against_a_char():
    """S-90."""
    silt, postgres = both(*PADDED, "CREATE TABLE s (c CHAR(3), t TEXT); INSERT INTO s VALUES ('x', '')")
    for query in (
        "SELECT count(*) FROM p WHERE length($1) > 0 AND c = $1",
        "SELECT count(*) FROM p WHERE $1 = '' OR c = $1",
        "SELECT count(*) FROM p WHERE $1::text IS NULL OR c = $1",
        "SELECT count(*) FROM p WHERE coalesce($1, '') = '' OR c = $1",
        "SELECT count(*) FROM p WHERE coalesce($1, c::text) <> '' AND c = $1",
        "UPDATE s SET t = $1 WHERE c = $1 RETURNING t",
        "SELECT count(upper($1)) FROM p WHERE c = $1",
        "SELECT count(*) FROM p WHERE c = $1 AND length($1) = 1",
        "SELECT count(*) FROM p WHERE c = $1 AND c::text = $1",
        "SELECT count(*) FROM p WHERE c = $1 OR $1 IS NULL",
        "SELECT count(*) FROM p WHERE c = $1 AND b = $1",
        "SELECT count(*) FROM p WHERE $1::varchar IS NULL OR c = $1",
        "SELECT max(length($1)) FROM p JOIN p q ON q.c = $1",
    ):
        # The repeats may get a plan that is kept. How the parameter is described is S-100.
        for value in ["x", "x "] * 3:
            got, right = prepared(silt, query, value)[1:], prepared(postgres, query, value)[1:]
            assert got == right, f"{query} with {value!r} gave {got}, and PostgreSQL {right}"
    got, right = (prepared(db, "SELECT count(*) FROM p WHERE length($1) > 0 AND c = $1", "x ") for db in (silt, postgres))
    assert got == right, f"with its description it gave {got}, and PostgreSQL {right}"


@sql_case
def a_parameter_that_is_a_char_ignores_the_spaces_of_a_varchar():
    """S-90. Its own value has none."""
    silt, postgres = both("CREATE TABLE s (c CHAR(3), v VARCHAR(3)); INSERT INTO s VALUES ('x', 'x ')")
    query = "SELECT count(*) FROM s WHERE c = $1 AND v = $1"
    got, right = prepared(silt, query, "x")[1:], prepared(postgres, query, "x")[1:]
    assert got == right, f"it gave {got}, and PostgreSQL {right}"


def have_one_type(*statements):
    """Each has a parameter that ends in a space, and whose first place makes it a `CHAR`."""
    sides = both("CREATE TABLE s (c CHAR(3) PRIMARY KEY, v VARCHAR(3), t TEXT); INSERT INTO s VALUES ('x', 'x ', '')")
    for statement in statements:
        got, right = (db.pgconn.exec_params(statement.encode(), [b"x "]) for db in sides)
        assert got.ntuples == right.ntuples == 1, f"{statement} gave {got.error_message}, and PostgreSQL {right.error_message}"
        got, right = got.get_value(0, 0), right.get_value(0, 0)
        assert got == right, f"{statement} gave {got}, and PostgreSQL {right}"


@sql_case
def a_parameter_that_is_a_char_is_one_in_a_list():
    """S-90."""
    have_one_type("SELECT count(*) FROM s WHERE c = $1 AND v IN ($1, 'z')")


@sql_case
def a_parameter_that_is_a_char_is_one_in_the_values_of_a_write():
    """S-90."""
    have_one_type("INSERT INTO s (c) VALUES ($1) ON CONFLICT (c) DO UPDATE SET t = $1 RETURNING t")


@sql_case
def a_parameter_that_is_a_char_is_one_in_a_merge():
    """S-90."""
    sides = both("CREATE TABLE s (c CHAR(3) PRIMARY KEY, t TEXT); INSERT INTO s VALUES ('x', '')")
    for db in sides:
        merge = b"MERGE INTO s USING (SELECT 1) o ON c = $1 WHEN NOT MATCHED THEN DO NOTHING WHEN MATCHED THEN UPDATE SET t = $1"
        assert db.pgconn.exec_params(merge, [b"x "]).command_tuples == 1
        merge = b"MERGE INTO s USING (SELECT 1) o ON c <> $1 WHEN NOT MATCHED THEN INSERT VALUES ('y', $1)"
        assert db.pgconn.exec_params(merge, [b"x "]).command_tuples == 1
    agree(*sides, "SELECT c, t FROM s ORDER BY c")


@sql_case
def a_parameter_has_one_type_in_arrays_groups_and_conflicts():
    """S-90."""
    places = ("v = ANY (ARRAY[$1, 'z'])", "v IN ($1)", "(v, 1) = ($1, 1)", "CASE v WHEN $1 THEN true END", "$1 IN (SELECT v FROM s)")
    have_one_type(
        *(f"SELECT count(*) FROM s WHERE {place} AND c = $1" for place in places),
        *(f"SELECT count(*) FROM s WHERE c = $1 AND {place}" for place in places),
        "SELECT c = $1 AND length($1) = 1 FROM s GROUP BY 1",
        "SELECT v || $1 FROM s GROUP BY v || $1",
        "INSERT INTO s (c) VALUES ('x') ON CONFLICT (c) DO UPDATE SET t = 'met' WHERE s.c = $1 RETURNING t",
        "INSERT INTO s (c) VALUES ('x') ON CONFLICT (c) DO UPDATE SET t = $1 WHERE s.t <> $1 AND s.c = 'x' RETURNING t",
    )
    silt, postgres = (server.connect().pgconn for server in servers())
    merge = "MERGE INTO s USING (SELECT 1) o ON true WHEN MATCHED AND"
    for db in (silt, postgres):
        db.exec_params(f"{merge} c = $1 THEN UPDATE SET t = $1".encode(), [b"x "])
        assert db.exec_(b"SELECT t FROM s").get_value(0, 0) == b"x"
    for statement, state in (
        (b"SELECT c = $1 AND length($1) = 1 FROM s GROUP BY c = $1", b"42P08"),
        (b"INSERT INTO s (c, v) VALUES ('x', $1) ON CONFLICT (c) DO UPDATE SET t = $1 WHERE s.c = $1", b"42P08"),
        (f"{merge} v = 'x ' THEN UPDATE SET t = $1 WHEN MATCHED AND c = $1 THEN DELETE".encode(), b"42P08"),
    ):
        assert silt.exec_params(statement, [b"x "]).error_field(ord("C")) == state, statement
    # With no space in the parameter, it is that of the `VARCHAR` which is ignored.
    for statement in (
        *(f"SELECT count(*) FROM s WHERE c = $1 AND {place}" for place in places),
        "SELECT count(*) FROM s WHERE $1::char(3) = 'x' AND v = $1",
        "INSERT INTO s (c) VALUES ($1) ON CONFLICT (c) DO UPDATE SET t = 'met' WHERE s.v = $1 RETURNING t",
    ):
        got, right = (db.exec_params(statement.encode(), [b"x"]) for db in (silt, postgres))
        assert (got.ntuples, right.ntuples) == (1, 1) and got.get_value(0, 0) == right.get_value(0, 0), statement


@sql_case
def a_grouped_right_join_merges_several_pairs_of_strings_in_their_left_types():
    """S-90."""
    sides = both("CREATE TABLE a (k TEXT, l VARCHAR(3)); CREATE TABLE b (k VARCHAR(3), l TEXT); INSERT INTO b VALUES ('x', 'y')")
    types = "SELECT pg_typeof(k)::text, pg_typeof(l)::text FROM a RIGHT JOIN b USING (k, l) GROUP BY"
    refuses(sides[0], "0A000", f"{types} b.k, b.l")
    agree(*sides, f"{types} k, l")


@sql_case
def a_right_join_merges_a_text_and_a_varchar_in_the_left_type():
    """S-90."""
    agree(
        *both("CREATE TABLE a (k TEXT); CREATE TABLE b (k VARCHAR(3)); INSERT INTO a VALUES ('x'); INSERT INTO b VALUES ('x'), ('y ')"),
        "SELECT k, pg_typeof(k)::text FROM a RIGHT JOIN b USING (k) ORDER BY k",
        "SELECT k, pg_typeof(k)::text FROM b NATURAL RIGHT JOIN a GROUP BY k",
        "SELECT k, count(a.k) FROM a RIGHT JOIN b USING (k) GROUP BY b.k ORDER BY k",
    )


@sql_case
def a_grouped_right_join_merges_a_text_and_a_varchar_in_the_left_type():
    """S-90."""
    silt, postgres = both("CREATE TABLE a (k TEXT); CREATE TABLE b (k VARCHAR(3)); INSERT INTO b VALUES ('x')")
    agree(silt, postgres, "SELECT pg_typeof(k)::text FROM a RIGHT JOIN b USING (k) GROUP BY b.k")


@sql_case
def a_row_and_a_default_keep_their_trailing_spaces():
    """S-90."""
    agree(
        *both(*PADDED),
        "SELECT p::text FROM p",
        "SELECT r::text FROM (SELECT ROW(c) AS r FROM p UNION ALL SELECT ROW(e) FROM p) s ORDER BY 1",
        "ALTER TABLE p ALTER b SET DEFAULT 'x ', ALTER b TYPE text",
        "INSERT INTO p DEFAULT VALUES RETURNING b",
    )
    agree(*both(), "SELECT c FROM (SELECT 'x'::text AS c) s RIGHT JOIN p USING (c) GROUP BY p.c ORDER BY 1")


@case
def old_views_of_forms_that_are_now_refused_stay_usable():
    """S-91. Data version 11 made them. The page of the bug has their queries."""
    with upgraded(Path(__file__).with_name("old-names.tar.gz")) as db:
        found = [outcome(db, f"SELECT * FROM {view}") for view in ("first_id", "in_rows", "beside_json")]
        assert found == [[(1,)], [(True,)], [(1,)]], f"they gave {found}"


@sql_case
def a_subquery_may_repeat_the_name_of_a_result():
    """S-100."""
    answers_alike(
        "SELECT a FROM (SELECT *, t.x::int FROM t FULL JOIN t b USING (x) ORDER BY 1) s (a) ORDER BY 1",
        "SELECT * FROM (SELECT DISTINCT 1 AS x, t.*, 2 AS x FROM t ORDER BY t.x) s ORDER BY 2",
        "SELECT b FROM (SELECT x IN (SELECT x FROM t) AS k, x IN (SELECT x FROM t) AS k FROM t GROUP BY 1, 2) s (a, b)",
    )


@sql_case
def two_wildcards_may_list_a_subquery_that_repeats_a_name():
    """S-100. It is what F-132 has left."""
    answers_alike("SELECT *, s.* FROM (SELECT * FROM t JOIN t b USING (id)) s JOIN t USING (id) ORDER BY 1")


@sql_case
def a_wildcard_may_list_a_merged_column_beside_its_namesake():
    """F-142."""
    joined = "t a FULL JOIN t b USING (id) JOIN t c ON c.x = a.x"
    answers_alike(
        f"SELECT * FROM {joined} ORDER BY 1",
        f"SELECT DISTINCT * FROM {joined} ORDER BY c.id DESC, 1",
        f"SELECT n, id FROM (SELECT * FROM {joined}) s (n, x1, x2) ORDER BY 1, 2",
    )


@sql_case
def a_side_of_a_union_may_list_a_merged_column_beside_its_namesake():
    """F-145."""
    sides = (f"SELECT * FROM t a {kind} JOIN t b USING (id) JOIN t c ON c.x = a.x" for kind in ("LEFT", "FULL"))
    answers_alike(" UNION ALL ".join(sides) + " ORDER BY 1")


@sql_case
def a_key_that_is_written_twice_makes_the_same_groups():
    """F-146."""
    rows = "(VALUES ('1'::jsonb, INTERVAL '1 day', 1), ('1.0', INTERVAL '24 hours', 1)) v (j, i, n)"
    answers_alike(*(f"SELECT count(*) FROM {rows} GROUP BY {keys}" for keys in ("j, j", "i, i", "n, n, j", "i, j, i, j")))


@sql_case
def a_union_of_three_sides_is_answered():
    """S-100."""
    answers_alike(
        "WITH RECURSIVE w AS (SELECT 1 AS n UNION ALL SELECT 2::bigint UNION ALL SELECT n + 2 FROM w WHERE n < 4) SELECT n FROM w ORDER BY 1",
        "SELECT 1, -x AS x FROM t UNION ALL SELECT DISTINCT coalesce(x, 0), sum(x) OVER () AS x FROM t GROUP BY id, x"
        " UNION ALL SELECT DISTINCT sum(x) OVER (), x FROM t ORDER BY 1, 2",
    )


@sql_case
def a_union_in_parentheses_with_a_limit_may_be_inserted():
    """S-100."""
    agree(*both(*TABLE), "INSERT INTO t ((SELECT 3, 1) UNION (SELECT 3, 1)) LIMIT 1")


@sql_case
def the_right_side_of_a_right_join_may_hold_a_function():
    """S-100."""
    answers_alike("SELECT count(*) FROM t u RIGHT JOIN (t CROSS JOIN generate_series(1, 2) g) j ON u.id = j.id")


@sql_case
def the_row_of_a_table_may_be_read_from_another_query():
    """S-100."""
    answers_alike(
        "SELECT (r).x FROM (SELECT t AS r FROM t) s ORDER BY 1",
        "SELECT (SELECT z::text WHERE EXISTS (SELECT 1 FROM t z)) FROM t z ORDER BY 1",
    )


@sql_case
def a_parameter_is_described_with_the_type_of_its_peer():
    """S-100."""
    are_prepared_alike(
        ("SELECT doc FROM d UNION SELECT $1", '{"a": 1}'),
        ("SELECT id FROM d WHERE doc = ANY($1)", r'{"{\"a\": 1}"}'),
        ("SELECT id FROM d WHERE id::char(3) = $1", "1"),
    )


@case
def an_old_view_may_read_the_json_field_of_a_row():
    """S-101."""
    with upgraded(Path(__file__).with_name("old-refused.tar.gz")) as db:
        found = outcome(db, "SELECT DISTINCT n FROM json_field")
        assert found == [("[]",)], f"it gave {found}"


@case
def old_views_that_gave_doubtful_answers_can_be_read():
    """S-101. Data version 11 made them. The page of the bug has their queries."""
    with upgraded(Path(__file__).with_name("old-refused.tar.gz")) as db:
        found = {view: outcome(db, f"SELECT * FROM {view}") for view in ("absent_function", "ambiguous")}
        assert "42P01" not in found.values()
        assert all(isinstance(rows, list) for rows in found.values()), f"they gave {found}"


@sql_case
def a_name_that_an_outer_subquery_has_twice_is_ambiguous():
    """F-150."""
    silt, postgres = both(*TABLE)
    queries = (
        "SELECT (SELECT k) FROM (SELECT 1 AS k, 2 AS k) s",
        "SELECT (SELECT s.x) FROM (SELECT * FROM t a JOIN t b ON b.id = a.id + 1) s",
    )
    assert all(outcome(postgres, query) == "42702" for query in queries)
    agree(silt, postgres, *queries)
