"""Loads and exports (D)."""

import contextlib
import datetime
import decimal
import itertools
import os
import tempfile
import time

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from harness import Cluster, Postgres, case, outcome
from storage import ALLOW, Bucket, SlowPuts, columns, impatient, parquet, within_memory

# D-4 and D-13


@case
def an_export_that_succeeded_keeps_all_its_objects():
    """An export times out while its first PUT is slow, and the client runs it again. The first then deletes the second's object."""
    export = "COPY (SELECT g FROM generate_series(1, 500000) g) TO 's3://data/out'"
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW, "--set", "load.export_object_bytes=1MiB") as cluster:
        store.hold.set()
        first = outcome(impatient(cluster, 2), export)
        store.hold.clear()
        second = outcome(impatient(cluster, 20, 1), export)
        store.release.set()
        time.sleep(3)
        if "COPY 500000" in (first, second):
            assert bucket.rows("out") == 500000, f"{first}, then {second}; {bucket.rows('out')} rows are left in {bucket.keys('out')}"


@case
def a_cancelled_export_leaves_no_object():
    """It is cancelled after its last row was encoded, while an upload is in flight."""
    with Bucket() as bucket, SlowPuts() as store, Cluster(*ALLOW) as cluster:
        store.hold.set()
        result = outcome(impatient(cluster, 1), "COPY (SELECT 1 AS a) TO 's3://data/out'")
        store.hold.clear()
        store.release.set()
        time.sleep(5)
        assert result == "COPY 1" or not bucket.keys("out"), f"it failed with {result}, and left {bucket.keys('out')}"


# D-5


def loaded(body, definition, query="SELECT v::text FROM t ORDER BY id", options="FORMAT parquet"):
    """The result of a query after one object is loaded, or None if the load is refused."""
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        bucket.put("in/a", body)
        c = cluster.connect()
        c.execute(f"CREATE TABLE t ({definition})")
        result = outcome(c, f"COPY t FROM 's3://data/in' ({options})")
        return None if result[:2] in ("22", "23", "42", "0A") else outcome(c, query)


@case
def int96_timestamps_are_loaded_as_they_are():
    """Spark and Hive write INT96. Those outside 1677 to 2262 wrap around. The third is the control."""
    times = [datetime.datetime(9999, 12, 31, 23, 59, 59), datetime.datetime(1, 1, 1), datetime.datetime(2020, 1, 1)]
    body = parquet({"id": [1, 2, 3], "v": times}, use_deprecated_int96_timestamps=True, store_schema=False)
    rows = loaded(body, "id INT PRIMARY KEY, v TIMESTAMP")
    assert rows in (None, [("9999-12-31 23:59:59",), ("0001-01-01 00:00:00",), ("2020-01-01 00:00:00",)]), rows


@case
def parquet_intervals_keep_their_months():
    """DuckDB writes Parquet's own INTERVAL, and reads it back whole."""
    with tempfile.NamedTemporaryFile(suffix=".parquet") as file:
        duckdb.sql(f"COPY (SELECT 1 AS id, INTERVAL '1 year 2 days' AS v) TO '{file.name}' (USE_TMP_FILE false)")
        if duckdb.sql(f"SELECT v::text FROM '{file.name}'").fetchall() != [("1 year 2 days",)]:
            raise RuntimeError("the file does not hold the interval")
        rows = loaded(open(file.name, "rb").read(), "id INT PRIMARY KEY, v INTERVAL")
    assert rows in (None, [("1 year 2 days",)]), rows


@case
def a_loaded_time_equals_the_time_that_it_shows():
    """Nanoseconds are stored although a TIME has microseconds, so one key has two rows, and no filter finds either."""
    body = parquet({"id": pa.array([1_000_000_001, 1_000_000_002], pa.time64("ns"))})
    rows = loaded(body, "id TIME PRIMARY KEY", "SELECT id::text, id = '00:00:01' FROM t")
    assert rows in (None, [("00:00:01", True)]), rows


@case
def a_loaded_time_is_within_a_day():
    """A TIME from Parquet has no check of its range."""
    body = parquet({"id": [1], "v": pa.array([25 * 3600 * 10**6], pa.int64()).view(pa.time64("us"))})
    rows = loaded(body, "id INT PRIMARY KEY, v TIME")
    assert rows is None, rows


