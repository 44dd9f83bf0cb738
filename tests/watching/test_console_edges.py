"""The console under double clicks, lost nodes, long scripts and odd values."""

import itertools
import signal
import unittest
from concurrent.futures import ThreadPoolExecutor

from rig import Browser, Cluster, happens, outcome, until
from test_console import ENDLESS, run

RUN = "//button[.='Run' and not(@disabled)]"
CENTER = """const box = document.evaluate(arguments[0], document).iterateNext()?.getBoundingClientRect();
            return box && [box.x + box.width / 2, box.y + box.height / 2]"""


class Page(unittest.TestCase):
    def setUp(self):
        self.pool = self.enterContext(ThreadPoolExecutor(2))
        self.cluster, self.browser = self.enterContext(Cluster()), self.enterContext(Browser())
        self.admin = self.cluster.connect(1)
        self.browser.open(f"http://{self.cluster.nodes('query')[0]['console']}/")

    def place_of(self, path):
        until(lambda: self.browser.script(CENTER, path), 120, path)
        return self.browser.script(CENTER, path)

    def send_input(self, kind, **event):
        self.browser.send("/goog/cdp/execute", cmd=f"Input.dispatch{kind}Event", params=event)

    def click_again(self, place, count=2):
        """The system counts the clicks, so a test may take its time between the two."""
        for step in "mousePressed", "mouseReleased":
            self.send_input("Mouse", type=step, x=place[0], y=place[1], button="left", clickCount=count)

    def test_a_double_click_or_a_held_key_writes_once(self):
        self.admin.execute("CREATE TABLE t (n INT)")

        def rows():
            self.place_of(RUN)
            return outcome(self.admin, "SELECT count(*) FROM t")[0][0]

        run(self.browser, "INSERT INTO t VALUES (1)")
        self.browser.expect("[aria-label=Result]", "Done: 1 row.")
        self.click_again(self.place_of(RUN))
        counts = [rows()]
        self.browser.script("document.querySelector('.CodeMirror').CodeMirror.focus()")
        for is_held in False, True:
            self.send_input("Key", type="rawKeyDown", key="Enter", windowsVirtualKeyCode=13, modifiers=2, autoRepeat=is_held)
            counts.append(rows())
        self.click_again(self.place_of(RUN), count=1)
        self.assertEqual([*counts, rows()], [1, 2, 2, 3])

    def test_a_double_click_signals_only_the_session_that_was_aimed_at(self):
        texts, ends = [ENDLESS, ENDLESS.replace("7", "8")], []
        self.browser.click("//nav/a[.='Queries']")
        for text in texts:
            victim = self.cluster.connect(1, options="-c statement_timeout=300s")
            ends.append(self.pool.submit(outcome, victim, text))
            self.browser.expect("[aria-label=Running]", text)
        self.browser.click(f"//tr[td='{texts[0]}']//button[.='Cancel']")
        self.assertEqual(ends[0].result(60), "57014")
        # If the list was drawn again before the statement had ended, it stands still for as long as the pointer is on a button.
        self.send_input("Mouse", type="mouseMoved", x=0, y=0)
        until(lambda: texts[0] not in self.browser.text("[aria-label=Running]"), 120, "the rows to move")
        self.click_again(self.place_of(f"//tr[td='{texts[1]}']//button[.='Terminate']"))
        self.assertFalse(happens(ends[1].done, 2))
        victim.cancel()
        self.assertEqual(ends[1].result(60), "57014")

    def test_a_run_whose_node_dies_is_left_in_doubt(self):
        self.admin.execute("CREATE TABLE t (n INT)")
        run(self.browser, f"BEGIN; INSERT INTO t VALUES (1); COMMIT; {ENDLESS}")
        until(lambda: outcome(self.admin, "TABLE t") == [(1,)], 120)
        self.cluster.signal(self.cluster.nodes("query")[0], signal.SIGKILL)
        self.browser.expect("[aria-label=Editor] .error", "writes may have been saved")

    def test_errors_cuts_and_odd_values_show_where_they_are(self):
        browser, start = self.browser, "SELECT '🦀🦀🦀🦀🦀🦀🦀🦀🦀🦀';\n" * 150
        for last, words in ("SELECT misspelled;\nSELECT 1", "Line 151: "), ("SELECT 1 / 0", "Statement 151: "):
            run(browser, start + last)
            browser.expect("[aria-label=Editor] .error", words)
            browser.expect("[aria-label=Result] h3", "Statement 150")
        full = f"SELECT {', '.join(itertools.repeat('n', 100))} FROM generate_series(1, 1000) AS numbers (n)"
        for script, words in ("SELECT generate_series(1, 10001); SELECT 1", "First 10,000 rows"), (f"{full}; SELECT 1", "Cut off before"):
            run(browser, script)
            browser.expect("[aria-label=Result] > p", words)
        run(browser, "SELECT E'a\\rb' AS returned")
        browser.expect("[aria-label=Result]", "returned")
        cell = "const it = document.querySelector('[aria-label=Result] td'); return [it.textContent, getComputedStyle(it.children[0], ':before').content]"
        self.assertEqual(browser.script(cell), ["a\rb", '"␍"'])

    def test_a_role_that_may_not_read_the_table_sees_the_kind_of_its_materialized_view(self):
        self.admin.execute("CREATE USER bob; CREATE TABLE t (k INT PRIMARY KEY, n INT)")
        self.admin.execute("CREATE MATERIALIZED VIEW sums AS SELECT n, count(*) FROM t GROUP BY n")
        self.admin.execute("GRANT SELECT ON sums TO bob")
        self.browser.click("//button[@id='log-out']")
        self.browser.fill("//input[@name='user']", "bob")
        self.browser.click("//form/button")
        self.browser.expect("header", "Log out bob")
        self.browser.click("//nav/a[.='Data']")
        self.browser.expect("[aria-label=Views]", "sums\tmaterialized view")
