"""The checker's replay agrees with DuckDB, which is given the same rows and runs the tiles' real SQL.

    SILT=target/debug/silt .venv/bin/python -m unittest discover tools/peers
"""

import os
import tempfile
import unittest
from pathlib import Path

from databases import DuckDb
from drive import TICK, Run
from workload import Workload

# The stream is fast for the table's size, so that three business days pass, with their deletes and purges.
OPTIONS = "--size smoke --run purge --seed 5 --orders 100000 --rate 10000 --warm-up 0 --measure 10 --dashboards 10"


class ReplayAgreesWithDuckDb(unittest.TestCase):
    def test_every_kind_of_tile(self):
        silt = os.environ.get("SILT", Path(__file__).parents[2] / "target/debug/silt")
        with tempfile.TemporaryDirectory() as folder, Workload(silt, OPTIONS.split(), folder) as workload:
            database = DuckDb(Path(folder), threads=2)
            workload.preload(database)
            run, loads = Run(workload, database), workload.loads()
            # One tick at a time, so that each purge comes just before the rows of its own transaction.
            for after in range(0, run.end, TICK):
                run.write(after, after + TICK)
                for load in (load for load in loads if after <= load["due"] < after + TICK):
                    for tile in load["tiles"]:
                        self.assertIsNotNone(run.ask(*tile, due=run.now()))
            database.close()

            answers = run.history["answers"]
            report = workload.judge(run.history)
            self.assertEqual(report["violations"], [])
            # The exit code also depends on whether the stream was held, which is a matter of speed.
            self.assertEqual((report["rules"][0]["passed"], report["answers_checked"]), (True, 8 * len(loads)))
            passes = all(verdict["passed"] for verdict in report["rules"] + report["targets"])
            self.assertEqual(report["exit_code"], 0 if passes else 1)
            self.assertEqual(len({answer["tile"]["kind"] for answer in answers if answer["rows"]}), 16)

            # And the agreement means something: with one row missing from each, they are all refused.
            with_rows = [answer for answer in answers if answer["rows"]]
            for answer in with_rows:
                answer["rows"] = answer["rows"].split("\n", 1)[1]
            report = workload.judge(run.history)
            self.assertEqual((report["exit_code"], report["violations_found"]), (1, len(with_rows)))
            self.assertFalse(report["rules"][0]["passed"])
