"""Runs Apache Superset, unchanged, on a new Silt cluster and on PostgreSQL, and compares what its API says of the two.

    tests/superset/run.py target/debug/silt
"""

import argparse
import os
import secrets
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
sys.path.append(str(ROOT / "tests/differential"))

from servers import started  # noqa: E402

TIMEOUT_SECONDS = 1200
TABLES = """
CREATE SCHEMA shop;
CREATE TABLE shop.orders (
    id BIGSERIAL PRIMARY KEY, country VARCHAR(2) NOT NULL DEFAULT 'FR', amount NUMERIC(10,2), is_paid BOOLEAN, note TEXT,
    created_at TIMESTAMP NOT NULL
);
COMMENT ON TABLE shop.orders IS 'One row for each order';
COMMENT ON COLUMN shop.orders.amount IS 'With tax';
INSERT INTO shop.orders
SELECT n, (ARRAY['FR', 'DE', 'JP'])[n % 3 + 1], n * 1.25, n % 4 > 0, nullif('n' || n % 5, 'n0'), '2027-01-01'::timestamp + n * interval '5 hours'
FROM generate_series(1, 200) AS n;
CREATE TABLE shop.countries AS SELECT DISTINCT country FROM shop.orders;
CREATE VIEW shop.paid AS SELECT * FROM shop.orders WHERE is_paid;
"""


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("--port", type=int, default=18000, help="the first of 1,000 ports that it may use")
    options = parser.parse_args()
    with started(options.silt, options.port) as servers, servers.silt() as silt, servers.postgres() as postgres:
        silt.execute(TABLES)
        postgres.execute(TABLES)
        addresses = [f"postgresql://silt@127.0.0.1:{it.info.port}/{it.info.dbname}" for it in (silt, postgres)]
        variables = {"SUPERSET_HOME": servers.folder, "SUPERSET_SECRET_KEY": secrets.token_hex(32)}
        command = [ROOT / ".venv/superset/bin/python", HERE / "analyst.py", *addresses]
        with open(f"{servers.folder}/superset.log", "w+") as log:
            result = subprocess.run(command, env=os.environ | variables, stderr=log, timeout=TIMEOUT_SECONDS)
            log.seek(0)
            assert result.returncode == 0, log.read()[-10_000:]
        assert not servers.panics(), servers.panics()


if __name__ == "__main__":
    main()
