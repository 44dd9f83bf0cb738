"""The last spaces of a parameter or a setting count beside a `CHAR(n)` exactly when they do in PostgreSQL."""

from known import agree, both, sql_case

TABLE = "CREATE TABLE u (id INT PRIMARY KEY, name TEXT, code CHAR(6), j JSONB)"
ROWS = "INSERT INTO u VALUES (1, 'a ', 'a', '{}'), (2, 'b', 'b', '{}'), (3, 'a', 'c', '{}')"


def compare(*statements):
    def rows(connection, statement):
        result = connection.pgconn.exec_params(statement.encode(), [b"a "])
        return result.error_field(ord("C")) or sorted(result.get_value(row, 0) for row in range(result.ntuples))

    connections = both(TABLE, ROWS)
    found = [(statement, *(rows(it, statement) for it in connections)) for statement in statements]
    wrong = [f"{statement} gave {got}, and PostgreSQL {right}" for statement, got, right in found if got not in (right, b"42P08")]
    assert not wrong, f"{len(wrong)} of {len(found)}: {wrong}"


@sql_case
def a_setting_is_a_text_beside_a_char():
    """TU-6"""
    agree(
        *both(TABLE, ROWS, "SET app.code = 'a '"),
        "SELECT id FROM u WHERE code = current_setting('app.code')",
        "SELECT id FROM u WHERE code = current_setting('app.code', true)",
        "SELECT id FROM u WHERE name = current_setting('app.code')",
        "SELECT current_setting('app.code')",
    )


@sql_case
def a_parameter_that_is_first_a_key_of_json_is_a_text_beside_a_char():
    """TU-6"""
    compare(*(f"SELECT id FROM u WHERE {key} AND code = $1" for key in ("j ->> $1 IS NULL", "j -> $1 IS NULL", "NOT j ? $1")))


@sql_case
def a_padded_text_stays_one_in_a_list_and_in_nullif():
    """TU-6"""
    compare(
        "SELECT id FROM u WHERE name IN ($1, code) AND name = $1",
        "SELECT id FROM u WHERE name = $1 AND $1 IN (code, code)",
        "SELECT id FROM u WHERE code IN ($1, name) AND name <> $1",
        "SELECT id FROM u WHERE code = $1 AND $1 IN (name, name)",
        "SELECT id FROM u WHERE code = $1 AND nullif(name, $1) IS NULL",
        "SELECT id FROM u WHERE position($1 IN name) > 0 AND nullif(code, $1) IS NULL",
    )


@sql_case
def a_parameter_that_is_first_the_default_of_lag_has_the_type_of_its_value():
    """TU-6"""
    calls = (f"{function}({column}, 1, $1)" for function in ("lag", "lead") for column in ("name", "code", "name::varchar"))
    compare(*(f"SELECT id, {call} OVER (ORDER BY id) FROM u WHERE code <> $1" for call in calls))


@sql_case
def a_padded_setting_takes_the_type_of_its_list():
    """AH-5"""
    lists = "current_setting('app.code'), 'z'", "current_setting('app.code')", "current_setting('app.code'), name"
    tests = (f"{column} {test} ({items})" for column in ("code", "name") for test in ("IN", "NOT IN") for items in lists)
    agree(*both(TABLE, ROWS, "SET app.code = 'a '"), *(f"SELECT id FROM u WHERE {test} ORDER BY id" for test in tests))


@sql_case
def a_padded_text_stays_one_among_choices():
    """AH-5"""
    calls = (f"{function}({values})" for function in ("coalesce", "greatest", "least") for values in ("$1, code", "code, $1"))
    compare(*(f"SELECT id FROM u WHERE name = $1 AND {call} = 'a'" for call in calls))


@sql_case
def a_padded_char_stays_one_before_a_list_of_columns():
    """AH-5"""
    compare("SELECT id FROM u WHERE code >= $1 AND $1 IN (code, name)")
