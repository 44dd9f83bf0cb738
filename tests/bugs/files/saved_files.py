"""Files as programs and people save them. Each loads as it was meant or is refused with the cause, alike from a disk and a bucket."""

import contextlib
import gzip
import itertools
import json
import subprocess
from datetime import date, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq

from harness import SILT, Cluster, case, outcome
from storage import ALLOW, Bucket, parquet

NANOS = 1_700_000_000_000_000_000


class Refusal:
    """Stands for any refusal that has all these words."""

    def __init__(self, *words):
        self.words = words

    def __eq__(self, found):
        return isinstance(found, str) and all(word in found for word in self.words)

    def __repr__(self):
        return f"a refusal with {self.words}"


class Loader:
    def __init__(self, cluster, bucket):
        self.cluster, self.bucket, self.sql, self.numbers = cluster, bucket, cluster.connect(), itertools.count()

    def put(self, files):
        """Returns the name of a new folder, which is both on the disk and in the bucket."""
        folder = f"t{next(self.numbers)}"
        for name, content in files.items():
            body, path = content.encode() if isinstance(content, str) else content, Path(self.cluster.dir, folder, name)
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(body)
            self.bucket.put(f"{folder}/{name}", body)
        return folder

    def expect(self, right, files, definition, *options):
        """Loads one file, or a folder, both ways. With no definition, `--create` makes the table."""
        folder = self.put(files)
        for table, root in ((f"{folder}_local", self.cluster.dir), (folder, "s3://data")):
            if definition:
                self.sql.execute(f"CREATE TABLE {table} {definition}")
            source = f"{root}/{folder}/{next(iter(files)) if len(files) == 1 else ''}"
            line = [SILT, "load", "--dir", self.cluster.dir, table, source, *options, *([] if definition else ["--create"])]
            done = subprocess.run(line, capture_output=True, text=True, timeout=120, check=False)
            rows, self.said = outcome(self.sql, f"SELECT * FROM {table}"), done.stderr
            assert not done.returncode or rows in ([], "42P01"), f"a load that failed left {rows}"
            found = done.stderr if done.returncode else sorted(rows, key=repr)
            assert right == found, f"{source} with {options} gave {found!r:.400}, and not {right!r:.400}"

    def copy(self, files, definition, options):
        """The rows after a plain `COPY` of a folder, or its SQLSTATE."""
        table = self.put(files)
        self.sql.execute(f"CREATE TABLE {table} {definition}")
        result = outcome(self.sql, f"COPY {table} FROM 's3://data/{table}/' ({options})")
        return sorted(outcome(self.sql, f"SELECT * FROM {table}"), key=repr) if result.startswith("COPY") else result


@contextlib.contextmanager
def loader(*options):
    with Bucket() as bucket, Cluster(*ALLOW, "--query-nodes", 1, *options) as cluster:
        yield Loader(cluster, bucket)


def nanoseconds(*offsets):
    return pa.array([NANOS + offset for offset in offsets], pa.timestamp("ns"))


# Folders


@case
def partition_folders_keep_their_column():
    right = [(1, "eu"), (2, "us")]
    with loader() as it:
        for kind, content in (("parquet", lambda n: parquet({"id": [n]})), ("csv", "id\n{}\n".format), ("json", '{{"id": {}}}'.format)):
            files = {f"region=eu/part-0.{kind}": content(1), f"region=us/part-0.{kind}": content(2)}
            it.expect(right, files, "(id INT PRIMARY KEY, region TEXT)", "--format", kind)
            it.expect(right, files, None, "--format", kind)
            it.expect(Refusal('no column "region"', "--columns"), files, "(id INT)", "--format", kind)
            it.expect([(1,), (2,)], files, "(id INT)", "--format", kind, "--columns", "id")
            found = it.copy(files, "(id INT, region TEXT)", f"FORMAT {kind}{', HEADER' * (kind == 'csv')}")
            assert found == right, f"COPY of {kind} gave {found}"


