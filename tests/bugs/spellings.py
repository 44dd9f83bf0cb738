"""Equal values with several spellings in a recursion or in grouping sets, and answers that were only listed as differences (S-124, D-140 to D-145)."""

from harness import case
from known import agree, both

VALUES = """CREATE TABLE f (k INT PRIMARY KEY, v FLOAT8, j JSONB, s TEXT);
            INSERT INTO f VALUES (1, '-0', '1.0', '1.0'), (2, 0, '1', '1'), (3, 2, '{"a": [1.50, "1.0"]}', 'j'), (4, NULL, NULL, NULL),
                (5, 2, '{"a": [1.5, "1.0"]}', 'j'), (6, 4, '{"a": [1.5, "1"]}', '')"""


def recursion(value):
    """Its first round has the spellings that must be shown."""
    rounds = f"SELECT {value} FROM f WHERE k IN (1, 3) UNION SELECT {value} FROM r, f"
    return f"WITH RECURSIVE r (x) AS ({rounds}) SELECT x::text FROM r ORDER BY 1"


@case
def a_recursive_union_finds_the_repeats_of_jsonb_by_value():
    """S-124."""
    silt, postgres = both(VALUES)
    agree(silt, postgres, *map(recursion, ["j", "ARRAY[j]", "ROW(s, j)", "ARRAY[ROW(j)]", "ROW(ARRAY[j], k / 3)"]))
    # A marked term must not hide a column that loses digits.
    halves = "WITH RECURSIVE r (n, x) AS (SELECT 1.0, '1'::jsonb UNION SELECT n * 0.5, x FROM r WHERE n > 0.2) SELECT sum(n)::float8 FROM r"
    agree(silt, postgres, halves, may_refuse=True)


@case
def a_path_goes_through_any_member_of_a_repeated_name():
    """D-140."""
    document = """'{"a": {"b": 1, "c": 1, "d": 1}, "a": {"c": 2}, "a": {"d": null}, "a": [3], "a": 4}'"""
    calls = ["d #> '{a}'", "d #> '{a,b}'", "d #>> '{a,c}'", "d #>> '{a,d}'", "d #> '{a,0}'", "json_extract_path(d::json, 'a', 'b')", "d -> 'a' -> 'b'"]
    agree(*both(), *(f"SELECT {call} FROM (SELECT {document}::{kind} AS d) s" for call in calls for kind in ("json", "jsonb")))


@case
def an_array_keeps_the_sign_of_its_zero_in_a_recursion_and_in_grouping_sets():
    """D-141."""
    sets = "SELECT x::text, grouping(x), count(*) FROM (SELECT {} AS x FROM f WHERE k <> 2) s GROUP BY ROLLUP (x) ORDER BY 1, 2"
    agree(*both(VALUES), *(query(value) for query in (recursion, sets.format) for value in ("ARRAY[v]", "ROW(v, k / 3)")))


@case
def a_zone_has_its_own_history_before_1970():
    """D-142. Silt gives the time of Brussels."""
    agree(*both(), "SELECT (TIMESTAMPTZ '1930-06-01 12:00+00' AT TIME ZONE 'Europe/Amsterdam')::text")


@case
def a_literal_with_a_large_exponent_is_multiplied_exactly():
    """D-143."""
    agree(*both(), "SELECT 1e-30 * 3 = 3e-30", may_refuse=True)


@case
def the_clock_moves_during_a_statement():
    """D-144."""
    agree(*both(), "SELECT count(DISTINCT clock_timestamp()) > 1 FROM generate_series(1, 100000)")


@case
def a_cast_to_name_cuts_a_text_beside_a_catalog():
    """D-145."""
    agree(*both(), "SELECT length(repeat('a', 70)::name) FROM pg_class LIMIT 1")
