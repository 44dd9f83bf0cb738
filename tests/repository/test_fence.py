"""Only the fence tells the log of new objects, so that none is published without having been confirmed."""

import re
import unittest

from files import ROOT, files

PUBLISHING = re.compile(r"Maintenance::(?:Swap|FinishCheckpoint|SavePin)\b|Op::Load\(")


class Publishing(unittest.TestCase):
    def test_only_the_fence_and_a_commit_publish_objects(self):
        sources = (path.relative_to(ROOT) for path in files() if path.suffix == ".rs")
        engine = [path for path in sources if path.parts[0] == "crates" and path.parts[2] == "src"]
        users = {str(path) for path in engine if path.parts[1] != "log" and PUBLISHING.search((ROOT / path).read_text())}
        # A commit takes its loads from the write set, which asks for their confirmation.
        self.assertEqual(users, {"crates/fence/src/publishing.rs", "crates/txn/src/commit/mod.rs"})
