"""The known issues are the bugs whose cases are expected to fail."""

import re
import unittest

from files import ROOT

BUG = r"\b[A-Z]-\d+\b"


class KnownIssues(unittest.TestCase):
    def test_the_page_names_each_open_bug_and_no_other(self):
        page = (ROOT / "README.md").read_text()
        listed = re.findall(f"^{BUG}", (ROOT / "tests/bugs/open.txt").read_text(), re.M)
        self.assertEqual(set(re.findall(BUG, page)), set(listed), "the first set is that of README.md, and the second that of open.txt")
