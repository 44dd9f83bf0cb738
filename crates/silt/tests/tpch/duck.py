"""Runs a JSON list of statements on DuckDB, and prints the rows of each, with their values joined by bars."""

import json
import sys

import duckdb

database = duckdb.connect()
answers = [database.execute(sql).fetchall() for sql in json.loads(sys.argv[1])]
shown = [["|".join("NULL" if value is None else str(value) for value in row) for row in rows] for rows in answers]
json.dump(shown, sys.stdout)
