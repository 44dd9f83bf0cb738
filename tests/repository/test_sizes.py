"""No crate is so large that an edit to it makes for a long wait. See journal/build-time.md."""

import collections
import unittest

from files import ROOT, files

MAX_LINES = 30_000


class Sizes(unittest.TestCase):
    def test_no_crate_has_too_many_lines(self):
        crates = {path.parent for path in files() if path.name == "Cargo.toml"} - {ROOT}
        lines = collections.Counter()
        for path in files():
            if path.suffix == ".rs":
                crate = next(folder for folder in path.parents if folder in crates)
                lines[str(crate.relative_to(ROOT))] += path.read_bytes().count(b"\n")
        self.assertGreater(lines["crates/query"], 1_000, "the sources were not found")
        self.assertEqual({crate: count for crate, count in lines.items() if count > MAX_LINES}, {}, "split these")
