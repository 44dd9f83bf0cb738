"""What a test of the comparison of mirrors found. MYSQLD works as in source_mysql.py, but SET STATEMENT is for MariaDB alone."""

from harness import Cluster, case, happens, outcome, until
from source_failovers import expect_same_or_stopped, fail_over, wait_for_replica, with_a_replica
from source_mysql import PORT, URL
from source_mysql_history import TABLE, RestorableMysql, expect_no_copy, follow, mirrored, paused
from source_takeovers import NEW_PARTITION, PARTED, expect_same
from source_takeovers import mirrored as mirrored_postgres
from sources import SPELLED, rows, state


def roll_out_a_foreign_key(action):
    with with_a_replica() as (first, second, client):
        first.ask("CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (7); UPDATE t SET n = 7 WHERE id = 1")
        first.expect_mirror(client, "t")
        wait_for_replica(first, second)
        second.ask(f"SET sql_log_bin = 0; ALTER TABLE t ADD FOREIGN KEY (n) REFERENCES parent (id) ON DELETE {action}")
        fail_over(first, second)
        second.insert(3)
        until(lambda: state(client)[0] == "failed" or (len(rows(client, "t")) == 3 and state(client) == ("following", None)))
        second.ask("DELETE FROM parent" if action == "CASCADE" else "DELETE FROM t WHERE n = 7; DELETE FROM parent")
        expect_same_or_stopped(second, client)


@case
def a_cascade_that_only_the_new_primary_has_is_noticed():
    """A-410"""
    roll_out_a_foreign_key("CASCADE")


@case
def a_cascade_that_only_the_new_primary_has_is_noticed_control():
    """A-410"""
    roll_out_a_foreign_key("RESTRICT")


def fill_a_table_by_a_function(prefix, query="SELECT f() AS n"):
    with mirrored() as (origin, client):
        origin.ask("CREATE DATABASE other")
        origin.ask("DELIMITER //\nCREATE FUNCTION f() RETURNS int DETERMINISTIC BEGIN UPDATE shop.t SET n = 7; RETURN 1; END//", "other")
        origin.insert(3)
        origin.expect_mirror(client, "t")
        origin.ask(f"SET binlog_format = STATEMENT; {prefix} CREATE TABLE made {query}", "other")
        expect_same_or_stopped(origin, client)


@case
def a_logged_query_under_set_statement_is_noticed():
    """A-411"""
    fill_a_table_by_a_function("SET STATEMENT max_statement_time = 60 FOR")


@case
def a_logged_query_under_set_statement_is_noticed_control():
    """A-411"""
    fill_a_table_by_a_function("SET max_statement_time = 60;")


@case
def a_logged_query_of_values_is_noticed():
    """A-564"""
    fill_a_table_by_a_function("", "AS VALUES (f())")


@case
def a_logged_query_is_noticed_however_its_quotes_end():
    """A-743. Under the default mode, the first two have their queries within a quote. It is for MariaDB alone."""
    fill_a_table_by_a_function("SET sql_mode = 'NO_BACKSLASH_ESCAPES';", r"(a varchar(9) DEFAULT 'c:\') SELECT f() AS `'` -- `" + "\n")
    fill_a_table_by_a_function("SET sql_mode = 'ANSI_QUOTES';", r'("a\" int DEFAULT 1) SELECT f() AS `"` -- `' + "\n")
    fill_a_table_by_a_function("", "(a int DEFAULT 1) AUTO_INCREMENT=1.0SELECT f() AS n")


@case
def a_new_table_with_an_escaped_quote_causes_no_copy():
    """A-743"""
    with mirrored() as (origin, client):
        origin.ask(r"CREATE TABLE made (a int COMMENT 'one\'s table', b int COMMENT 'another\'s values')")
        expect_no_copy(origin, client, 3)


def write_to_an_admins_partition(is_open_before):
    with mirrored_postgres(PARTED) as (origin, owner, client):
        owner.execute("CREATE TABLE other (id int)")
        owner.execute("BEGIN; INSERT INTO other VALUES (1)" if is_open_before else "BEGIN")
        assert origin.ask(NEW_PARTITION) == "CREATE TABLE"
        owner.execute("INSERT INTO t VALUES (100); COMMIT")
        expect_same(client, owner, 20)


@case
def an_open_transaction_may_write_first_to_another_roles_partition():
    """A-412"""
    write_to_an_admins_partition(is_open_before=True)


@case
def an_open_transaction_may_write_first_to_another_roles_partition_control():
    """A-412"""
    write_to_an_admins_partition(is_open_before=False)


def roll_out_a_label(label):
    with with_a_replica() as (first, second, client):
        first.ask("ALTER TABLE t ADD s enum('old')")
        first.expect_mirror(client, "t")
        wait_for_replica(first, second)
        second.ask("SET sql_log_bin = 0; ALTER TABLE t MODIFY s enum('old', 'new')")
        with paused(client):
            fail_over(first, second)
            second.ask(f"INSERT INTO t VALUES (3, 3, '{label}')")
        assert happens(lambda: rows(client, "t") == second.ask("SELECT * FROM t"), 25), f"it is {state(client)}"


@case
def a_label_that_only_the_new_primary_has_leads_to_a_copy():
    """A-413"""
    roll_out_a_label("new")


@case
def a_label_that_only_the_new_primary_has_leads_to_a_copy_control():
    """A-413"""
    roll_out_a_label("old")


def compare_after_a_backlog(connections):
    with mirrored(table="CREATE TABLE t (id int PRIMARY KEY, body longtext)") as (origin, client):
        with paused(client):
            origin.ask(f"ALTER USER feeder WITH MAX_USER_CONNECTIONS {connections}")
            origin.ask("UPDATE t SET body = repeat(uuid(), 10000) WHERE id = 1;" * 60)
            origin.insert(3)
            origin.restart()
        until(lambda: outcome(client, "SELECT count(*) FROM t") == [(3,)])
        assert happens(lambda: state(client) == ("following", None), 30), f"it is {state(client)}"


@case
def a_comparison_ends_with_two_connections():
    """A-414"""
    compare_after_a_backlog(2)


@case
def a_comparison_ends_with_two_connections_control():
    """A-414"""
    compare_after_a_backlog(3)


def replace_a_server_in_a_pause(has_password):
    url = URL if has_password else URL.replace(f":{SPELLED}", "")
    with RestorableMysql() as first, RestorableMysql("--server-id=2", f"--port={PORT + 1}") as second, Cluster() as cluster:
        for server in first, second:
            server.ask(TABLE if has_password else f"{TABLE}; ALTER USER feeder IDENTIFIED BY ''")
        client = follow(first, cluster, url)
        second.insert(7)
        with paused(client):
            first.kill()
            second.restart(f"--port={PORT}")
            client.execute(f"ALTER SOURCE s CONNECTION '{url}'")
        until(lambda: state(client)[0] == "failed" or rows(client, "t") == second.ask("SELECT * FROM t"))
        assert state(client)[0] != "failed", f"it is {state(client)}"


@case
def a_url_with_no_password_may_be_given_again_in_a_pause():
    """A-415"""
    replace_a_server_in_a_pause(has_password=False)


@case
def a_url_with_no_password_may_be_given_again_in_a_pause_control():
    """A-415"""
    replace_a_server_in_a_pause(has_password=True)
