"""Does an analyst's first tasks through Superset's REST API, on each of two databases, and requires the same answers.

It runs in Superset's own Python, which `run.py` starts. The requests go to the real application, without a socket.
"""

import contextlib
import json
import secrets
import sys

import flask_migrate
import prison
from superset.app import create_app
from superset.extensions import appbuilder, db, security_manager

REVENUE = {"expressionType": "SIMPLE", "aggregate": "SUM", "column": {"column_name": "amount"}, "label": "revenue"}
WEEK = {"columnType": "BASE_AXIS", "sqlExpression": "created_at", "label": "week", "timeGrain": "P1W", "expressionType": "SQL"}
FILTERS = [
    {"col": "created_at", "op": "TEMPORAL_RANGE", "val": "2027-01-03 : 2027-02-01"},
    {"col": "note", "op": "ILIKE", "val": "N%"},
    {"col": "is_paid", "op": "IS TRUE"},
]
CHARTS = {
    "totals": {"columns": ["country"], "metrics": ["count", REVENUE], "orderby": [[REVENUE, False]]},
    "top series": {
        "columns": [WEEK, "country"],
        "metrics": [REVENUE],
        "filters": FILTERS,
        "orderby": [[REVENUE, False], ["country", True]],
        "series_columns": ["country"],
        "series_limit": 2,
        "series_limit_metric": REVENUE,
    },
    "rows": {"columns": ["id", "amount", "note", "created_at"], "orderby": [["id", True]], "row_limit": 10},
}


class Superset:
    """A new installation, with its administrator logged in."""

    def __init__(self):
        app, password = create_app(), secrets.token_hex()
        app.config["WTF_CSRF_ENABLED"] = False
        with app.app_context(), contextlib.redirect_stdout(sys.stderr):
            flask_migrate.upgrade()
            appbuilder.add_permissions(update_perms=True)
            security_manager.sync_role_definitions()
            security_manager.add_user("admin", "A", "B", "admin@example.com", security_manager.find_role("Admin"), password)
            db.session.commit()
        self.client, self.headers = app.test_client(), {}
        token = self.post("security/login", username="admin", password=password, provider="db")["access_token"]
        self.headers = {"Authorization": f"Bearer {token}"}

    def get(self, path, **parameters):
        return self.answer(self.client.get(f"/api/v1/{path}", query_string=parameters, headers=self.headers))

    def post(self, path, **body):
        return self.answer(self.client.post(f"/api/v1/{path}", json=body, headers=self.headers))

    def delete(self, path):
        return self.answer(self.client.delete(f"/api/v1/{path}", headers=self.headers))

    @staticmethod
    def answer(response):
        assert response.status_code in (200, 201), f"{response.request.path}: {response.status} {response.text}"
        return response.json


def chart_data(superset, dataset, name, query):
    source = {"id": dataset, "type": "table"}
    context = json.dumps({"datasource": source, "queries": [query], "result_format": "json", "result_type": "full"})
    chart = superset.post("chart/", slice_name=name, datasource_id=dataset, datasource_type="table", query_context=context)
    [result] = superset.get(f"chart/{chart['id']}/data/")["result"]
    assert result["data"], f"{name} has no rows"
    return result["data"], result["coltypes"]


def explore(superset, name, address):
    superset.post("database/test_connection/", sqlalchemy_uri=address)
    database = superset.post("database/", database_name=name, sqlalchemy_uri=address)["id"]
    found = {"has the schema": "shop" in superset.get(f"database/{database}/schemas/")["result"]}
    tables = superset.get(f"database/{database}/tables/", q=prison.dumps({"schema_name": "shop"}))["result"]
    found["tables"] = [(table["value"], table["type"]) for table in tables]
    assert ("orders", "table") in found["tables"], tables
    details = superset.get(f"database/{database}/table_metadata/", schema="shop", name="orders")
    found["details"] = {part: details[part] for part in ("columns", "comment", "primaryKey", "foreignKeys", "indexes")}

    for table in ("orders", "paid"):
        dataset = superset.post("dataset/", database=database, schema="shop", table_name=table)["id"]
        columns = superset.get(f"dataset/{dataset}")["result"]["columns"]
        found[f"columns of {table}"] = sorted((it["column_name"], it["type"], it["is_dttm"]) for it in columns)
        found |= {f"{chart} of {table}": chart_data(superset, dataset, chart, query) for chart, query in CHARTS.items()}

    sql = "SELECT country, max(amount) AS amount FROM orders GROUP BY 1 ORDER BY 1"
    found["SQL Lab"] = superset.post("sqllab/execute/", database_id=database, schema="shop", sql=sql)["data"]
    dataset = superset.post("dataset/", database=database, schema="shop", table_name="largest", sql=sql)["id"]
    found["chart of a query"] = chart_data(superset, dataset, "largest", CHARTS["totals"])
    # Superset's own SQLite database cannot hold two datasets of one name.
    for dataset in superset.get("dataset/")["ids"]:
        superset.delete(f"dataset/{dataset}")
    return found


def main(silt, postgres):
    superset = Superset()
    theirs, ours = explore(superset, "postgres", postgres), explore(superset, "silt", silt)
    differing = [what for what in theirs if ours[what] != theirs[what]]
    assert not differing, "".join(f"\n{it}\n  Silt:       {ours[it]}\n  PostgreSQL: {theirs[it]}" for it in differing)
    print(f"Superset gives the same {len(ours)} answers for Silt as for PostgreSQL.")


if __name__ == "__main__":
    main(*sys.argv[1:])
