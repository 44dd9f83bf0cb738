"""The README's known issues are the bugs whose cases are expected to fail."""

import re
import unittest

from files import ROOT

BUG = r"\b[A-Z]-\d+\b"


class KnownIssues(unittest.TestCase):
    def test_the_readme_names_each_open_bug_and_no_other(self):
        section = (ROOT / "README.md").read_text().split("\n## Known issues\n")[1].split("\n## ")[0]
        listed = re.findall(f"^{BUG}", (ROOT / "tests/bugs/open.txt").read_text(), re.M)
        self.assertEqual(set(re.findall(BUG, section)), set(listed), "the first set is the README's, and the second that of open.txt")