@case
def a_wide_decimal_is_converted_straight_to_its_column():
    """It passes through a NUMERIC of 38 digits, whatever the column's type."""
    body = parquet({"id": [1], "v": pa.array([decimal.Decimal("1e-45")], pa.decimal256(76, 50))})
    rows = loaded(body, "id INT PRIMARY KEY, v DOUBLE PRECISION")
    assert rows in (None, [("1e-45",)]), rows


@case
def a_struct_loaded_as_json_keeps_its_values():
    """An infinity becomes null, where PostgreSQL's to_jsonb gives "Infinity". A far date becomes the text of an error."""
    value = pa.array([{"f": float("inf"), "d": 2**31 - 1}], pa.struct([("f", pa.float64()), ("d", pa.date32())]))
    rows = loaded(parquet({"id": [1], "v": value}), "id INT PRIMARY KEY, v JSONB")
    assert rows is None or not ("null" in rows[0][0] or "ERROR" in rows[0][0]), rows


@case
def a_parquet_page_that_fails_its_checksum_is_refused():
    """The writer gave each page a CRC, and one byte of a value has changed since."""
    body = parquet({"id": [1], "v": ["QQQQQQQQ"]}, compression="none", write_page_checksum=True, write_statistics=False)
    rows = loaded(body.replace(b"QQQQQQQQ", b"QQQQXQQQ"), "id INT PRIMARY KEY, v TEXT")
    assert rows is None, f"it succeeded with {rows}"


@case
def silt_load_keeps_the_bytes_of_a_local_parquet_file():
    """Strings that are not marked as text become hex, and sixteen bytes become the text of a UUID. From a bucket both are right."""
    body = parquet({"t": pa.array([b"ab"]), "b": pa.array([b"0123456789abcdef"], pa.binary(16))})
    with Cluster() as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (t TEXT, b BYTEA)")
        with open(f"{cluster.dir}/a.parquet", "wb") as file:
            file.write(body)
        with contextlib.suppress(RuntimeError):
            cluster.silt("load", "t", file.name)
        rows = outcome(c, "SELECT * FROM t")
        assert rows in ([], [("ab", b"0123456789abcdef")]), rows


# D-9


def loaded_locally(name, text, query, *options):
    """The result of a query after `silt load --create`, or None if that is refused."""
    with Cluster() as cluster:
        with open(f"{cluster.dir}/{name}", "w", newline="") as file:
            file.write(text)
        try:
            cluster.silt("load", "t", file.name, "--create", *options)
        except RuntimeError:
            return None
        return outcome(cluster.connect(), query)


@case
def csv_whose_lines_end_in_carriage_returns_is_not_skipped_as_a_header():
    """PostgreSQL, the control, loads both rows."""
    text = b"id,v\r1,a\r2,b\r"
    with Postgres() as postgres:
        c = postgres.connect()
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
        with c.cursor().copy("COPY t FROM STDIN (FORMAT csv, HEADER)") as copy:
            copy.write(text)
        right = outcome(c, "SELECT v FROM t ORDER BY id")
    rows = loaded(text, "id INT PRIMARY KEY, v TEXT", options="FORMAT csv, HEADER")
    assert rows in (None, right), f"it succeeded with {rows}, and PostgreSQL has {right}"


@case
def a_json_array_that_is_cut_short_is_refused():
    """Brackets and commas between objects are skipped unchecked."""
    rows = loaded(b'[{"id": 1},\n{"id": 2},\n', "id INT PRIMARY KEY", "SELECT id FROM t", "FORMAT json")
    assert rows is None, f"it succeeded with {rows}"


@case
def silt_load_reads_a_csv_file_to_its_end():
    """A value of backslash and dot ends a local file early. From a bucket the same file loads whole."""
    rows = loaded_locally("a.csv", "a\nx\n\\.\ny\nz\n", "SELECT count(*) FROM t")
    assert rows in (None, [(4,)]), f"it succeeded with {rows} of 4 rows"


# D-10