@case
def the_values_of_partitions_are_unescaped_and_typed():
    files = {"Day=2026-03-04/city=S%C3%A3o%2FP/a.parquet": parquet({"id": [1]}), "Day=2026-03-05/city=__HIVE_DEFAULT_PARTITION__/a.parquet": parquet({"id": [2]})}
    right = [(1, date(2026, 3, 4), "São/P"), (2, date(2026, 3, 5), None)]
    with loader() as it:
        it.expect(right, files, None)
        it.expect(right, files, "(id INT, day DATE, city TEXT DEFAULT 'none')")
        it.expect([(1, "eu")], {"region=eu/a.parquet": parquet({"id": [1]})}, "(id INT, region TEXT)")
        it.expect([(1, "kept")], {"region=eu/a.parquet": parquet({"id": [1], "region": ["kept"]})}, None)
        it.expect([("eu", 1)], {"region=eu/a.csv": "1\n"}, "(region TEXT, id INT)", "--no-header")


@case
def uncommitted_parts_are_not_loaded():
    part, more = {"part-0.parquet": parquet({"id": [1]})}, parquet({"id": [1, 9]})
    with loader() as it:
        it.expect([(1,)], {**part, "_temporary/0/attempt_1/part-0.parquet": more, "_SUCCESS": ""}, "(id INT)")
        it.expect([(1,)], {**part, ".spark-staging-1/part-0.parquet": more}, None)
        it.expect(Refusal("Delta Lake"), {**part, "_delta_log/0.json": "{}"}, "(id INT)")
        it.expect(Refusal("_2026.parquet is ambiguous"), {**part, "_2026.parquet": more}, "(id INT)")
        it.expect([(1,), (9,)], {"_2026.parquet": more}, "(id INT)")


@case
def a_shells_wildcard_loads_no_uncommitted_part():
    with loader() as it:
        folder = Path(it.cluster.dir, it.put({"a.csv": "id\n1\n", "b.csv": "id\n2\n", "_temporary/0/c.csv": "id\n9\n"}))
        for pattern, right in (("*", Refusal("_temporary")), ("**/*.csv", Refusal("_temporary")), ("*.csv", "")):
            line = [SILT, "load", "--dir", it.cluster.dir, "t", "--create", "--format", "csv", *folder.glob(pattern)]
            found = subprocess.run(line, capture_output=True, text=True, check=False).stderr
            assert right == found, f"{pattern} gave {found!r}"
        assert outcome(it.sql, "SELECT id FROM t ORDER BY id") == [(1,), (2,)], "the rows are wrong"


@case
def the_markers_of_spark_are_passed_over():
    with loader() as it:
        for marker in ({".part-0.parquet.crc": b"crc\0\0\0\2\0abcd"}, {"_SUCCESS": '{"committer": "magic"}'}, {"_metadata": "PAR1"}):
            it.expect([(1,)], {"part-0.parquet": parquet({"id": [1]}), **marker}, "(id INT)")


@case
def a_folder_of_tsv_in_a_bucket_has_its_columns():
    with loader() as it:
        it.expect([(1, "a"), (2, "b")], {"a.tsv": "id\tv\n1\ta\n", "b.tsv": "id\tv\n2\tb\n"}, None, "--format", "csv")
        it.expect([(1, "a,b"), (2, "c")], {"a.TSV.GZ": gzip.compress(b"id\tv\n1\ta,b\n"), "b.csv": "v,id\nc,2\n"}, None, "--format", "csv")


@case
def the_files_of_a_folder_have_one_order_on_a_disk_and_in_a_bucket():
    with loader() as it:
        it.expect([(1, "last")], {"a.csv": "id,v\n1,first\n", "a/b.csv": "id,v\n1,last\n"}, None, "--key", "id", "--format", "csv")


@case
def an_export_that_lacks_a_part_is_not_loaded():
    with loader("--set", "load.export_object_bytes=1MiB") as it:
        it.sql.execute("COPY (SELECT g::bigint FROM generate_series(1, 500000) g) TO 's3://data/out/'")
        parts = {key[4:]: it.bucket.s3.get_object(Bucket="data", Key=key)["Body"].read() for key in it.bucket.keys("out/")}
        assert len(parts) > 2
        for lost in (0, 1, len(parts) - 1):
            rest = {name: part for number, (name, part) in enumerate(sorted(parts.items())) if number != lost}
            it.expect(Refusal(f"lacks part {lost}"), rest, "(g BIGINT)")


