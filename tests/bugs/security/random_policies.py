"""Random roles, policies and views, with PostgreSQL as the judge of every statement. SEED and STEPS choose another run."""

import os
import random
import threading

import psycopg

from harness import Cluster, Postgres, case, outcome, until
from known import SMALL

USERS = ("ann", "bob", "cy", "boss")
ROLES = (*USERS, "staff", "guests")
TEAMS = ("red", "blue", "green")
IDS = 24
SET_UP = (
    "CREATE ROLE staff; CREATE ROLE guests",
    "GRANT CREATE ON SCHEMA public TO PUBLIC",
    "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO PUBLIC",
    "CREATE TABLE docs (id INT PRIMARY KEY, team TEXT, n INT, who VARCHAR(20))",
    "CREATE TABLE members (k INT PRIMARY KEY, who TEXT, team TEXT)",
    "ALTER TABLE docs OWNER TO boss; ALTER TABLE docs ENABLE ROW LEVEL SECURITY",
    "CREATE VIEW v1 AS SELECT * FROM docs; CREATE VIEW v2 AS SELECT * FROM v1",
    "CREATE VIEW teams AS SELECT who AS member, team AS name FROM members",
    "CREATE POLICY p0 ON docs FOR SELECT USING (team = current_setting('app.team'))",
)
ON_DOCS = (
    "{team} = current_setting('app.team')",
    "{team} = (SELECT current_setting('app.team', true))",
    "{n} = nullif(current_setting('app.n'::text, true), '')::int",
    "current_setting('app.n')::smallint = {n}",
    "{who} = current_user",
    "{docs}.{who} = session_user OR {n} IS NULL",
    "{n} > {k}",
    "{team} = ANY (string_to_array(current_setting('app.teams'), ','))",
    "pg_has_role('staff', 'USAGE') AND {n} <> {k}",
    "{team} IN (SELECT {mteam} FROM {members} WHERE {mwho} = current_user)",
    "{team} NOT IN (SELECT name FROM teams WHERE member = current_user)",
    "EXISTS (SELECT FROM {members} m WHERE m.{mteam} = {docs}.{team} AND m.{mwho} = current_user AND k >= {n})",
    "EXISTS (SELECT FROM teams WHERE name = {team} AND member = {who})",
    "{n} < (SELECT count(*) FROM {members} WHERE {mwho} = current_user)",
    "true",
    "false",
)
ON_MEMBERS = ("{mwho} = current_user", "k > {k}", "{mteam} <> current_setting('app.team')")
# Each has the columns id, team, n and who under those names.
QUERIES = (
    "SELECT * FROM {r} ORDER BY 1",
    "SELECT * FROM {r} WHERE id = {id}",
    "SELECT count(*), sum({n}), min(id) FROM {r}",
    "SELECT {team}, count(*), sum({n}) FROM {r} WHERE id > {k} GROUP BY 1 ORDER BY 1",
    "SELECT {team}, count(*), sum({n}) FROM {r} GROUP BY 1 ORDER BY 1",
    "SELECT id FROM {r} ORDER BY id DESC LIMIT 2",
    "SELECT count(*) FROM {r} WHERE 100 / (id - {id}) > 0",
    "SELECT {team}, sum(100 / (id - {id})) FROM {r} GROUP BY 1 ORDER BY 1",
    "SELECT count(*) FROM {r} a JOIN {r} b ON a.id = b.id + 1",
    "SELECT g::int FROM generate_series(0, 5) g WHERE EXISTS (SELECT FROM {r} WHERE {n} = g) ORDER BY 1",
    "SELECT k, (SELECT count(*) FROM {r} d WHERE d.{team} = m.{mteam}) FROM {members} m ORDER BY 1",
    "SELECT k, d.id FROM {members} m LEFT JOIN {r} d ON d.id = m.k ORDER BY 1",
    "WITH w AS (SELECT id FROM {r}) SELECT (SELECT max(id) FROM w), count(*) FROM w",
)


