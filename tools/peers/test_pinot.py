"""What drives Pinot, without Pinot: its dialect, its replies, and batches that become visible after they were sent."""

import unittest
from concurrent.futures import Future

from drive import SECOND, Run
from pinot_sql import rows_of, translate


def reply(columns, *rows):
    return {"exceptions": [], "resultTable": {"dataSchema": {"columnNames": columns}, "rows": list(rows)}}


class Dialect(unittest.TestCase):
    def test_a_time_keeps_its_microseconds_both_ways(self):
        sql = translate("SELECT * FROM orders WHERE created_at >= TIMESTAMP '2026-12-01 00:00:01.00025' AND TRUE", ["tag", "created_at"])
        self.assertEqual(sql, "SELECT tag, created_at FROM orders WHERE created_at >= 1796083201000250 LIMIT 1000")
        rows = rows_of(reply(["tag", "created_at"], [7, 1796083201000250], [8, 1796083200000000]))
        self.assertEqual(rows, "7\t2026-12-01 00:00:01.00025\n8\t2026-12-01 00:00:00\n")

    def test_a_join_sums_the_orders_first(self):
        sql = "SELECT tier, count(*), sum(cents) FROM orders JOIN players USING (id) WHERE game_id = 3 GROUP BY tier ORDER BY tier"
        sums = "SELECT id, count(*) AS part0, sum(cents) AS part1 FROM orders WHERE game_id = 3 GROUP BY id"
        joined = f"SELECT tier, sum(part0), sum(part1) FROM players JOIN ({sums}) AS sums USING (id) GROUP BY tier ORDER BY tier"
        self.assertEqual(translate(sql, []), f"SET useMultistageEngine = true; {joined}")

    def test_a_partial_answer_is_no_answer(self):
        self.assertEqual(rows_of(reply(["sum"], [1500.0])), "1500\n")
        with self.assertRaises(RuntimeError):
            rows_of(reply(["sum"], [1500.0]) | {"partialResult": True})


class Lagging:
    """Both a workload of one source, and a database that shows a batch when it is told to."""

    def __init__(self):
        self.plan = {"shape": {"sources": 1}, "warm_up": 0, "measured": SECOND}
        self.batches = []

    def ask(self, _):
        return [[{"changes": 5, "purge": None}]], {}

    def apply(self, *_):
        self.batches.append(Future())
        return self.batches[-1]

    def query(self, _):
        return None, "rows"


class LaggingBatches(unittest.TestCase):
    def test_nothing_is_acknowledged_or_claimed_before_it_is_visible(self):
        lagging = Lagging()
        run = Run(lagging, lagging)
        run.now = lambda: 7

        def state():
            run.ask("tile", "sql", due=0)
            return [write["acknowledged"] for write in run.history["writes"][0]], [answer["claims"] for answer in run.history["answers"]]

        run.write(0, 1)
        run.write(1, 2)
        self.assertEqual(state(), ([None, None], []))
        lagging.batches[0].set_result(None)
        self.assertEqual(state(), ([7, None], []))
        lagging.batches[1].set_result(None)
        self.assertEqual(state(), ([7, 7], [[2]]))