@case
def an_exported_numeric_is_loaded_as_a_number():
    with loader() as it:
        numbers = "VALUES (1.50::numeric, '{1.0,NULL}'::numeric[], '9'), (10, '{}', '10'), (1e40, NULL, NULL), (NULL, NULL, NULL)"
        queries = {"plain": f'SELECT * FROM ({numbers}) v (n, "A b", t)', "mean": "SELECT avg(g) AS n FROM generate_series(1, 2) g"}
        for name, query in queries.items():
            it.sql.execute(f"COPY ({query}) TO 's3://data/{name}/'")
            parts = {key.split("/")[1]: it.bucket.s3.get_object(Bucket="data", Key=key)["Body"].read() for key in it.bucket.keys(f"{name}/")}
            it.expect(sorted(outcome(it.sql, query), key=repr), parts, None)
        it.expect([(2,)], parts, "(n INT)")
        it.expect([("1.5000000000000000",)], parts, "(n TEXT)")
        it.expect(Refusal("--round-keys"), parts, "(n INT PRIMARY KEY)")


def with_range_index(values, name, start, stop, step):
    """As pandas writes a table whose index is evenly spaced."""
    index = {"kind": "range", "name": name, "start": start, "stop": stop, "step": step}
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"v": values}, metadata={"pandas": json.dumps({"index_columns": [index]})}), sink, row_group_size=2000)
    return sink.getvalue().to_pybytes()


@case
def an_index_that_pandas_keeps_in_the_footer_is_a_column():
    files = {"r=eu/a.parquet": with_range_index([5, 6], "id", 7, 9, 1), "r=us/a.parquet": with_range_index([8, 9], "id", 3, 0, -2)}
    with loader("--set", "load.task_input_bytes=4KiB") as it:
        it.expect([(5, 7, "eu"), (6, 8, "eu"), (8, 3, "us"), (9, 1, "us")], files, None, "--key", "id")
        it.expect(Refusal('no column "id"', "--columns"), files, "(v INT, r TEXT)")
        it.expect([(5,), (6,), (8,), (9,)], files, "(v INT)", "--columns", "v")
        many = range(10, 30010, 3)
        it.expect(sorted(((n, n) for n in many), key=repr), {"a.parquet": with_range_index(many, "id", 10, 30010, 3)}, "(id SERIAL PRIMARY KEY, v INT)")
        for index in ((None, 0, 2, 1), ("v", 5, 7, 1)):
            it.expect([(5,), (6,)], {"a.parquet": with_range_index([5, 6], *index)}, None)
        part = {"a.parquet": with_range_index([5, 6], "id", 0, 9, 1)}
        it.expect(Refusal('index "id"', "--columns"), part, None)
        it.expect([(5,), (6,)], part, "(v INT)", "--columns", "v")


@case
def an_interval_of_parquet_makes_a_column_of_intervals():
    with loader() as it:
        path = Path(it.cluster.dir, "duck.parquet")
        duckdb.execute(f"COPY (SELECT 1 AS id, INTERVAL '2 days 3 hours' AS took) TO '{path}'")
        it.expect([(1, timedelta(days=2, hours=3))], {"a.parquet": path.read_bytes()}, None)


# Dialects of CSV


@case
def a_quote_inside_a_field_joins_no_rows():
    with loader() as it:
        files = {"a.csv": 'id,item\n1,pipe 5" long\n2,valve\n3,pipe 7" long\n'}
        it.expect([(1, 'pipe 5" long'), (2, "valve"), (3, 'pipe 7" long')], files, None)
        it.expect([(1, 'the "best" one')], {"a.tsv": 'id\titem\n1\tthe "best" one\n'}, None)
        files = {"a.tsv": 'id\titem\n1\t"best" one\n'}
        it.expect(Refusal("row 1", "--quote"), files, "(id INT, item TEXT)")
        it.expect([(1, '"best" one')], files, None, "--quote", "")