class Comparison:
    def __init__(self, cluster, postgres, seed, conditions):
        self.conditions = conditions
        self.cluster, self.postgres, self.random, self.log = cluster, postgres, random.Random(seed), [f"seed {seed}"]
        self.names = {name: name for name in ("docs", "members", "team", "n", "who")} | {"mteam": "team", "mwho": "who"}
        self.snapshot, self.counts = None, {"some rows": 0, "errors": 0, "past": 0}
        for server in (cluster, postgres):
            server.connect().execute("; ".join(f"CREATE USER {name}" for name in USERS))
        self.judges = {user: postgres.connect(user=user, prepare_threshold=None) for user in ("silt", *USERS)}
        self.connect()
        for statement in SET_UP:
            self.both("silt", statement)
        self.sessions["silt"][0].execute(
            "CREATE MATERIALIZED VIEW sums AS SELECT team, n, who, count(*) AS rows, sum(n) AS total FROM docs GROUP BY 1, 2, 3"
        )
        for _ in range(6):
            self.write()

    def connect(self):
        self.sessions = {user: [self.cluster.connect(i, user, prepare_threshold=1) for i in (0, 1)] for user in self.judges}

    def ask(self, session, statement):
        got = []
        until(lambda: got.append(outcome(session, statement)) or got[-1] != "40001", what=statement)
        return got[-1]

    def both(self, user, statement, session=None):
        self.log.append(f"{user}: {statement}")
        got = self.ask(session or self.random.choice(self.sessions[user]), statement)
        right = outcome(self.judges[user], statement)
        self.check(got == right, f"gave {got}, and PostgreSQL {right}")
        return got

    def check(self, holds, why):
        changes = [line for line in self.log[:-6] if not any(word in line for word in (": SE", ": RESET", ": WITH", ": DELETE"))]
        assert holds, "\n".join([*changes, *self.log[-6:], why])

    def filled(self, text, **more):
        return text.format(**self.names | {"k": self.random.randrange(5), "id": self.random.randrange(IDS)} | more)

    def write(self):
        pick, docs, members = self.random.choice, self.names["docs"], self.names["members"]
        ids, key = self.random.sample(range(IDS), 4), self.random.randrange(8)
        rows = [f"({id}, '{pick(TEAMS)}', {pick((0, 1, 2, 3, 4, 'NULL'))}, '{pick(USERS)}')" for id in ids[1:]]
        self.both("silt", f"DELETE FROM {docs} WHERE id IN {tuple(ids)}; INSERT INTO {docs} VALUES {', '.join(rows)}")
        row = f"({key}, '{pick(USERS)}', '{pick(TEAMS)}')"
        self.both("silt", f"DELETE FROM {members} WHERE k = {key}; INSERT INTO {members} VALUES {row}")

    def change_policy(self):
        pick = self.random.choice
        table, conditions = pick([("docs", self.conditions)] * 4 + [("members", ON_MEMBERS)])
        policy, roles = f"p{self.random.randrange(4)} ON {self.names[table]}", pick(("PUBLIC", "PUBLIC", *ROLES, "ann, guests"))
        using, kind = f"USING ({self.filled(pick(conditions))})", pick(("", "", "AS PERMISSIVE", "AS RESTRICTIVE"))
        create = f"DROP POLICY IF EXISTS {policy}; CREATE POLICY {policy} {kind} FOR SELECT TO {roles} {using}"
        switch = pick(("ENABLE", "ENABLE", "ENABLE", "DISABLE", "FORCE", "NO FORCE"))
        others = (f"ALTER POLICY {policy} {using}", f"ALTER POLICY {policy} TO {roles}", f"DROP POLICY {policy}")
        self.both(pick(("silt", "silt", "silt", "boss", "ann")), pick((create, create, create, *others)))
        self.both("silt", f"ALTER TABLE {self.names[table]} {switch} ROW LEVEL SECURITY")

    def change_rights(self):
        pick = self.random.choice
        user, group, view, on = pick(USERS), pick(("staff", "guests", "boss")), pick(("v1", "v2", "teams")), pick(("true", "false"))
        changes = (
            f"GRANT {group} TO {pick(USERS[:3])}",
            f"REVOKE {group} FROM {pick(USERS[:3])}",
            f"ALTER ROLE {user} {pick(('BYPASSRLS', 'NOBYPASSRLS', 'NOBYPASSRLS', 'INHERIT', 'NOINHERIT'))}",
            f"ALTER VIEW {view} OWNER TO {pick(('silt', *ROLES))}",
            f"ALTER VIEW {view} SET (security_invoker = {on})",
            f"ALTER VIEW {view} SET (security_barrier = {on})",
        )
        self.both("silt", pick(changes))

    def rename(self):
        what = self.random.choice(list(self.names))
        old, new = self.names[what], f"{what}{len(self.log)}"
        table = self.names["members" if what.startswith("m") else "docs"]
        self.both("silt", f"ALTER TABLE {old} RENAME TO {new}" if old == table else f"ALTER TABLE {table} RENAME {old} TO {new}")
        self.names[what] = new

    def reader(self):
        pick = self.random.choice
        user = pick(USERS)
        session, n = pick(self.sessions[user]), pick(("0", "1", "2", "3", " 2", "-1"))
        values = {"app.team": pick(TEAMS), "app.n": n, "app.teams": ",".join(self.random.sample(TEAMS, 2))}
        self.both(user, "; ".join(f"SET {name} = '{value}'" for name, value in values.items()), session)
        session.execute(f"SET plan_cache_mode = {pick(('auto', 'force_generic_plan', 'force_generic_plan'))}")
        session.execute(f"SET silt.distribute = {pick(('auto', 'auto', 'always'))}; SET silt.reuse_aggregates = {pick(('on', 'always'))}")
        return user, session

    def read(self):
        user, session = self.reader()
        for _ in range(3):
            relation = self.random.choice((self.names["docs"], self.names["docs"], "v1", "v2"))
            as_made = {} if relation == self.names["docs"] else {"team": "team", "n": "n", "who": "who"}
            got = self.both(user, self.filled(self.random.choice(QUERIES), r=relation, **as_made), session)
            self.counts["errors"] += got == "22012"
            self.counts["some rows"] += isinstance(got, list) and len(got) > 1

    def take_snapshot(self):
        """PostgreSQL keeps the rows that each reader then saw."""
        self.snapshot, judge = f"s{len(self.log)}", self.judges["silt"]
        self.log.append(f"silt: CREATE SNAPSHOT {self.snapshot}")
        assert self.ask(self.sessions["silt"][0], f"CREATE SNAPSHOT {self.snapshot}") == "CREATE SNAPSHOT"
        self.past_reader, _ = self.reader()
        connection = self.judges[self.past_reader]
        self.past_settings = [f"SET app.{it} = '{outcome(connection, f'SHOW app.{it}')[0][0]}'" for it in ("team", "n", "teams")]
        ids = [id for (id,) in connection.execute(f"SELECT id FROM {self.names['docs']}")]
        judge.execute(f"DROP TABLE IF EXISTS seen; CREATE TABLE seen AS SELECT * FROM {self.names['docs']} WHERE id = ANY ('{{{str(ids)[1:-1]}}}')")

    def read_the_past(self):
        """Of those rows, today's policies must pass the same as they would if the table had them today."""
        if not self.snapshot:
            return self.take_snapshot()
        judge, docs, query = self.judges["silt"], self.names["docs"], f"SELECT id FROM {self.names['docs']} ORDER BY 1"
        session = self.random.choice(self.sessions[self.past_reader])
        settings = "; ".join(self.past_settings)
        judge.execute(f"BEGIN; DELETE FROM {docs}; INSERT INTO {docs} TABLE seen; SET LOCAL SESSION AUTHORIZATION {self.past_reader}")
        judge.execute(settings)
        right = outcome(judge, query)
        judge.execute("ROLLBACK")
        session.execute(f"{settings}; SET silt.as_of = '{self.snapshot}'")
        self.log.append(f"{self.past_reader}: as of {self.snapshot}: {settings}; {query}")
        got = self.ask(session, query)
        session.execute("RESET silt.as_of")
        # A policy of then may ask about a right that has changed.
        self.check(got in (right, "42501"), f"gave {got}, and PostgreSQL {right}")
        self.counts["past"] += got == right
        self.snapshot = self.random.choice((self.snapshot, None))

    def fail(self):
        victim = self.random.choice(self.cluster.nodes())
        self.log.append(f"kill {victim['name']}")
        self.cluster.kill(victim)
        self.cluster.up()
        self.connect()

    def checkpoint(self):
        self.both("silt", "CHECKPOINT")