@case
def a_small_parquet_object_does_not_kill_a_query_node():
    """The object has 58 kB: one binary value of 250 kB, which its dictionary gives to 8,192 rows."""
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v BYTEA)")
        values = pa.DictionaryArray.from_arrays(pa.array([0] * 8192, pa.int32()), pa.array([b"x" * 250000]))
        bucket.put("in/a", parquet({"id": range(8192), "v": values}, store_schema=False))
        outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")


@case
def a_bulk_load_of_mostly_null_rows_does_not_kill_the_query_nodes():
    """A null is one bit in the shuffle, by which a task's memory is reserved, and eight bytes in its vectors."""
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute(f"CREATE TABLE t (id INT PRIMARY KEY, {columns(600, 'DOUBLE PRECISION')})")
        bucket.put("in/a", parquet({"id": range(1000000)}))
        outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")


@case
def a_deeply_nested_parquet_schema_does_not_kill_a_query_node():
    """The object is a footer of 24 kB with 3,000 groups, one inside the other. The control has three."""

    def nested(depth):
        count = depth + 2
        length = bytes([count]) if count < 128 else bytes([count & 127 | 128, count >> 7])
        root, group, leaf = b"\x48\x01r\x15\x02\0", b"\x35\x02\x18\x01v\x15\x02\0", b"\x15\x02\x25\x02\x18\x01v\0"
        footer = b"\x15\x02\x19\xfc" + length + root + group * depth + leaf + b"\x16\x00\x19\x0c\0"
        return b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1"

    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (id INT, v JSONB)")
        bucket.put("shallow", nested(3))
        bucket.put("deep", nested(3000))
        c.execute("COPY t FROM 's3://data/shallow' (FORMAT parquet)")
        result = outcome(c, "COPY t FROM 's3://data/deep' (FORMAT parquet)")
        time.sleep(1)
        down = [node["name"] for node in cluster.nodes() if node["state"] == "down"]
        assert not down, f"{result}, and {down} died"


#


@case
def a_parquet_footer_with_false_types_does_not_kill_a_query_node():
    """The version is declared as a string that covers what follows. The library reads it as a number, and so sees the rest."""

    def number(n):
        return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + number(n >> 7)

    root, group, leaf = b"\x48\x01r\x15\x02\0", b"\x35\x02\x18\x01v\x15\x02\0", b"\x15\x02\x25\x02\x18\x01v\0"
    deep = b"\x19\xfc" + number(30002) + root + group * 30000 + leaf + b"\x16\x00\x19\x0c"
    countless = b"\x19\x2c" + root + leaf + b"\x16\x00\x19\xfc" + number(2**31 - 1)
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (id INT, v JSONB)")
        for hidden in (deep, countless):
            footer = b"\x18" + number(len(hidden)) + hidden + b"\0"
            bucket.put("in", b"PAR1" + footer + len(footer).to_bytes(4, "little") + b"PAR1")
            result = outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")
            assert result == "22P04" and all(node["state"] == "up" for node in cluster.nodes()), result


#


@case
def strings_that_share_a_long_prefix_do_not_kill_a_query_node():
    """The object has 30 kB. `DELTA_BYTE_ARRAY` stores only what each value adds to the last."""
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v BYTEA)")
        # The load fails at its first row, but only after that row's batch has been decoded.
        ids, values = [2**40] * 4000, pa.chunked_array([pa.array([b"x" * 400000] * 100)] * 40)
        encoding = {"v": "DELTA_BYTE_ARRAY"}
        bucket.put("in/a", parquet({"id": ids, "v": values}, use_dictionary=False, column_encoding=encoding, write_statistics=False))
        assert outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)") == "22003", "the load met another error"


#


@case
def one_huge_parquet_page_does_not_kill_a_query_node():
    """The object has 200 kB, and its one page of strings has 1.2 GB once it is decompressed."""
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v BYTEA)")
        ids, values = [2**40] * 3000, pa.chunked_array([pa.array([b"x" * 400000] * 100)] * 30)
        options = dict(use_dictionary=False, data_page_size=2**31 - 1, compression="zstd", write_statistics=False)
        bucket.put("in/a", parquet({"id": ids, "v": values}, **options))
        outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")