@case
def a_large_object_is_divided_at_its_rows_whatever_quotes_it_has():
    items = ['5" long', "two\nlines; \"quoted\"", "plain"]
    spelled = [items[0], '"two\nlines; ""quoted"""', items[2]]
    text = '\ufeffthe "title\nitem;id\r\n' + "".join(f"{spelled[n % 3]};{n}\r\n" + "\n" * (n % 7 == 0) for n in range(60))
    with loader("--set", "load.task_input_bytes=50") as it:
        it.expect(sorted(((n, items[n % 3]) for n in range(60)), key=repr), {"a.csv": text}, "(id INT, item TEXT)", "--skip", "1")
        it.expect(Refusal("id, row 70:"), {"a.csv": text + "last;x\n"}, "(id INT, item TEXT)", "--skip", "1")


@case
def quotes_escaped_as_by_spark_are_not_garbled():
    with loader() as it:
        files = {"a.csv": 'id,note\n1,"say \\"hi\\" now"\n'}
        for definition in ("(id INT, note TEXT)", None):
            it.expect(Refusal("--escape"), files, definition)
            it.expect([(1, 'say "hi" now')], files, definition, "--escape", "\\")
        files = {"a.csv": 'id,note\n1,"a\\\\"\n'}
        it.expect(Refusal("ambiguous", "--escape"), files, "(id INT, note TEXT)")
        it.expect([(1, "a\\")], files, None, "--escape", "\\")
        it.expect([(1, "a\\\\")], files, None, "--escape", '"')
        it.expect([(1, "C:\\dir\\")], {"a.csv": 'id,note\n1,"C:\\dir\\"\n'}, None)


@case
def semicolons_do_not_make_one_column():
    with loader() as it:
        for text in ("id;v\n1;a\n", "id|v\n1|a\n", "id\tv\n1\ta\n", "sep=;\nid;v\n1;a\n", '"id";"v"\n1;"a"\n', "id, v\n1, a\n"):
            it.expect([(1, "a")], {"a.csv": text}, None)
        it.expect([("a;b",)], {"a.csv": "note\na;b\n"}, None)
        it.expect(Refusal("ambiguous", "--delimiter"), {"a.csv": "1;2,5\n"}, None, "--no-header")
        it.expect([(1, "2,5")], {"a.csv": "1;2,5\n"}, None, "--no-header", "--delimiter", ";")


@case
def a_byte_order_mark_is_not_part_of_a_key():
    right, table = [("A1", "é")], "(id TEXT PRIMARY KEY, v TEXT)"
    with loader() as it:
        for encoding in ("utf-8-sig", "utf-16"):
            it.expect(right, {"a.csv": "A1,é\r\n".encode(encoding)}, table, "--no-header")
            it.expect(right, {"a.json": '{"id": "A1", "v": "é"}'.encode(encoding)}, None)
        found = it.copy({"a": "\ufeffA1\té\n"}, table, "FORMAT text")
        assert found == right, f"the format text gave {found}"
        files = {"a.csv": "id,v\nA1,é\n".encode("cp1252")}
        for definition in (table, None):
            it.expect(Refusal("--encoding"), files, definition)
            it.expect(right, files, definition, "--encoding", "windows-1252")
        it.expect(Refusal("gzip"), {"a.csv": gzip.compress(b"id,v\n")}, table)


@case
def a_quoted_empty_field_fits_the_guessed_type():
    with loader() as it:
        it.expect([(1, 5, "a"), (2, None, "")], {"a.csv": '"id","n","v"\n"1","5","a"\n"2","",""\n'}, None)
        it.expect([("0000-01-01", "2016-12-31 23:59:60")], {"a.csv": "d,t\n0000-01-01,2016-12-31 23:59:60\n"}, None)
        it.expect([(1, 5), (2, None)], {"a.csv": "id,n\n1,5\n2,NA\n"}, None, "--null", "NA")


