"""Runs several SQL cases in turn on one cluster and one PostgreSQL, which take longer to start than most such cases to run.

Each case has a process of its own, so its connections end with it. Then what it made is dropped. If the servers do not
look as they did when they were new, the next case gets new ones.
"""

import contextlib
import importlib
import os
import sys
import traceback

import psycopg

from harness import Cluster, Postgres, judge, lent_servers

ROLES = "SELECT rolname, rolsuper FROM pg_roles ORDER BY 1"
LISTS = [
    ROLES,
    "SELECT nspname, nspowner, nspacl::text FROM pg_namespace ORDER BY 1",
    "SELECT relname FROM pg_class ORDER BY 1",
    "SELECT count(*) FROM pg_default_acl",
    "SELECT count(*) FROM pg_description",
    "SELECT * FROM silt.sources",
]
DROPS = """
SELECT 'DROP SCHEMA ' || quote_ident(name) || ' CASCADE' FROM silt.schemas
WHERE name NOT IN ('public', 'pg_catalog', 'information_schema', 'silt')
UNION ALL
SELECT 'DROP ' || CASE relkind WHEN 'v' THEN 'VIEW' ELSE 'TABLE' END || ' IF EXISTS public.' || quote_ident(relname) || ' CASCADE'
FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = 'public' AND relkind IN ('r', 'v')
"""


def state(cluster, postgres):
    with cluster.connect() as silt, postgres.connect() as other:
        nodes = [(node["pid"], node["state"]) for node in cluster.nodes()]
        return nodes, [silt.execute(query).fetchall() for query in LISTS], other.execute(ROLES).fetchall()


def empty(cluster, postgres):
    with cluster.connect(options="-c statement_timeout=20s") as silt:
        for (drop,) in silt.execute(DROPS).fetchall():
            silt.execute(drop)
        silt.execute("ALTER SYSTEM SET folding = on")
    with postgres.connect(dbname="template1") as other:
        for (name,) in other.execute("SELECT quote_ident(datname) FROM pg_database WHERE NOT datistemplate").fetchall():
            other.execute(f"DROP DATABASE {name} WITH (FORCE)")
        other.execute("CREATE DATABASE postgres")


def is_as_new(servers, when_new):
    try:
        empty(*servers)
        return state(*servers) == when_new
    except (psycopg.Error, RuntimeError):
        traceback.print_exc()
        return False


def judge_in_a_child(name, report):
    importlib.import_module(name.partition(".")[0])
    if not (child := os.fork()):
        status = 1
        try:
            judge(name, report)
            status = 0
        finally:
            os._exit(status)
    if os.waitpid(child, 0)[1]:
        # It has no verdict, so a later one would be taken for its own.
        os._exit(1)


def main():
    report, *names = sys.argv[1:]
    module, function = names[0].split(".")
    options = getattr(importlib.import_module(module), function).shared_options
    while names:
        with contextlib.ExitStack() as stack:
            servers = lent_servers[options] = stack.enter_context(Cluster(*options)), stack.enter_context(Postgres())
            when_new = state(*servers)
            while True:
                print(f"--- {names[0]}")
                judge_in_a_child(names.pop(0), report)
                if not names:
                    # The end of the namespaces ends the servers.
                    os._exit(0)
                if not is_as_new(servers, when_new):
                    break
