"""Names that are swapped under a transaction, and quotes that seem to tell a delimiter."""

import subprocess
from pathlib import Path

from answers_and_files import SWAP, TWINS
from harness import SILT, Cluster, case, outcome
from operator_cases import SMALL
from storage import ALLOW, Bucket


def use_after_a_swap(statement):
    with Cluster(*SMALL) as cluster:
        db, other = cluster.connect(), cluster.connect()
        other.execute(f"{TWINS}; INSERT INTO u VALUES (9, 'secret'); CREATE USER bob")
        db.execute("BEGIN; INSERT INTO t VALUES (1, 'for bob')")
        other.execute(SWAP)
        endings = [outcome(db, it) for it in (statement, "COMMIT")]
        assert "40001" in endings, f"it ended with {endings}, and bob reads {outcome(cluster.connect(user='bob'), 'TABLE t')}"


@case
def a_swapped_name_is_not_granted():
    """A-436"""
    use_after_a_swap("GRANT SELECT ON t TO bob")


@case
def a_swapped_name_is_not_granted_control():
    use_after_a_swap("TRUNCATE t")


def write_across_two_renames(*between):
    with Cluster(*SMALL) as cluster:
        db, other = cluster.connect(), cluster.connect()
        other.execute("CREATE TABLE t (id INT PRIMARY KEY, v TEXT, v_new TEXT)")
        db.execute("BEGIN; INSERT INTO t (id, v) VALUES (1, 'a')")
        other.execute("ALTER TABLE t RENAME v TO v_old")
        endings = [outcome(db, it) for it in between]
        other.execute("ALTER TABLE t RENAME v_new TO v")
        endings += [outcome(db, it) for it in ("INSERT INTO t (id, v) VALUES (3, 'c')", "COMMIT")]
        assert "40001" in endings, f"it ended with {endings}, and its values are divided as {outcome(other, 'SELECT * FROM t ORDER BY id')}"


@case
def a_write_between_two_renames_hides_no_swap_of_columns():
    """A-437"""
    write_across_two_renames("INSERT INTO t (id) VALUES (2)")


@case
def a_write_between_two_renames_hides_no_swap_of_columns_control():
    write_across_two_renames()


def copy_tabs(value):
    with Bucket() as bucket, Cluster(*SMALL, *ALLOW) as cluster:
        db = cluster.connect()
        db.execute("CREATE TABLE t (k TEXT PRIMARY KEY, v TEXT)")
        bucket.put("a.tsv", f"a\t{value}\nb\tJones,Ann\n")
        got = [outcome(db, it) for it in ("COPY t FROM 's3://data/a.tsv' (FORMAT csv)", "SELECT * FROM t ORDER BY k")]
        assert got in (["22P04", []], ["COPY 2", [("a", value), ("b", "Jones,Ann")]]), f"a file of tabs gives {got}"


@case
def a_quote_does_not_settle_which_of_two_delimiters_a_file_has():
    """A-441"""
    copy_tabs('Smith,"Bob"')


@case
def a_quote_does_not_settle_which_of_two_delimiters_a_file_has_control():
    copy_tabs("Smith,Bob")


def load_prices(hotel):
    with Cluster(*SMALL) as cluster:
        file = Path(cluster.dir, "prices.csv")
        file.write_text(f"name;price, EUR\n{hotel};3,5\nKrone;4,0\n")
        line = [SILT, "load", "--dir", cluster.dir, "t", file, "--create"]
        done = subprocess.run(line, check=False, capture_output=True, text=True, timeout=120)
        got = outcome(cluster.connect(), "SELECT * FROM t ORDER BY 1")
        assert "--delimiter" in done.stderr or got == [(hotel, "3,5"), ("Krone", "4,0")], f"it exited with {done.returncode}, and has {got}"


@case
def a_pair_of_quotes_does_not_divide_a_file_of_semicolons_at_its_commas():
    """A-560"""
    load_prices('Hotel "Adler"')


@case
def a_pair_of_quotes_does_not_divide_a_file_of_semicolons_at_its_commas_control():
    load_prices("Hotel Adler")