@case
def a_blank_last_line_is_passed_over():
    with loader() as it:
        it.expect([(1, "a")], {"a.csv": "id,v\n1,a\n\n"}, "(id INT, v TEXT)")
        it.expect([(1, "a"), (2, "b")], {"a.csv": "\nID ,v,\n1,a,\n \n2,b,\n,,\n\r\n"}, "(id INT PRIMARY KEY, v TEXT)")
        # With one column, that is how a null is written.
        it.expect([(1,), (None,)], {"a.csv": "id\n1\n\n"}, "(id INT)")
        it.expect([(1,)], {"a.csv": "id\n1\n\n"}, "(id INT PRIMARY KEY)")
        it.expect(Refusal("row 2", "1 field where 2"), {"a.csv": "id,v\n1,a\n2\n"}, "(id INT, v TEXT)")


@case
def a_header_is_matched_by_name_wherever_its_file_is():
    with loader() as it:
        it.expect([(1, "a", 7)], {"a.csv": "V\na\n"}, "(id SERIAL PRIMARY KEY, v TEXT, n INT DEFAULT 7)")
        it.expect([(2, "b")], {"a.csv": "v,id,_deleted\na,1,f\nb,2,\n,1,t\n"}, "(id INT PRIMARY KEY, v TEXT)")
        it.expect(Refusal('no column "x"'), {"a.csv": "id,x\n1,a\n"}, "(id INT)")
        it.expect(Refusal("no name for field 2"), {"a.csv": "id,\n1,a\n"}, "(id INT)")
        it.expect([(0, "a")], {"a.csv": ",v\n0,a\n"}, None)
        files = {"a.csv": "Sales,\n,\nid,v\n1,a\n"}
        for definition in (None, "(id INT, v TEXT)"):
            it.expect(Refusal("--skip"), files, definition)
        it.expect([(1, "a")], files, None, "--skip", "2")
        found = it.copy({"a": "b,a\n1,2\n"}, "(a INT, b INT)", "FORMAT csv, HEADER")
        assert found == "22P04", f"COPY took swapped columns by position, and gave {found}"


@case
def a_first_row_is_not_taken_for_the_header():
    files = {"a.csv": "1,a\n2,b\n"}
    with loader() as it:
        it.expect(Refusal("--no-header", "--header"), files, None)
        it.expect([(1, "a"), (2, "b")], files, None, "--no-header")
        it.expect([(2, "b")], files, None, "--header")
        it.expect([("de", 1.5, 2)], {"a.csv": "country,2025,2026\nde,1.5,2\n"}, None)
        it.expect([(1, 2)], {"a.csv": "id,2026\n1,2\n"}, None)


@case
def a_header_gives_no_right_to_delete():
    with loader() as it:
        it.sql.execute("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1); CREATE USER adder; GRANT SELECT, INSERT, UPDATE ON t TO adder")
        url = f"postgresql://adder@{it.cluster.nodes('query')[0]['sql']}"
        for text, error in (("id,_deleted\n1,t\n", "42501"), ("id\n2\n", "")):
            path = f"{it.cluster.dir}/{it.put({'a.csv': text})}"
            done = subprocess.run([SILT, "load", "--url", url, "t", path], capture_output=True, text=True, check=False)
            assert error in done.stderr and bool(done.returncode) == bool(error), f"{text!r} gave {done.stderr!r}"
        assert outcome(it.sql, "SELECT id FROM t ORDER BY id") == [(1,), (2,)], "the rows are wrong"


@case
def what_a_client_copies_is_read_by_the_rules_of_postgresql():
    with loader() as it:
        it.sql.execute("CREATE TABLE t (k NUMERIC(3,1) PRIMARY KEY, v TEXT, d DATE)")

        def copy(text, options=""):
            try:
                with it.sql.cursor().copy(f"COPY t FROM STDIN (FORMAT csv{options})") as sink:
                    sink.write(text)
            except psycopg.Error as error:
                return error.sqlstate
            return outcome(it.sql, "SELECT * FROM t")

        found = [copy('1.25,a"\n"b,04.03.2026\n'), copy("1,a,\n\n"), copy('1,a,""\n'), copy("1;a;\n"), copy("", ", DETECT")]
        assert found == [[(Decimal("1.3"), "a\nb", date(2026, 4, 3))], "22P04", "22007", "22P02", "0A000"], found


