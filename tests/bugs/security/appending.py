"""A role that has `INSERT` and lacks `UPDATE` adds rows, and replaces none."""

import psycopg

from harness import case, outcome
from writes import cluster, run


def with_rights(rights):
    owner = cluster().connect()
    owner.execute("CREATE TABLE trail (id INT PRIMARY KEY, what TEXT); INSERT INTO trail VALUES (1, 'original')")
    owner.execute(f"CREATE USER appender; GRANT {rights} ON trail TO appender")
    return owner, cluster().connect(1, user="appender")


def copied(connection, columns, data):
    try:
        with connection.cursor().copy(f"COPY trail ({columns}) FROM STDIN (FORMAT csv)") as copy:
            copy.write(data)
    except psycopg.Error as error:
        return error.sqlstate
    return "COPY"


def expect_rows(owner, *due):
    rows = outcome(owner, "SELECT * FROM trail ORDER BY id")
    assert rows == list(due), f"the table has {rows}"


@case
def the_right_to_insert_replaces_no_row():
    owner, appender = with_rights("INSERT")
    for statement, due in [
        ("INSERT INTO trail VALUES (1, 'replaced')", "23505"),
        ("INSERT INTO trail SELECT i, 'replaced' FROM generate_series(-50000, 1) i", "23505"),
        ("INSERT INTO trail VALUES (5, 'a'), (5, 'b')", "23505"),
        ("INSERT INTO trail VALUES (5, 'a'); INSERT INTO trail VALUES (5, 'b')", "23505"),
        ("INSERT INTO trail VALUES (2, 'second')", "INSERT 0 1"),
        ("INSERT INTO trail VALUES (1, 'replaced'), (3, 'third') ON CONFLICT DO NOTHING", "INSERT 0 1"),
    ]:
        got = outcome(appender, statement)
        assert got == due, f"{statement} gave {got}"
    got = copied(appender, "id, what", "9,new\n1,replaced\n"), copied(appender, "id, what", "4,fourth\n")
    assert got == ("23505", "COPY"), f"the two copies gave {got}"
    expect_rows(owner, (1, "original"), (2, "second"), (3, "third"), (4, "fourth"))
    owner.execute("GRANT UPDATE ON trail TO appender; DELETE FROM trail WHERE id > 1")
    appender.execute("INSERT INTO trail VALUES (1, 'replaced')")
    expect_rows(owner, (1, "replaced"))


@case
def the_right_to_insert_replaces_no_row_that_comes_before_its_commit():
    owner, appender = with_rights("INSERT")
    assert run(appender, "BEGIN", "INSERT INTO trail VALUES (2, 'late')") and run(owner, "INSERT INTO trail VALUES (2, 'first')")
    done = outcome(appender, "COMMIT")
    assert done == "23505", f"the commit gave {done}"
    owner.execute("GRANT UPDATE ON trail TO appender")
    assert run(appender, "BEGIN", "INSERT INTO trail VALUES (1, 'replaced')") and run(owner, "REVOKE UPDATE ON trail FROM appender")
    done = outcome(appender, "COMMIT")
    assert done == "42501", f"the commit after the revocation gave {done}"
    expect_rows(owner, (1, "original"), (2, "first"))


@case
def a_copy_adds_a_key_again_only_after_deleting_it():
    owner, appender = with_rights("INSERT, DELETE")
    for data, due in [
        ("7,,t\n1,replaced,f\n", "23505"),
        ("1,,t\n1,a,f\n1,b,f\n", "23505"),
        ("1,,t\n1,again,f\n2,gone,f\n2,,t\n", "COPY"),
    ]:
        got = copied(appender, "id, what, _deleted", data)
        assert got == due, f"{data!r} gave {got}"
    expect_rows(owner, (1, "again"))