@case
def one_huge_parquet_array_does_not_kill_a_query_node():
    """Every page is small, and no header lies. But one row has 150 million nulls, in a few bytes."""
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v SMALLINT[])")
        values = pa.ListArray.from_arrays([0, 150_000_000], pa.nulls(150_000_000, pa.int8()))
        bucket.put("in/a", parquet({"id": [1], "v": values}))
        outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")


@case
def parquet_pages_of_every_codec_and_of_a_hundred_megabytes_are_loaded():
    """The control. DuckDB's pages can be that large."""
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT)")
        forms = list(itertools.product(["none", "snappy", "gzip", "brotli", "lz4", "zstd"], ["1.0", "2.0"], [True, False]))
        for number, (codec, version, has_dictionary) in enumerate(forms):
            columns = {"id": range(number * 5000, number * 5000 + 5000), "v": [None, *map(str, range(4999))]}
            options = dict(compression=codec, data_page_version=version, use_dictionary=has_dictionary, data_page_size=4096)
            bucket.put(f"in/{number}", parquet(columns, write_page_checksum=True, row_group_size=3000, **options))
        for number in range(1, 5):
            columns = {"id": range(-1000 * number, -1000 * number + 1000), "v": ["x" * 100_000] * 1000}
            bucket.put(f"in/large-{number}", parquet(columns, use_dictionary=False, data_page_size=2**30, compression="zstd"))
        found = outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")
        assert found == f"COPY {len(forms) * 5000 + 4000}", found


# O-63


