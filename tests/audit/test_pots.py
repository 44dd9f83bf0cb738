"""The checks of `cuts/pots.py` pass a right history, and catch each violation that is planted in one."""

import unittest

from cuts import pots
from test_rules import broken, op


def sums(batches, total=0):
    return [str(pots.ROWS), str(total), str(int(batches * pots.STEPS))]


class Pots(unittest.TestCase):
    def verdict(self, code, *reads):
        stirs = [op("stir", 0, code=code, tags=["UPDATE 1"] * pots.STEPS)]
        reads = [op("pots", 2 + 2 * i, promise="P98", rows=rows) for i, rows in enumerate(reads)]
        return broken(pots.check({"stir": stirs, "pots": reads}, None))

    def test_a_batch_in_doubt_may_come_late(self):
        self.assertEqual(self.verdict("40003", [sums(0)], [sums(1), sums(1)]), [])

    def test_a_stale_sum(self):
        self.assertEqual(self.verdict(None, [sums(0)]), ["P98"])
        self.assertEqual(self.verdict("40003", [sums(1)], [sums(0)]), ["P98"])

    def test_a_part_of_a_batch(self):
        self.assertEqual(self.verdict("40003", [sums(0.5)]), ["P98"])
        self.assertEqual(self.verdict(None, [sums(1, total=3)]), ["P98"])

    def test_a_rollup_differs_from_the_scan(self):
        self.assertEqual(self.verdict("40003", [sums(0), sums(1)]), ["P98"])

    def test_a_refused_batch_is_seen(self):
        self.assertEqual(self.verdict("57014", [sums(1)]), ["P45"])
