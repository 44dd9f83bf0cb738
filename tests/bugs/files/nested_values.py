"""Values inside lists, maps and rows that earlier fixes had missed, and a new identity column (O-130, O-131, S-145, K-172)."""

import json
import tempfile

import duckdb

from harness import Cluster, case, outcome
from known import agree, both, sql_case
from loads import loaded_both_ways
from storage import ALLOW, Bucket


def load_as_json(values):
    """DuckDB writes each to a file, and its `to_json` is the judge."""
    with Bucket() as bucket, Cluster(*ALLOW) as cluster, tempfile.NamedTemporaryFile() as file:
        for n, value in enumerate(values):
            duckdb.sql(f"COPY (SELECT {value} AS v UNION ALL SELECT NULL) TO '{file.name}' (FORMAT parquet, USE_TMP_FILE false)")
            file.seek(0)
            [(expected,)] = duckdb.sql(f"SELECT to_json({value})").fetchall()
            cluster.connect().execute(f"CREATE TABLE t{n} (v JSONB); CREATE TABLE t{n}_local (v JSONB)")
            for texts in loaded_both_ways(cluster, bucket, f"t{n}", "parquet", [file.read()]):
                assert list(map(json.loads, texts or [])) == [json.loads(expected)], f"{value} gave {texts}"


@case
def a_uuid_and_json_inside_a_parquet_list_or_map_keep_their_forms():
    """O-130."""
    uuid, document = "'00000000-0000-0000-0000-000000000001'::UUID", "'[1]'::JSON"
    values = [
        f"[{uuid}, NULL]",
        f"[[{document}], NULL, []]",
        f"{{'a': [{uuid}], 'b': [{document}], 'c': ['[1]']}}",
        f"MAP {{'a\"': {document}, 'b': NULL}}",
        f"MAP {{{document}: 'x'}}",
        f"[MAP {{'a': [{uuid}]}}, NULL, MAP {{}}, MAP {{'b': [], 'c': [{uuid}]}}]",
    ]
    load_as_json(values)


@case
def a_null_in_a_parquet_list_of_json_is_kept():
    """K-172."""
    load_as_json(["[NULL::JSON]", "[[NULL::JSON]]", "[NULL, '[1]'::JSON, 'null'::JSON]", "MAP {'a': ['1'::JSON, NULL]}"])


@sql_case
def a_restart_beside_a_new_identity_column_does_not_renumber_the_rows():
    """O-131."""
    silt, postgres = both("CREATE TABLE t (n INT); INSERT INTO t VALUES (0), (0)")
    alter = "ALTER TABLE t ADD id INT GENERATED ALWAYS AS IDENTITY, ALTER id RESTART WITH 50"
    postgres.execute(alter)
    if outcome(silt, alter) != "0A000":
        agree(silt, postgres, "SELECT id FROM t ORDER BY id")


@case
def a_parameter_of_a_type_that_silt_lacks_is_not_compared_as_a_text_in_a_row_or_by_distinct_on():
    """S-145."""
    with Cluster() as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, ip TEXT); INSERT INTO t VALUES (1, '9.0.0.1')")

        def state(query):
            return db.pgconn.exec_params(query.encode(), [b"9.0.0.1", b"10.0.0.1"], [869, 869]).error_field(ord("C"))

        for query in [
            "SELECT DISTINCT ON (id) a FROM (VALUES (1, $1), (1, $2)) s (id, a) ORDER BY id, a",
            "SELECT (r).f1 < (r).f2 FROM (SELECT ROW($1, $2) AS r) s",
            "SELECT ROW(a) AS r FROM (VALUES ($1), ($2)) s (a) ORDER BY r",
            "SELECT (r).f1 < (r).f2 FROM (SELECT ROW($1, $2, ip) AS r FROM t) s",
            "SELECT ROW(a, ip) AS r FROM (VALUES ($1), ($2)) s (a), t ORDER BY r",
        ]:
            assert state(query) == b"0A000", f"{query} compared them as text"
        for query in [
            "SELECT DISTINCT ON (id) $1, $2 FROM t ORDER BY id, ip",
            "SELECT id FROM t WHERE (id, ip) IN ((1, $1), (2, $2))",
            "SELECT id FROM t WHERE (id, ip) IN (VALUES (1, $1), (2, $2))",
            "SELECT id FROM t WHERE (id, ip) = (1, $1) OR (1, $2) IN (SELECT id, ip FROM t)",
            "SELECT id FROM t WHERE (ip, $1) = ($2, ip) OR (ip, $1) IN (SELECT ip, ip FROM t)",
            "SELECT ROW($1, ip), to_json(ROW($2, ip)) FROM t ORDER BY ip",
        ]:
            assert state(query) is None, f"{query} was refused"