def load_of_large_pages(column_count, rows, rows_in_page):
    """How it ends on a node of 1 GiB. Each text has 100 kB."""
    names, texts = [f"c{number}" for number in range(column_count)], pa.chunked_array([pa.array(["x" * 100_000] * 100)] * (rows // 100))
    options = dict(use_dictionary=False, data_page_size=rows_in_page * 100_000, compression="zstd", write_statistics=False)
    with Bucket() as bucket, within_memory(*ALLOW) as (_, c):
        c.execute(f"CREATE TABLE t (id INT PRIMARY KEY, {' TEXT, '.join(names)} TEXT)")
        bucket.put("in/a", parquet({"id": range(rows), **dict.fromkeys(names, texts)}, **options))
        return outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")


@case
def four_columns_with_pages_of_a_hundred_megabytes_are_loaded():
    """DuckDB writes such pages for texts of 800 bytes."""
    found = load_of_large_pages(4, 1000, 1000)
    assert found == "COPY 1000", found


@case
def the_largest_pages_that_are_allowed_do_not_kill_a_query_node():
    """Two columns each have two pages of 290 MB."""
    found = load_of_large_pages(2, 5800, 2900)
    assert found in ("COPY 5800", "53200"), found


# D-14


@case
def silt_load_guesses_no_type_that_changes_a_value():
    """A column of integers with one fraction is taken for DOUBLE PRECISION, so two keys become one."""
    text = "id,v\n9007199254740993,a\n9007199254740992,b\n1.5,c\n"
    rows = loaded_locally("a.csv", text, "SELECT v FROM t ORDER BY v", "--key", "id")
    assert rows in (None, [("a",), ("b",), ("c",)]), rows


@case
def silt_load_refuses_a_later_row_that_its_guess_would_change():
    """After the first 4 MiB come a code with leading zeros and a time of day. They are stored as 7 and a bare date."""
    text = "code,at\n" + "".join(f"{n},2020-01-01\n" for n in range(1000, 301000)) + "007,2020-01-01 10:11:12\n"
    rows = loaded_locally("a.csv", text, "SELECT code::text, at::text FROM t WHERE length(code::text) < 4")
    assert rows in (None, [("007", "2020-01-01 10:11:12")]), rows


# O-85


@case
def a_name_in_capitals_does_not_replace_the_column_that_is_named_exactly():
    """A feed of trades has its id in `t` and its time in `T`."""
    both = b'{"t": 1, "T": 9}\n{"T": 9, "t": 2}\n'
    loads = [
        ("t INT PRIMARY KEY", "(t)", "json", both, [(1,), (2,)]),
        ("t INT PRIMARY KEY", "", "json", both, "42703"),
        ("t INT PRIMARY KEY", "(t)", "parquet", parquet({"T": [9, 9], "t": [1, 2]}), [(1,), (2,)]),
        ("t INT PRIMARY KEY", "", "parquet", parquet({"T": [9, 9], "t": [1, 2]}), "42703"),
        ('t INT, "T" INT', "", "json", both, [(1, 9), (2, 9)]),
        ('t INT, "T" INT', "(t)", "json", b'{"T": 9}', [(None, None)]),
        ('t INT, "T" INT', "(t)", "parquet", parquet({"T": [9]}), "42703"),
        ("id INT", "(id)", "json", b'{"ID": 1, "Id": 2}', "22P04"),
        ("id INT", "", "json", b'{"id": 1}\n{"ID": 2}\n{"Id": 3}', [(1,), (2,), (3,)]),
        ("id INT", "", "parquet", parquet({"ID": [1]}), [(1,)]),
    ]
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c = cluster.connect()
        for n, (definition, listed, kind, body, right) in enumerate(loads):
            bucket.put(f"in{n}/a", body)
            c.execute(f"CREATE TABLE t{n} ({definition})")
            result = outcome(c, f"COPY t{n} {listed} FROM 's3://data/in{n}' (FORMAT {kind})")
            rows = outcome(c, f"SELECT * FROM t{n} ORDER BY 1") if result.startswith("COPY") else result
            assert rows == right, f"load {n}, of {kind}, gave {rows} and not {right}"


# O-86 and O-87


def loaded_both_ways(cluster, bucket, name, kind, bodies, *options):
    """The sorted texts of the column `v` after `silt load --create` of local files, and of objects. None is a refusal."""
    os.mkdir(f"{cluster.dir}/{name}")
    for n, body in enumerate(bodies):
        bucket.put(f"{name}/{n}", body)
        with open(f"{cluster.dir}/{name}/{n}", "wb") as file:
            file.write(body)
    for table, source in ((f"{name}_local", f"{cluster.dir}/{name}"), (name, f"s3://data/{name}/")):
        try:
            cluster.silt("load", table, source, "--create", "--format", kind, *options)
        except RuntimeError:
            yield None
        else:
            yield sorted(text for (text,) in outcome(cluster.connect(), f"SELECT v::text FROM {table} WHERE v IS NOT NULL"))


@case
def silt_load_makes_columns_that_hold_the_values_of_every_parquet_file():
    """The first file has a narrower type than the second, as when pandas writes a day whose prices are all whole."""
    day, number = datetime.datetime(2020, 1, 1, 5), decimal.Decimal
    pairs = [
        ([1], [1.5], ["1", "1.5"]),
        ([1.5], [2**53 + 1], ["1.5", "9007199254740993"]),
        (pa.array([1.5], pa.float32()), [0.123456789012], ["0.123456789012", "1.5"]),
        (pa.array([1], pa.int8()), [2**40], ["1", "1099511627776"]),
        ([number("100.5")], [number("1.25")], ["1.25", "100.50"]),
        ([7], [number("1.25")], ["1.25", "7.00"]),
        ([day.date()], [day], ["2020-01-01 00:00:00", "2020-01-01 05:00:00"]),
        ([[1, None]], [[1.5]], ["{1,NULL}", "{1.5}"]),
        ([[1.5]], [[2**53 + 1]], ["{1.5}", "{9007199254740993}"]),
        ([7], ["007"], ["007", "7"]),
        ([None], [1.5], ["1.5"]),
        ([day], pa.array([None], pa.float64()), ["2020-01-01 05:00:00"]),
        ([number("1.5")], pa.array([None], pa.int32()), ["1.5"]),
        ([[]], [[1]], ["{1}", "{}"]),
    ]
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for n, (first, second, right) in enumerate(pairs):
            for texts in loaded_both_ways(cluster, bucket, f"t{n}", "parquet", [parquet({"v": first}), parquet({"v": second})]):
                assert texts == right, f"{first} and {second} were loaded as {texts}"
        kinds = outcome(cluster.connect(), "SELECT pg_typeof(v)::text FROM t11 LIMIT 1")
        assert kinds == [("timestamp without time zone",)], f"a file of nulls changed the type to {kinds}"


@case
def silt_load_makes_no_key_that_drops_nanoseconds():
    """Two rows of one microsecond are either both kept or refused. Other times are loaded as before."""
    fine = ["2020-01-01 00:00:00.000000100", "2020-01-01 00:00:00.000000200"]
    whole = ["1970-01-01 00:00:00.000001", "1970-01-01 00:00:00.000002"]

    def nanoseconds(*values, **options):
        return parquet({"n": [1, 2], "v": pa.array(values, pa.timestamp("ns"))}, row_group_size=1, **options)

    loads = [
        ("csv", "\n".join(["v", *fine]).encode(), "v", fine),
        ("json", "".join(f'{{"v": "{time}"}}' for time in fine).encode(), "v", fine),
        ("csv", f"v\n{whole[0]}000\n{whole[1]}000".encode(), "v", whole),
        ("parquet", nanoseconds(1000, 1200), "v", None),
        ("parquet", nanoseconds(1000, 2000), "v", whole),
        ("parquet", nanoseconds(1000, 2000, use_deprecated_int96_timestamps=True), "v", whole),
        ("parquet", nanoseconds(1100, 2200), "n", whole),
    ]
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for n, (kind, body, key, right) in enumerate(loads):
            for texts in loaded_both_ways(cluster, bucket, f"t{n}", kind, [body], "--key", key):
                assert texts == right, f"load {n}, of {kind}, gave {texts} and not {right}"


# O-88


@case
def a_local_real_is_loaded_as_the_double_that_equals_it():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        cluster.connect().execute("CREATE TABLE t (v FLOAT8); CREATE TABLE t_local (v FLOAT8)")
        for texts in loaded_both_ways(cluster, bucket, "t", "parquet", [parquet({"v": pa.array([0.1], pa.float32())})]):
            assert texts == ["0.10000000149011612"], texts


@case
def a_parquet_variant_is_not_loaded_as_its_encoding():
    """The file's other columns can still be loaded."""
    with tempfile.NamedTemporaryFile() as file:
        duckdb.sql(f"""COPY (SELECT 1 AS id, '{{"a": 1}}'::JSON::VARIANT AS v) TO '{file.name}' (FORMAT parquet, USE_TMP_FILE false)""")
        body = file.read()
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        bucket.put("in/a", body)
        c = cluster.connect()
        c.execute("CREATE TABLE t (id INT PRIMARY KEY, v JSONB)")
        result = outcome(c, "COPY t FROM 's3://data/in' (FORMAT parquet)")
        assert result == "0A000", f"{result}, and it has {outcome(c, 'SELECT v FROM t')}"
        result = outcome(c, "COPY t (id) FROM 's3://data/in' (FORMAT parquet)")
        assert result == "COPY 1", result


@case
def a_header_matches_after_a_byte_order_mark():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for texts in loaded_both_ways(cluster, bucket, "t", "csv", ["\ufeffv,n\r\na,1\r\n".encode()]):
            assert texts == ["a"], f"a spreadsheet's file gave {texts}"


# O-101


@case
def an_export_keeps_the_padding_of_a_char():
    """What it writes is loaded again as the same key."""
    definition = "k CHAR(4) PRIMARY KEY, a CHAR(3)[], b BPCHAR"
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c = cluster.connect()
        c.execute(f"CREATE TABLE t ({definition}); CREATE TABLE u ({definition})")
        c.execute("INSERT INTO t VALUES ('', NULL, NULL), ('é', '{a,NULL}', 'b')")
        c.execute("COPY (SELECT * FROM t ORDER BY k) TO 's3://data/out'")
        (key,) = bucket.keys("out")
        written = pq.read_table(pa.BufferReader(bucket.s3.get_object(Bucket="data", Key=key)["Body"].read())).to_pydict()
        assert written == {"k": ["    ", "é   "], "a": [None, ["a  ", None]], "b": [None, "b"]}, written
        c.execute("COPY u FROM 's3://data/out' (FORMAT parquet)")
        rows = outcome(c, "SELECT k::text, a[1]::text FROM u WHERE k = 'é'")
        assert rows == [("é", "a")], rows


@case
def a_name_that_cannot_be_listed_is_no_internal_error():
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (n INT)")
        for n, name in enumerate(("a//b", "a/./b", "a\x01b")):
            bucket.put(f"in{n}/{name}", b"1\n")
            result = outcome(c, f"COPY t FROM 's3://data/in{n}'")
            assert result == "22023", f"{name!r} gave {result}"


@case
def a_parquet_map_is_loaded_into_text_as_json():
    body = parquet({"v": pa.array([[("a, b", "c")], None], pa.map_(pa.string(), pa.string()))})
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        cluster.connect().execute("CREATE TABLE t (v TEXT); CREATE TABLE t_local (v TEXT)")
        for texts in loaded_both_ways(cluster, bucket, "t", "parquet", [body]):
            assert texts == ['{"a, b":"c"}'], texts


@case
def silt_load_makes_a_column_for_a_list_of_large_unsigned_integers():
    body = parquet({"v": pa.array([[2**64 - 1, None]], pa.list_(pa.uint64()))})
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for texts in loaded_both_ways(cluster, bucket, "t", "parquet", [body]):
            assert texts == ["{18446744073709551615,NULL}"], texts


# O-111


@case
def a_map_inside_a_list_or_a_struct_is_loaded_into_text_as_json():
    ty, pairs = pa.map_(pa.string(), pa.string()), [("a, b", "c")]
    listed, held = pa.array([[pairs]], pa.list_(ty)), pa.array([{"m": pairs}], pa.struct([("m", ty)]))
    loads = ("TEXT", listed, ['[{"a, b":"c"}]']), ("TEXT", held, ['{"m":{"a, b":"c"}}']), ("TEXT[]", listed, None)
    with Bucket() as bucket, Cluster(*ALLOW) as cluster:
        for n, (column, values, expected) in enumerate(loads):
            cluster.connect().execute(f"CREATE TABLE t{n} (v {column}); CREATE TABLE t{n}_local (v {column})")
            for texts in loaded_both_ways(cluster, bucket, f"t{n}", "parquet", [parquet({"v": values})]):
                assert texts == expected, f"{values.type} gave {texts}"


# O-102


@case
def a_uuid_and_json_inside_a_parquet_struct_keep_their_forms():
    uuid = "00000000-0000-0000-0000-000000000001"
    with tempfile.NamedTemporaryFile() as file:
        query = f"SELECT 1 AS id, {{'u': '{uuid}'::UUID, 'j': '[1]'::JSON}} AS v"
        duckdb.sql(f"COPY ({query}) TO '{file.name}' (FORMAT parquet, USE_TMP_FILE false)")
        rows = loaded(file.read(), "id INT PRIMARY KEY, v JSONB", "SELECT v FROM t")
    assert rows == [({"u": uuid, "j": [1]},)], rows


@case
def an_update_on_conflict_keeps_the_sign_of_its_key():
    with Cluster() as cluster:
        c = cluster.connect()
        c.execute("CREATE TABLE t (k FLOAT8 PRIMARY KEY, n INT); INSERT INTO t VALUES ('-0', 1)")
        c.execute("INSERT INTO t VALUES (0, 2) ON CONFLICT (k) DO UPDATE SET n = excluded.n")
        rows = outcome(c, "SELECT k::text, n FROM t")
        assert rows == [("-0", 2)], rows
        c.execute("CREATE TABLE u (a INT, k REAL, n INT, m INT, PRIMARY KEY (a, k)); INSERT INTO u VALUES (1, 0, 1, 1)")
        c.execute("INSERT INTO u SELECT 1, k::real, 2 FROM (VALUES ('-0'), ('1')) s (k) ON CONFLICT (a, k) DO UPDATE SET n = excluded.n")
        rows = outcome(c, "SELECT k::text, n, m FROM u ORDER BY u.k")
        assert rows == [("0", 2, 1), ("1", 2, None)], rows
        c.execute("INSERT INTO t VALUES (0, 3) ON CONFLICT (k) DO UPDATE SET k = excluded.k, n = excluded.n")
        rows = outcome(c, "SELECT k::text, n FROM t")
        assert rows == [("0", 3)], f"a key that is assigned gave {rows}"
