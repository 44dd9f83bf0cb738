"""The demo's dashboard and its buttons. With PICTURE=docs/demo.png, this also takes the README's picture."""

import os
import re
import subprocess
import tempfile
import unittest

from rig import SILT, Browser, until

CONTROLS = "[aria-label='Break it']"


class Demo(unittest.TestCase):
    def test_the_figures_go_on_while_nodes_are_killed_and_added(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        line = [SILT, "demo", f"--dir={folder}", "--port=9000"]
        demo = self.enterContext(subprocess.Popen(line, stdout=subprocess.PIPE, text=True))
        self.addCleanup(demo.communicate)
        self.addCleanup(demo.terminate)
        url = next(found[1] for line in demo.stdout if (found := re.search(r"console, at (\S+),", line)))
        browser = self.enterContext(Browser())
        browser.open(url)

        def expect_new_orders():
            first = browser.text(".figure")
            until(lambda: browser.text(".figure") != first, 120, "the figures to change")

        def press(node, label, then):
            browser.click(f"//*[@aria-label='{node}']/button[.='{label}']")
            browser.expect(f"{CONTROLS} .{then}", node)

        browser.expect("[aria-label='Orders by status']", "refunded")
        expect_new_orders()
        for node in ("query-1", "delta-1"):
            press(node, "Kill", then="down")
            expect_new_orders()
            expect_new_orders()
            press(node, "Start", then="up")
        browser.click("//button[.='Add a query node']")
        browser.expect(f"{CONTROLS} .up", "query-3")
        press("log-2", "Kill", then="down")
        expect_new_orders()
        expect_new_orders()
        self.assertEqual(browser.errors(), [])
        if path := os.environ.get("PICTURE"):
            browser.save_picture(path)
