# Y-5: DDL that a filter keeps from the log shifts columns

**Found by** an independent test of connectors, by a model.

**How it showed.** Under `binlog_do_db`, a session in another database added a column. Its values landed in the next one.

**Cause.** Statements are filtered by their session's database. Extra columns were taken for hidden ones.

**Fix.** Every filter is refused, since a filtered `TRUNCATE` leaves no trace. Besides, each table map's types must suit the known columns, and extra ones are checked against the catalog. Requiring `binlog_row_metadata = FULL` would have stopped every server with default settings.

**Test.** `ddl_that_a_filter_keeps_from_the_log_shifts_no_columns`, `ddl_that_is_not_logged_spoils_no_later_rows`.

**Cost.** A server with a filter needs a restart without it.
