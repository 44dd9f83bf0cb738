"""Parquet columns of nested or encoded types, and joins of nested subqueries (F)."""

import decimal

import pyarrow as pa
from harness import Cluster, Postgres, case, outcome
from loads import loaded_both_ways
from storage import ALLOW, Bucket, parquet


def assert_loaded(*columns):
    """Each is the values of a file, and the sorted texts that they should become."""
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for n, (values, expected) in enumerate(columns):
            for texts in loaded_both_ways(cluster, bucket, f"t{n}", "parquet", [parquet({"v": values})]):
                assert texts == expected, f"{values.type} gave {texts}"


@case
def bytes_inside_a_parquet_struct_are_spelled_as_to_json_spells_them():
    held = lambda ty: (pa.array([{"a": b"\x01\xff"}], pa.struct([("a", ty)])), [r'{"a": "\\x01ff"}'])
    assert_loaded(held(pa.binary()), held(pa.binary(2)))


@case
def a_parquet_dictionary_of_any_type_is_loaded():
    columns = [
        (pa.array([decimal.Decimal("1.25"), None]), ["1.25"]),
        (pa.array([2**64 - 1, None], pa.uint64()), ["18446744073709551615"]),
        (pa.array([b"ab", None], pa.binary(2)), [r"\x6162"]),
        (pa.array([True, None, False]), ["false", "true"]),
        (pa.array(["a", None]), ["a"]),
    ]
    assert_loaded(*((values.dictionary_encode(), texts) for values, texts in columns))


@case
def a_time_with_nanoseconds_is_the_same_from_a_file_and_from_a_bucket():
    body = parquet({"v": pa.array([1999, 24 * 3600 * 10**9 - 1], pa.time64("ns"))})
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        local, remote = loaded_both_ways(cluster, bucket, "t", "parquet", [body])
        assert local and local == remote, f"a file gave {local}, and an object {remote}"


@case
def a_parquet_map_may_have_keys_of_any_type():
    assert_loaded(
        (pa.array([[(1, "a"), (2, None)], None, []], pa.map_(pa.int32(), pa.string())), ['{"1": "a", "2": null}', "{}"]),
        (pa.array([[(1, 5)]], pa.map_(pa.date32(), pa.int64())), ['{"1970-01-02": 5}']),
    )


@case
def a_subquery_that_repeats_a_name_may_be_joined_with_using():
    pair = "(SELECT * FROM a FULL JOIN b USING (k))"
    queries = [
        f"SELECT * FROM {pair} s FULL JOIN c USING (k) ORDER BY 3, 1",
        f"SELECT * FROM (SELECT * FROM c FULL JOIN {pair} s USING (k)) u LEFT JOIN a USING (k) ORDER BY 1",
        f"WITH w AS {pair} SELECT * FROM c RIGHT JOIN (w JOIN w AS x USING (k)) USING (k) ORDER BY 1",
    ]
    with Postgres() as postgres, Cluster() as cluster:
        right, ours = postgres.connect(), cluster.connect()
        for c in (right, ours):
            for name in "abc":
                c.execute(f"CREATE TABLE {name} (k INT PRIMARY KEY, v INT); INSERT INTO {name} VALUES ({ord(name)}, 1), (1, {ord(name)})")
        for query in queries:
            assert (result := outcome(ours, query)) == outcome(right, query), f"{query} gave {result}"
            names = [[column.name for column in c.execute(query).description] for c in (ours, right)]
            assert names[0] == names[1], f"{query} has the names {names[0]}"
