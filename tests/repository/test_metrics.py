"""docs/metrics.md has exactly the metrics of the code, and nothing else names any other."""

import re
import unittest

from files import ROOT

NAME = r"(?:silt|process)_\w+"


def in_code():
    kinds = {}
    for path in ROOT.glob("crates/*/src/**/*.rs"):
        code = path.read_text()
        # A counter's name may reach its macro through a variable.
        kinds |= dict.fromkeys(re.findall(rf'"({NAME}_total)"', code), "counter")
        kinds |= {name: kind for kind, name in re.findall(rf'\b(counter|gauge|histogram)!\(\s*"({NAME})"', code)}
    return kinds


class Metrics(unittest.TestCase):
    def test_the_reference_has_each_metric_with_its_kind(self):
        listed = re.findall(rf"^\| `({NAME})` \| (\w+) \| \S.* \|$", (ROOT / "docs/metrics.md").read_text(), re.MULTILINE)
        self.assertGreater(len(listed), 100)
        self.assertEqual(set(in_code().items()), set(listed), "the first set is the code's, and the second that of docs/metrics.md")

    def test_the_alerts_and_the_charts_name_only_metrics_that_exist(self):
        texts = [path.read_text() for pattern in ("examples/monitoring/*", "crates/console/page/*.js") for path in ROOT.glob(pattern)]
        named = {re.sub("_(bucket|count)$", "", name) for name in re.findall(rf"\b{NAME}", "\n".join(texts))}
        self.assertGreater(len(named), 10)
        self.assertEqual(named - set(in_code()), set())
