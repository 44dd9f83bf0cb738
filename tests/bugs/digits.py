"""Numbers whose last digits decide something, and other values that were nearly right (D)."""

from harness import Cluster, case, outcome
from known import agree, both, is_refusal, servers, sql_case
from storage import ALLOW, Bucket

AMOUNTS = (
    "CREATE TABLE t (id INT PRIMARY KEY, wei BIGINT, s TEXT)",
    """INSERT INTO t VALUES (1, 0, '0.3'), (2, 1, '0.30000000000000004'), (3, 2, '0.33333333333333333331'),
        (4, 1000000000000000000, '0.33333333333333333332'), (5, 1000000000000000001, '0.30'), (6, 999999999999999999, NULL)""",
    "CREATE VIEW v AS SELECT id, wei / 1e18 AS eth, s::numeric AS price FROM t",
)

# D-85


@sql_case
def a_write_chooses_its_rows_by_all_the_digits_of_a_number():
    """Each count has a row that is rounded onto the number beside it."""
    conditions = (
        "wei / 1e18 <= 1",
        "wei / 1e18 IN (0, 2)",
        "s::numeric * 10 <= 3",
        "ceil(wei / 1e18) = 1",
        "id IN (SELECT id FROM v WHERE eth > 0)",
        "id IN (SELECT id FROM v WHERE price <= 0.3)",
        "wei / 1e18 = (SELECT max(eth) FROM v)",
    )
    agree(*both(*AMOUNTS), *(f"UPDATE t SET s = s WHERE {condition}" for condition in conditions))


@sql_case
def numbers_that_round_alike_are_not_one_group():
    agree(
        *both(*AMOUNTS),
        "SELECT count(*) FROM v GROUP BY eth",
        "SELECT count(DISTINCT price) FROM v",
        "SELECT count(*) FROM (SELECT DISTINCT price FROM v) s",
        "SELECT count(*) FROM v a JOIN v b USING (eth)",
        "SELECT id FROM v ORDER BY eth DESC, id",
    )


@sql_case
def a_quotient_that_cannot_be_traced_is_not_rounded_onto_a_constant_of_a_write():
    silt, postgres = both(*AMOUNTS)
    delete = "DELETE FROM t WHERE id IN (SELECT id FROM (SELECT id, lag(eth, 0) OVER (ORDER BY id) AS eth FROM v) s WHERE eth = 0)"
    found = outcome(silt, delete)
    assert is_refusal(found) or found == outcome(postgres, delete), f"it gave {found}"


@sql_case
def a_ratio_that_a_client_has_read_finds_its_row():
    """So it did before the fix, and so it does in PostgreSQL."""
    db = both(*AMOUNTS)[0]
    for ratio in "id / 7.0", "id / 7.0 * 1.05":
        for key, shown in db.execute(f"SELECT id, {ratio} FROM t").fetchall():
            for sent in shown, shown.normalize(), str(shown):
                found = outcome(db, f"SELECT id FROM (SELECT id, {ratio} AS ratio FROM t) s WHERE ratio = %s", [sent])
                assert found == [(key,)], f"{sent!r} found {found}"


# D-74


@sql_case
def a_parameter_of_a_type_that_silt_lacks_is_still_stored_and_found():
    """The refusal must spare a driver that sends an `inet` for a column of text."""
    db = servers()[0].connect()
    db.execute("CREATE TABLE t (address TEXT PRIMARY KEY)")
    for statement in b"INSERT INTO t VALUES ($1)", b"SELECT * FROM t WHERE $1 IS NULL OR address IN ($1, 'x')":
        done = db.pgconn.exec_params(statement, [b"9.0.0.1"], [869])
        assert done.command_tuples == 1, f"{statement} gave {done.error_message or done.command_status}"


# K-23


@case
def a_copy_from_a_bucket_does_not_count_what_its_version_voids():
    """If a busy machine keeps the versions from it, a notice must say so."""
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (id INT PRIMARY KEY, v INT) WITH (version_column = 'v'); INSERT INTO t VALUES (1, 5)")
        bucket.put("in/a", b"1,3\n2,4\n2,1\n")
        notices = []
        db.add_notice_handler(notices.append)
        told = outcome(db, "COPY t FROM 's3://data/in' (FORMAT csv)")
        assert told == "COPY 1" or notices, f"a load that changed one row gave {told}"