def compare(seed, steps, conditions, kinds):
    with Cluster(*SMALL) as cluster, Postgres() as postgres:
        it = Comparison(cluster, postgres, int(os.environ.get("SEED", seed)), conditions)
        weights = {it.read: 30, it.write: 6, it.change_policy: 10, it.change_rights: 8, it.rename: 2, it.checkpoint: 1} | kinds(it)
        for step in it.random.choices(list(weights), list(weights.values()), k=int(os.environ.get("STEPS", steps))):
            step()
        print(it.counts)
        assert it.counts["some rows"] and it.counts["errors"], it.counts
        return it.counts


@case
def random_policies_show_the_rows_that_postgresqls_do():
    compare(1, 200, ON_DOCS, lambda it: {it.fail: 1})


@case
def the_past_has_the_rows_that_pass_random_policies_of_then_and_of_today():
    # A view has today's definition in the past, so the past's judge knows the policies that read none.
    conditions = [condition for condition in ON_DOCS if "FROM teams" not in condition]
    assert compare(2, 120, conditions, lambda it: {it.read: 8, it.read_the_past: 12})["past"]


@case
def no_reader_sees_anothers_row_while_rows_and_policies_change_and_nodes_fail():
    """A secret begins with its team. A row changes both together, and each policy means the same in another way."""
    conditions = (
        "team = current_user",
        "team = current_setting('app.team')",
        "team IN (SELECT team FROM members WHERE who = current_user)",
    )
    with Cluster(*SMALL) as cluster:
        admin = cluster.connect()
        admin.execute("CREATE TABLE docs (id INT PRIMARY KEY, team TEXT, secret TEXT); CREATE TABLE members (who TEXT, team TEXT)")
        admin.execute("CREATE USER red; CREATE USER blue; GRANT SELECT ON docs, members TO red, blue")
        admin.execute("INSERT INTO members VALUES ('red', 'red'), ('blue', 'blue')")
        admin.execute("INSERT INTO docs SELECT g, t, t FROM generate_series(1, 100) g, LATERAL (SELECT CASE g % 2 WHEN 0 THEN 'red' ELSE 'blue' END) x (t)")
        admin.execute(f"ALTER TABLE docs ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON docs FOR SELECT USING ({conditions[0]})")
        admin.execute("CREATE MATERIALIZED VIEW counts AS SELECT team, secret, count(*) FROM docs GROUP BY 1, 2")
        addresses, stop, answers, wrong = [it["sql"] for it in cluster.nodes("query")], threading.Event(), {}, []

        def keep_running(user, statement, right):
            while not stop.is_set():
                try:
                    with psycopg.connect(f"postgresql://{user}@{random.choice(addresses)}/silt", autocommit=True) as session:
                        session.execute(f"SET app.team = '{user}'")
                        for _ in range(20):
                            cursor = session.execute(statement())
                            answers[user] = answers.get(user, 0) + 1
                            if right and (got := cursor.fetchall()) != right:
                                wrong.append(f"{user} got {got}")
                except psycopg.Error as error:
                    if (error.sqlstate or "08")[:2] not in ("08", "40", "53", "57"):
                        wrong.append(f"{user} got {error}")
                    stop.wait(0.05)

        other = "CASE team WHEN 'red' THEN 'blue' ELSE 'red' END"
        changes = (
            f"UPDATE docs SET team = {other}, secret = {other}",
            *(f"DROP POLICY p ON docs; CREATE POLICY p ON docs FOR SELECT USING ({it})" for it in conditions),
        )
        jobs = [("silt", lambda: random.choice(changes), None)]
        jobs += [(team, lambda: "SELECT secret, count(*) FROM docs GROUP BY 1", [(team, 50)]) for team in ("red", "blue")]
        threads = [threading.Thread(target=keep_running, args=job) for job in jobs]
        for thread in threads:
            thread.start()
        try:
            for victim in (cluster.leader, lambda: cluster.nodes("query")[0], lambda: cluster.nodes("delta")[0], None):
                before = dict(answers)
                until(lambda before=before: all(answers.get(user, 0) > before.get(user, 0) + 20 for user, *_ in jobs), what="answers")
                if victim:
                    cluster.kill(victim())
                    cluster.up()
        finally:
            stop.set()
            for thread in threads:
                thread.join()
        assert not wrong, wrong[:5]
