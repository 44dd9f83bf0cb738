"""The console, as a user has it in a browser."""

import contextlib
import http.client
import json
import os
import pathlib
import re
import signal
import subprocess
import sys
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

from rig import ALLOW, SILT, Browser, Bucket, Cluster, free_port, happens, outcome, running, until

ENDLESS = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000000) AS numbers (n)"
MARKUP = "<b id=bold>x</b>"


def run(browser, sql):
    browser.click("//nav/a[.='SQL']")
    browser.script("document.querySelector('.CodeMirror').CodeMirror.setValue(arguments[0])", sql)
    browser.click("//button[.='Run' and not(@disabled)]")


class OpenCluster(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        cls.cluster = cls.enterClassContext(Cluster("--zones", 3, "--set", "query_history.write_interval=200ms"))
        cls.admin = cls.enterClassContext(cls.cluster.connect())
        cls.browser = cls.enterClassContext(Browser())
        cls.address = cls.cluster.nodes("query")[0]["console"]

    def setUp(self):
        self.browser.errors()
        self.browser.open(f"http://{self.address}/")

    def test_it_shows_the_nodes_and_live_charts(self):
        for words in ("zone-3", "leader", "delta-3", "query-2"):
            self.browser.expect("[aria-label=Nodes]", words)
        self.admin.execute("CREATE TABLE busy (k INT PRIMARY KEY)")
        waiting = {"Changes a second", "Query waits", "Delta, of its budget", "Cache hits"}

        def all_have_moved():
            self.admin.execute("INSERT INTO busy SELECT generate_series(1, 500); SELECT sum(k % 3) FROM busy; SELECT k FROM busy")
            waiting.difference_update([it for it in waiting if re.search("[1-9]", self.browser.text(f"[aria-label='{it}'] .u-value"))])
            return not waiting

        until(all_have_moved, 120, "each chart to have a value")
        self.assertEqual(self.browser.errors(), [])

    def test_the_editor_has_a_grid_and_a_chart_and_text_stays_text(self):
        browser = self.browser
        run(browser, f"""CREATE TABLE "{MARKUP}" AS SELECT '{MARKUP}' || n AS "{MARKUP}", n AS "n{MARKUP}" FROM generate_series(1, 3) AS numbers (n);
                         CREATE VIEW seen AS SELECT 1; TABLE "{MARKUP}" """)
        browser.expect("[aria-label=Result]", f"{MARKUP}3\t3")
        browser.expect("[aria-label=Chart] .bars", f"{MARKUP}2")
        self.assertIsNone(browser.script("return document.querySelector('b')"))
        run(browser, f"""SELECT DATE '2027-01-01' + n, n * n AS "{MARKUP}" FROM generate_series(1, 9) AS numbers (n)""")
        browser.expect("[aria-label=Chart] .u-legend", MARKUP)
        for large in ("SELECT * FROM generate_series(1, 100000000)", "SELECT repeat('x', 20000000)"):
            run(browser, large)
            browser.expect("[aria-label=Editor]", "only the first rows")
        run(browser, "CREATE SNAPSHOT before_it")
        browser.expect("[aria-label=Result]", "Done.")
        run(browser, f"SELECT '{MARKUP}'::int")
        browser.expect("[aria-label=Editor] .error", MARKUP)

        browser.click("//nav/a[.='Data']")
        for title, words in [("Tables", MARKUP), ("Views", "seen"), ("Snapshots", "before_it"), ("Sources", "None.")]:
            browser.expect(f"[aria-label={title}]", words)
        browser.click("//nav/a[.='Queries']")
        browser.expect("[aria-label='Latest failures']", f"SELECT '{MARKUP}'::int")
        self.assertIsNone(browser.script("return document.querySelector('b')"))
        self.assertEqual(browser.errors(), [])

    def test_it_cancels_a_query_on_another_node_and_stops_its_own(self):
        with self.cluster.connect(1, options="-c statement_timeout=200s") as victim, ThreadPoolExecutor() as pool:
            ended = pool.submit(outcome, victim, ENDLESS)
            self.browser.click("//nav/a[.='Queries']")
            self.browser.click(f"//tr[td='{ENDLESS}']//button[.='Cancel']")
            self.assertEqual(ended.result(60), "57014")
        count = "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = %s"
        run(self.browser, ENDLESS)
        until(lambda: outcome(self.admin, count, [ENDLESS]) == [(1,)])
        self.browser.click("//button[.='Stop']")
        until(lambda: outcome(self.admin, count, [ENDLESS]) == [(0,)])

    def test_the_editor_says_which_writes_were_saved(self):
        self.admin.execute("CREATE TABLE pets (n INT)")
        one, two = "INSERT INTO pets VALUES (1)", "INSERT INTO pets VALUES (2), (2)"
        for sql, said, saved in [
            (f"{two}; SELECT 1/0", ["Rolled back: 2 rows."], 0),
            (f"BEGIN; {one}", ["Rolled back: 1 row."], 0),
            (f"BEGIN; {one}; COMMIT; {two}; SELECT 1/0", ["Done: 1 row.", "Rolled back: 2 rows."], 1),
            (f"BEGIN; {one}; ROLLBACK; {two}", ["Rolled back: 1 row.", "Done: 2 rows."], 3),
            (f"BEGIN; {one}; SAVEPOINT s; {two}; ROLLBACK TO s; COMMIT", ["may have been rolled back: 2 rows."], 4),
            (f"{one}; SELECT * FROM generate_series(1, 100000000)", ["may have been rolled back: 1 row."], 4),
        ]:
            run(self.browser, sql)
            for words in said:
                self.browser.expect("[aria-label=Result]", words)
            self.assertEqual(outcome(self.admin, "SELECT count(*) FROM pets"), [(saved,)], sql)

    def test_the_editor_says_that_a_script_may_have_gone_on_after_a_copy_to_stdout(self):
        run(self.browser, "COPY (SELECT 1) TO STDOUT; CREATE TABLE after_copy (k INT)")
        self.browser.expect("[aria-label=Editor] .error", "may have run, and been committed")

    def test_a_list_says_that_it_is_cut(self):
        script = "return import('./server.js').then(it => it.firstRows('VALUES (1), (2), (3)', arguments[0], words => told.push(words))).then(it => [it.rows.length, told])"
        self.browser.expect("[aria-label=Nodes]", "leader")
        said = [self.browser.script(f"const told = []; {script}", most) for most in (2, 3)]
        self.assertEqual(said, [[2, ["Only the first 2 are shown."]], [3, []]])

    def test_a_picture_that_a_selection_holds_is_marked_as_old(self):
        self.admin.execute("CREATE TABLE selected (k INT)")
        self.browser.click("//nav/a[.='Data']")
        self.browser.expect("[aria-label=Tables]", "selected")
        self.browser.script("getSelection().selectAllChildren(document.querySelector('[aria-label=Tables] tbody'))")
        self.admin.execute("ALTER TABLE selected RENAME TO renamed")
        self.browser.expect("[aria-label=Tables] .stale", "selected")
        self.browser.expect("[aria-label=Tables]", "out of date")
        self.browser.script("getSelection().removeAllRanges()")
        self.browser.expect("[aria-label=Tables] > div:not(.stale)", "renamed")

    def test_a_chart_has_the_numbers_of_its_grid(self):
        run(self.browser, "VALUES ('a', 9007199254740993), ('b', -9007199254740993), ('c', 0.0004)")
        for words in "9007199254740993", "0.0004":
            self.browser.expect("[aria-label=Chart] .bars", words)
        starts = self.browser.script("return [...document.querySelectorAll('.bars div')].map(it => it.style.marginLeft)")
        self.assertEqual(starts, ["50%", "0%", "50%"])
        run(self.browser, "VALUES (DATE '2027-01-01', 'east', 1), (DATE '2027-01-01', 'west', 9)")
        self.browser.expect("[aria-label=Result]", "west")
        self.assertIsNone(self.browser.script("return document.querySelector('[aria-label=Chart]')"))

    def test_a_reload_keeps_the_role(self):
        self.admin.execute("CREATE USER bob")
        browser = self.enterContext(Browser())
        browser.open(f"http://{self.address}/#login")
        browser.fill("//input[@name='user']", "bob")
        browser.click("//form/button")
        browser.click("//nav/a[.='SQL']")
        browser.send("/refresh")
        browser.expect("header", "Log out bob")

    def test_a_picture_is_marked_as_old_while_its_node_is_silent(self):
        self.browser.expect("[aria-label=Nodes]", "leader")
        node = self.cluster.nodes("query")[0]
        self.cluster.signal(node, signal.SIGSTOP)
        try:
            self.browser.expect("[aria-label=Nodes] .stale", "leader")
            self.browser.expect("[aria-label=Nodes]", "out of date")
        finally:
            self.cluster.signal(node, signal.SIGCONT)
        until(lambda: not self.browser.text(".stale") and all(it["state"] == "up" for it in self.cluster.nodes()), 120)

    def test_cancel_spares_a_later_query_of_the_same_session(self):
        later = ENDLESS.replace("7", "8")
        active = "FROM pg_stat_activity WHERE state = 'active' AND query = %s"
        with self.cluster.connect(1, options="-c statement_timeout=200s") as victim, ThreadPoolExecutor(1) as pool:
            first, second = pool.submit(outcome, victim, ENDLESS), pool.submit(outcome, victim, later)
            self.browser.click("//nav/a[.='Queries']")
            self.browser.expect("[aria-label=Running]", ENDLESS)
            # A selection freezes the list.
            self.browser.script("getSelection().selectAllChildren(document.querySelector('[aria-label=Running] tbody'))")
            outcome(self.admin, f"SELECT pg_cancel_backend(pid) {active}", [ENDLESS])
            self.assertEqual(first.result(60), "57014")
            until(lambda: outcome(self.admin, f"SELECT count(*) {active}", [later]) == [(1,)])
            self.browser.click(f"//tr[td='{ENDLESS}']//button[.='Cancel']")
            self.browser.expect("[aria-label=Running]", "already ended")
            self.assertEqual(outcome(self.admin, f"SELECT pg_cancel_backend(pid) {active}", [later]), [(True,)])
            self.assertEqual(second.result(60), "57014")

    def test_the_page_of_another_site_can_neither_read_it_nor_act_through_it(self):
        script = json.dumps({"user": "silt", "password": "", "sql": "CREATE ROLE stranger"})
        port, folder = free_port(), self.enterContext(tempfile.TemporaryDirectory())
        pathlib.Path(folder, "index.html").write_text(f"<iframe src='http://{self.address}/'></iframe>")
        with running([sys.executable, "-m", "http.server", "--bind=127.0.0.1", f"--directory={folder}", str(port)], port):
            self.browser.open(f"http://127.0.0.1:{port}/")
            send = """const [url, body, mode] = arguments, headers = {"content-type": "application/json"};
                      return fetch(url, {method: "POST", body, mode, headers}).then(reply => reply.text(), () => "")"""
            for mode in ("cors", "no-cors"):
                self.assertEqual(self.browser.script(send, f"http://{self.address}/sql", script, mode), "")
            self.assertIn("frame-ancestors", " ".join(self.browser.errors()))
        other_name = self.address.replace("127.0.0.1", "other.test")
        self.browser.open(f"http://{other_name}/")
        self.browser.expect("body", "reach the console as localhost")

        def status(host, **origin):
            with contextlib.closing(http.client.HTTPConnection(self.address)) as connection:
                connection.request("POST", "/sql", script, {"Host": host, "Content-Type": "application/json", **origin})
                return connection.getresponse().status

        refused = [status(other_name, Origin=f"http://{other_name}"), status(self.address, Origin=f"http://127.0.0.1:{port}"), status(self.address)]
        self.assertEqual(refused, [403] * 3)
        made = "SELECT count(*) FROM silt.roles WHERE name = 'stranger'"
        self.assertEqual(outcome(self.admin, made), [(0,)])
        self.assertEqual((status(self.address, Origin=f"http://{self.address}"), outcome(self.admin, made)), (200, [(1,)]))


class LastingEffects(unittest.TestCase):
    def test_the_editor_does_not_call_them_rolled_back(self):
        self.enterContext(mock.patch.dict(os.environ))
        self.enterContext(mock.patch.object(Bucket, "port", free_port()))
        bucket, cluster, browser = self.enterContext(Bucket()), self.enterContext(Cluster(*ALLOW)), self.enterContext(Browser())
        admin = self.enterContext(cluster.connect())
        admin.execute("CREATE TABLE t (k INT)")
        browser.open(f"http://{cluster.nodes('query')[0]['console']}/")
        for sql, said in [
            ("INSERT INTO t VALUES (1); ALTER SYSTEM SET folding = off", "Rolled back: 1 row.,Done."),
            ("INSERT INTO t VALUES (1); COPY (SELECT 1 AS k) TO 's3://data/out/' (FORMAT parquet)", "Rolled back: 1 row.,Done: 1 row."),
            ("COPY t FROM 's3://data/out/' (FORMAT parquet)", "Rolled back: 1 row."),
        ]:
            run(browser, f"{sql}; TABLE misspelled")
            browser.expect("[aria-label=Editor] .error", "42P01")
            self.assertEqual(browser.text("[aria-label=Result]"), said)
        self.assertEqual([outcome(admin, "SHOW folding"), outcome(admin, "TABLE t")], [[("off",)], []])
        self.assertTrue(bucket.keys("out/"))


class SilentNode(unittest.TestCase):
    """The page is on the first query node, and the victim on the second."""

    def setUp(self):
        self.pool = self.enterContext(ThreadPoolExecutor(1))
        self.cluster, self.browser = self.enterContext(Cluster("--query-nodes", 3)), self.enterContext(Browser())
        self.nodes = self.cluster.nodes("query")
        self.victim = self.cluster.connect(1, options="-c statement_timeout=300s")
        self.first = self.pool.submit(outcome, self.victim, ENDLESS)
        self.browser.open(f"http://{self.nodes[0]['console']}/#queries")
        self.browser.expect("[aria-label=Running]", ENDLESS)

    def pause(self, node):
        self.cluster.signal(node, signal.SIGSTOP)
        self.addCleanup(self.cluster.signal, node, signal.SIGCONT)

    def hold_the_list(self):
        self.browser.script("getSelection().selectAllChildren(document.querySelector('[aria-label=Running] tbody'))")

    def click_cancel(self):
        self.browser.click(f"//tr[td='{ENDLESS}']//button[.='Cancel']")

    def test_cancel_spares_a_query_that_begins_while_it_waits(self):
        second = self.pool.submit(outcome, self.victim, ENDLESS.replace("7", "8"))
        self.hold_the_list()
        self.pause(self.nodes[2])
        self.click_cancel()
        # If the paused node is already down, nothing waits for it, and the click itself ends the first query.
        if not happens(self.first.done, 1):
            self.victim.cancel()
            if happens(second.done, 0.5):
                self.skipTest("the click and the client's own cancel came together")
        self.assertEqual(self.first.result(60), "57014")
        until(lambda: not self.browser.text("[aria-label=Running] button:disabled"), 120, "the click to be answered")
        self.assertFalse(happens(second.done, 1))

    def test_its_statement_is_not_called_ended_and_each_panel_says_that_it_is_left_out(self):
        name = self.nodes[1]["name"]
        self.hold_the_list()
        self.pause(self.nodes[1])
        for _ in "while it is silent", "once it is down":
            self.click_cancel()
            until(lambda: not self.browser.text("[aria-label=Running] button:disabled"), 120, "the click to be answered")
            self.assertRegex(self.browser.text("[aria-label=Running] .failure"), f"does not answer|{name} is down")
            self.browser.expect("[aria-label=Running]", "its sessions are left out")
            self.browser.expect("[aria-label=Running]", f"{name} is down, so its sessions")
        self.browser.click("//nav/a[.='Overview']")
        self.browser.expect("[aria-label='Query waits']", f"nothing from {name}.")


class LockedCluster(unittest.TestCase):
    def test_a_role_logs_in_over_tls_and_has_only_its_own_rights(self):
        folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        subprocess.run([SILT, "certs", "--dir", folder / "certs"], check=True, capture_output=True)
        (folder / "password").write_text("first")
        cluster = self.enterContext(Cluster("--certs", folder / "certs/node", "--admin-password-file", folder / "password"))
        with cluster.connect(password="first") as admin:
            admin.execute("CREATE USER ann PASSWORD 'second'; CREATE TABLE secrets (k INT); CREATE TABLE hers (k INT); GRANT SELECT ON hers TO ann")
        browser = self.enterContext(Browser())
        browser.open(f"https://{cluster.nodes('query')[1]['console']}/")
        for user, password, words in [("silt", "", 'failed for user "silt"'), ("ann", "first", 'failed for user "ann"'), ("ann", "second", "Log out ann")]:
            browser.fill("//input[@name='user']", user)
            browser.fill("//input[@name='password']", password)
            browser.click("//form/button")
            browser.expect("body", words)
        browser.expect("[aria-label='Query waits']", "pg_read_all_stats")
        browser.click("//nav/a[.='Data']")
        browser.expect("[aria-label=Tables]", "hers")
        self.assertNotIn("secrets", browser.text("body"))
        run(browser, "TABLE secrets")
        browser.expect("[aria-label=Editor] .error", "42501")
        browser.click("//button[@id='log-out']")
        browser.expect("#login", "Password")