# Values


@case
def a_date_whose_order_is_unknown_is_refused():
    march, november, table = date(2026, 3, 4), date(2026, 11, 25), "(d DATE)"
    with loader() as it:
        for files in ({"a.csv": "d\n04.03.2026\n"}, {"a.json": '{"d": "4/3/26"}'}, {"a.parquet": parquet({"d": ["04-03-2026"]})}):
            it.expect(Refusal("row 1", "ambiguous", "--date-order"), files, table)
            it.expect([(march,)], files, table, "--date-order", "dmy")
        it.expect([(november,), (march,)], {"a.csv": "d\n03/04/2026\n11/25/2026\n"}, table)
        it.expect([(march,)] * 2, {"a.csv": "d\n2026/03/04\n4 Mar 2026\n"}, table)
        files = {"a.csv": "d\n04.03.2026\n25.11.2026\n"}
        it.expect(Refusal("row 2", "--date-order dmy"), files, table)
        it.expect([(november,), (march,)], files, None, "--date-order", "dmy")
        it.expect([("04.03.2026",), ("25.11.2026",)], files, None)
        assert "--date-order" in it.said, f"it made text of dates, and said {it.said!r}"


@case
def a_guessed_type_merges_no_keys():
    with loader() as it:
        for first, second in (("1.1", "1.10"), ("10e4", "1e5"), ("-0", "0"), ("2026-03-04 08:00:00Z", "2026-03-04 10:00:00+02")):
            it.expect([(first, 1), (second, 2)], {"a.csv": f"code,v\n{first},1\n{second},2\n"}, None, "--key", "code")
        it.expect([("1.1",), ("1.10",)], {"a.json": '{"code": 1.1}\n{"code": 1.10}'}, None, "--key", "code")
        it.expect([(1.1,), (1.25,)], {"a.csv": "code\n1.10\n1.25\n"}, None, "--key", "code")


@case
def no_key_is_rounded_to_fit_its_column():
    noon = datetime.fromisoformat("2026-03-04 12:00")
    loads = [
        ("NUMERIC(5,1)", {"a.csv": "k\n1.11\n"}, {"a.csv": "k\n1.10\n"}),
        ("REAL", {"a.json": '{"k": 16777217}'}, {"a.json": '{"k": 16777216}'}),
        ("DATE", {"a.csv": "k\n2026-03-04 10:00\n"}, {"a.csv": "k\n2026-03-04 00:00\n"}),
        ("TIMESTAMP", {"a.csv": "k\n2026-03-04 10:00+02\n"}, {"a.csv": "k\n2026-03-04 10:00Z\n"}),
        ("TIMESTAMP(0)", {"a.csv": "k\n2026-03-04 10:00:00.1\n"}, {"a.parquet": parquet({"k": [noon]})}),
        ("INT", {"a.parquet": parquet({"k": [1.2]})}, {"a.parquet": parquet({"k": [1.0]})}),
        ("FLOAT8", {"a.parquet": parquet({"k": [2**53 + 1]})}, {"a.parquet": parquet({"k": [2**53]})}),
        ("NUMERIC(5,1)", {"a.parquet": parquet({"k": [1.11]})}, {"a.parquet": parquet({"k": [Decimal("1.10")]})}),
        ("DATE", {"a.parquet": parquet({"k": [noon]})}, {"a.parquet": parquet({"k": [noon.replace(hour=0)]})}),
    ]

    class OneRow:
        __eq__ = lambda _, found: isinstance(found, list) and len(found) == 1

    with loader() as it:
        for ty, rounded, exact in loads:
            it.expect(Refusal("row 1", "--round-keys"), rounded, f"(k {ty} PRIMARY KEY)")
            it.expect(OneRow(), exact, f"(k {ty} PRIMARY KEY)")
        it.expect([(Decimal("1.1"),)], loads[0][1], "(k NUMERIC(5,1) PRIMARY KEY)", "--round-keys")
        it.expect([(Decimal("1.1"),)], loads[0][1], "(k NUMERIC(5,1))")


