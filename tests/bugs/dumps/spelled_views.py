"""The dumps of views that are grouped by a key: A-780, A-782 and A-799."""

from known import sql_case
from restores import CUSTOMERS, check_restores

JOINED = "FROM c JOIN o ON o.c = c.id GROUP BY c.id"
RARE_FORMS = [
    "SELECT x.name AS region, to_jsonb(x) AS customer, sum(n) AS total FROM c AS x JOIN o ON o.c = x.id GROUP BY x.id",
    f"SELECT c.name AS region, rank() OVER w AS place {JOINED} WINDOW w AS (ORDER BY c.credit)",
    f"SELECT c.name AS region, percentile_disc(c.credit::float8 / 10) WITHIN GROUP (ORDER BY n) AS low {JOINED}",
    f"(SELECT c.name AS region {JOINED}) ORDER BY c.credit",
    f"WITH c AS (SELECT c.id, c.name AS region, sum(n) AS total {JOINED}) SELECT c.*, count(*) AS x FROM c GROUP BY id, region, total",
]


def check(views, later=""):
    created = "".join(f"CREATE VIEW v{at} AS {view};" for at, view in enumerate(views))
    check_restores(CUSTOMERS + created + later, *(f"SELECT v::text FROM v{at} AS v ORDER BY 1" for at in range(len(views))))


@sql_case
def a_grouped_view_is_restored_whatever_its_aliases():
    check(RARE_FORMS)


@sql_case
def such_a_view_is_restored_with_a_name_too():
    check([view.replace(" AS region", "::name AS region") for view in RARE_FORMS])


@sql_case
def a_grouped_view_is_restored_after_a_column_is_renamed():
    views = f"SELECT c.name, sum(n) AS total {JOINED}", f"SELECT c.name, json_agg(n) AS totals {JOINED} ORDER BY credit"
    check(views, "ALTER TABLE c RENAME name TO full_name")


@sql_case
def a_view_that_needs_its_key_for_no_plain_column_is_restored():
    items = "to_jsonb(c)", "c::text", "row_to_json(c.*)::text", "percentile_disc(c.credit::float8 / 10) WITHIN GROUP (ORDER BY n)"
    views = [f"SELECT {item} AS x, sum(n) AS total FROM c JOIN (SELECT c AS id, n FROM o) AS o ON o.id = c.id GROUP BY c.id" for item in items]
    check([*views, f"SELECT rank() OVER w {JOINED} WINDOW w AS (ORDER BY c.credit)", f"(SELECT sum(n) {JOINED}) ORDER BY c.credit"])


@sql_case
def a_grouped_view_with_an_interval_of_one_field_is_restored():
    check([f"SELECT c.name, INTERVAL '1' DAY AS grace {JOINED}"])
