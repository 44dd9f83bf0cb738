"""The known issues are the bugs whose cases are expected to fail."""

import re
import unittest

from files import ROOT

BUG = r"\b[A-Z]{1,2}-\d+\b"


class KnownIssues(unittest.TestCase):
    def test_the_pages_name_each_open_bug_and_no_other(self):
        pages = (ROOT / "README.md").read_text() + (ROOT / "docs/known-issues.md").read_text()
        listed = re.findall(f"^{BUG}", (ROOT / "tests/bugs/open.txt").read_text(), re.M)
        self.assertEqual(set(re.findall(BUG, pages)), set(listed), "the first set is that of the two pages, and the second that of open.txt")