@case
def int96_keys_with_nanoseconds_are_not_merged():
    def files(*offsets):
        return {"a.parquet": parquet({"at": nanoseconds(*offsets)}, use_deprecated_int96_timestamps=True, store_schema=False)}

    whole = [(datetime.fromisoformat(f"2023-11-14 22:13:20.00000{n}"),) for n in (1, 2)]
    with loader() as it:
        it.expect(Refusal("nanosecond"), files(100, 200), None, "--key", "at")
        it.expect(Refusal("nanosecond"), files(100, 200), "(at TIMESTAMP PRIMARY KEY)")
        it.expect(whole, files(1000, 2000), None, "--key", "at")
        it.expect(whole, files(1100, 2200), None)


@case
def a_version_in_nanoseconds_keeps_the_newer_row():
    table = """(id INT PRIMARY KEY, "At" TIMESTAMP, v TEXT) WITH (version_column = '"At"')"""
    at = datetime.fromisoformat("2023-11-14 22:13:20.000009")

    def files(*offsets):
        return {"a.parquet": parquet({"id": [1, 1], "At": nanoseconds(*offsets), "v": ["new", "old"]})}

    with loader() as it:
        it.expect(Refusal("nanosecond"), files(900, 200), table)
        it.expect(Refusal("nanosecond"), files(900, 200), table.replace('"At"', "at"))
        it.expect(Refusal("nanosecond"), {"a.csv": "id,At,v\n1,2023-11-14 22:13:20.0000004,new\n"}, table)
        it.expect([(1, at, "new")], files(9000, 2000), table)
        it.expect([(1, at, "new")], files(9900, 2200), table, "--round-keys")


@case
def floats_in_a_bucket_keep_their_digits():
    files = {"a.parquet": parquet({"price": pa.array([123456.78], pa.float32()), "ref": [1234567890123456.0]})}
    with loader() as it:
        for table in ("(price NUMERIC(12,2), ref NUMERIC(20,0))", "(price NUMERIC, ref NUMERIC)"):
            it.expect([(Decimal("123456.78"), 1234567890123456)], files, table)
        it.expect([([Decimal("123456.78")],)], {"a.parquet": parquet({"v": pa.array([[123456.78]], pa.list_(pa.float32()))})}, "(v NUMERIC(12,2)[])")


@case
def parquet_is_converted_in_one_way_wherever_its_file_is():
    with loader() as it:
        it.expect([(2, 3)], {"a.parquet": parquet({"a": [Decimal("2.00")], "b": [3.0]})}, "(a INT, b INT)")
        it.expect(Refusal("42804"), {"a.parquet": parquet({"a": [1]})}, "(a BOOLEAN)")
        it.expect([(b"\x01", None)], {"a.parquet": parquet({"a": pa.array([b"\x01"], pa.binary_view()), "b": pa.nulls(1)})}, "(a BYTEA, b DATE)")
        it.expect([], {"a.parquet": parquet({"a": pa.array([], pa.int32())})}, None)


@case
def a_footer_that_counts_no_rows_loses_none():
    whole = parquet({"id": [1, 2, 3]})
    # The file's count of 3 is just before its list of one row group. That group's own is the last in the footer.
    of_file, of_group = whole.index(b"\x16\x06\x19\x1c") + 1, whole.rindex(b"\x16\x06\x26") + 1

    def counting(in_file, in_group):
        content = bytearray(whole)
        content[of_file], content[of_group] = 2 * in_file, 2 * in_group
        footer = pq.read_metadata(pa.BufferReader(bytes(content)))
        assert (footer.num_rows, footer.row_group(0).num_rows) == (in_file, in_group)
        return {"a.parquet": bytes(content)}

    with loader() as it:
        it.expect([(1,), (2,), (3,)], counting(0, 3), "(id INT)")
        for counts in ((4, 3), (0, 0), (2, 2), (4, 4)):
            it.expect(Refusal("rows"), counting(*counts), "(id INT)")
