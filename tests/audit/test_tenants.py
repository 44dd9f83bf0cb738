"""The checks of `tenants`, `appends`, `mosaics` and `leases` in `cuts/` pass a right history, and catch each violation that is planted in one."""

import unittest
from collections import defaultdict

from cuts import appends, leases, mosaics, tenants
from test_rules import broken, op

N = tenants.LOADS


class Tenants(unittest.TestCase):
    def verdict(self, role, groups, n=N, latest=None):
        model = tenants.Model()
        for k in range(N):
            model.commit([(k, (tenants.Cell(k, "new", 0, 0), 10 + k, None))], clerk=k)
        query = {"tenant": 1, "group": "'all'", "measure": "sum(amount)", "day": 0, "bands": (0, 4), "keys": []}
        read = op("tenant read", 2, role=role, groups={"all": groups}, n=n, latest=latest or n, **query)
        return broken(tenants.check(model, defaultdict(list, {"tenant read": [read]})))

    def test_each_role_has_its_own_answer(self):
        for role, groups in {"silt": (3, 33), "partner": (1, 10), "viewer": (1, 11), "clerk": (1, 12)}.items():
            self.assertEqual(self.verdict(role, groups), [])

    def test_a_key_with_two_rows(self):
        self.assertEqual(self.verdict("silt", (4, 43)), ["P16"])

    def test_the_rows_of_an_earlier_policy(self):
        self.assertEqual(self.verdict("clerk", (1, 11)), ["R1"])

    def test_a_stale_or_torn_clock(self):
        self.assertIn("P11", self.verdict("silt", (2, 21), n=N - 1))
        self.assertEqual(self.verdict("silt", (3, 33), latest=N + 1), ["P13"])


class Appends(unittest.TestCase):
    def verdict(self, items, kind="append", code=None):
        ops = {kind: [op(kind, 0, code=code, batch=1)], "appended": [op("appended", 2, part=None, items=items)]}
        return broken(appends.check(defaultdict(list, ops)))

    def test_a_batch_is_whole_or_absent(self):
        self.assertEqual(self.verdict({1: appends.WHOLE}), [])
        self.assertEqual(self.verdict({}), ["P1"])
        self.assertEqual(self.verdict({1: [appends.ROWS + 1, 0]}), ["P14"])
        self.assertEqual(self.verdict({1: appends.WHOLE}, code="40001"), ["P45"])

    def test_a_clash_must_be_refused(self):
        self.assertEqual(self.verdict({}, "clash", "23505"), [])
        self.assertEqual(self.verdict({}, "clash"), ["P35"])


class Mosaics(unittest.TestCase):
    """Key 0 is written at versions 2 and 4, and deleted at 23."""

    def verdict(self, versions, last=4, code=None, rows=None):
        writes = [op("mosaic write", 0, version=2, keys=[0]), op("mosaic write", 2, code=code, version=last, keys=[0])]
        read = op("mosaic read", 4, ip="", keys=[0, 1], versions=versions, rows=rows or len(versions), changed=[])
        return broken(mosaics.check({"mosaic write": writes, "mosaic read": [read]}))

    def test_the_highest_version_wins(self):
        self.assertEqual(self.verdict({0: 4}) + self.verdict({}, last=23) + self.verdict({0: 2}, code="40003"), [])
        self.assertEqual(self.verdict({0: 2}) + self.verdict({0: 2}, last=23), ["P33", "P33"])

    def test_a_row_that_is_lost_doubled_or_refused(self):
        self.assertEqual(self.verdict({}), ["P1"])
        self.assertEqual(self.verdict({0: 4}, rows=2), ["P14"])
        self.assertEqual(self.verdict({0: 4}, code="40001"), ["P45"])


class Leases(unittest.TestCase):
    def verdict(self, found, read_at=2, code=None):
        renewal = op("renew", 0, code=code, batch=1, rows=200)
        return broken(leases.check({"renew": [renewal], "leases": [op("leases", read_at, ip="", found=found)]}))

    def test_young_rows_stay(self):
        self.assertEqual(self.verdict({1: 200}) + self.verdict({}, read_at=0) + self.verdict({}, code="40003"), [])
        self.assertEqual(self.verdict({}) + self.verdict({1: 199}, read_at=0) + self.verdict({1: 200}, code="40001"), ["P1", "P1", "P45"])
