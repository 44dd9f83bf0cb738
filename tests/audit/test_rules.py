"""The checks of `cuts/rules.py` pass a right history, and catch each violation that is planted in one."""

import unittest
from decimal import Decimal

from cuts import numerics, rules
from history import Op, group


def op(kind, start, end=None, code=None, **fields):
    outcome = {None: "ok", "40003": "unknown"}.get(code, "refused")
    return Op(kind=kind, start=start, end=end or start + 1, code=code, outcome=outcome, **fields)


def broken(violations):
    return [promise for promise, _ in violations]


class Checks(unittest.TestCase):
    def spans(self, second_code, span):
        writes = [op("narrow", 0, k=1, column="low"), op("narrow", 0, code=second_code, k=1, column="high")]
        return broken(rules.check_spans(writes, {1: span}))

    def test_one_of_two_partial_updates_wins(self):
        self.assertEqual(self.spans("23514", ["60", "100"]), [])
        self.assertEqual(self.spans("40003", ["60", "100"]), [])

    def test_both_win_or_the_wrong_one(self):
        self.assertEqual(self.spans(None, ["60", "40"]), ["P85"])
        self.assertEqual(self.spans(None, ["0", "40"]), ["P85"])
        self.assertEqual(self.spans("23514", ["0", "40"]), ["P85"])

    def test_a_refusal_with_no_rival(self):
        self.assertEqual(broken(rules.check_spans([op("narrow", 0, code="23514", k=1, column="low")], {})), ["P85"])

    def test_a_valid_check_that_a_row_breaks(self):
        self.assertEqual(broken(rules.check_gate({"gate": [op("gate", 0, breaches="1")], "pass": []}, set())), ["P86"])


class Claims(unittest.TestCase):
    def claims(self, holder, *writes):
        ops = [op("claim", start, code=code, table="t", k=1, id=id, may_replace=may) for id, (start, code, may) in enumerate(writes)]
        return broken(rules.check_claims(ops, {("t", 1): holder}))

    def test_the_first_keeps_the_key_until_the_owner_takes_it(self):
        self.assertEqual(self.claims(0, (0, None, False), (0, "23505", False)), [])
        self.assertEqual(self.claims(1, (0, None, False), (0, None, True)), [])

    def test_a_row_is_replaced(self):
        self.assertEqual(self.claims(1, (0, None, False), (0, None, False)), ["P88"])
        self.assertEqual(self.claims(1, (0, None, False), (0, "40003", False)), ["P88"])
        self.assertEqual(self.claims(0, (0, None, False), (0, None, True)), ["P88"])


class Reloads(unittest.TestCase):
    def reloads(self, *ops):
        return broken(rules.check_reloads(group(ops, lambda op: op.kind)))

    def test_a_write_inside_a_reload_or_a_lock(self):
        for kind, promise in [("reload", "P89"), ("lock", "P90")]:
            for code, due in [(None, [promise]), ("40001", [])]:
                self.assertEqual(self.reloads(op(kind, 0, 9, code, begun=1, sent=8, counts=[0, 0]), op("restock", 2, id=1)), due)

    def test_a_write_that_meets_the_commit_is_lost(self):
        for ids, due in [([0, 1], []), ([0], ["P89"])]:
            self.assertEqual(self.reloads(op("restock", 2, id=1), op("stock", 9, reload=0, begun=1, ids=ids)), due)


class Averages(unittest.TestCase):
    def test_they_have_the_digits_of_postgresql(self):
        for values, due in [("1 2", "1.5000000000000000"), ("1 0 0", "0.33333333333333333333"), ("20000 1", "10000.5000000000000000")]:
            self.assertEqual(numerics.text(numerics.average(list(map(Decimal, values.split())))), due)
