"""Points dbt's own test fixtures at the server that `run.py` has started."""

import os

import pytest

pytest_plugins = ["dbt.tests.fixtures.project"]


@pytest.fixture(scope="class")
def dbt_profile_target():
    return {
        "type": "postgres",
        "threads": 4,
        "host": "127.0.0.1",
        "port": int(os.environ["PGPORT"]),
        "user": "silt",
        "pass": "",
        "dbname": os.environ["PGDATABASE"],
    }
