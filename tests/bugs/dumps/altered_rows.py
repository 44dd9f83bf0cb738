"""A view that has a whole row of a table which has been altered since."""

from known import sql_case
from restores import check_restores


@sql_case
def a_whole_row_is_restored_with_the_present_name_of_a_renamed_column():
    table = "CREATE TABLE t (id INT PRIMARY KEY, a INT); INSERT INTO t VALUES (1, 2)"
    check_restores(f"{table}; CREATE VIEW v AS SELECT a, to_jsonb(t) AS j FROM t; ALTER TABLE t RENAME a TO b", "SELECT * FROM v")
