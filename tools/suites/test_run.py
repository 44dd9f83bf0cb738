"""Suites share the machine only as far as its budget allows, and no failure is lost on the way to the last line."""

import json
import sys
import tempfile
import unittest
from pathlib import Path

from process import Counts, can_isolate, counts, reasons
from run import Budget, run
from suites import ROOT, Suite, programs, scripts


class Running(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_all(self, *suites):
        return {it.suite.name: it for it in run(list(suites), Budget(cores=4, gigabytes=10), self.folder)}

    def shell(self, name, script, **claims):
        return Suite(name, ["sh", "-c", script], folder=self.folder, **claims)

    def test_suites_that_exceed_the_budget_or_must_be_alone_never_overlap(self):
        script = "mkdir turn && sleep 0.4 && rmdir turn"
        for claims in {"cores": 4}, {"cores": 99}, {"gigabytes": 10}, {"is_alone": True}:
            first, second = self.shell("first", script), self.shell("second", script, **claims)
            for order in (first, second), (second, first):
                self.assertEqual([it.counts for it in self.run_all(*order).values()], [Counts(1, 0)] * 2, claims)

    @unittest.skipUnless(can_isolate(), "it needs root")
    def test_two_suites_listen_on_one_port_at_once(self):
        script = """
import os, socket, sys, time
listener = socket.create_server(("127.0.0.1", 18000))
open(sys.argv[1], "w")
deadline = time.monotonic() + 60
while not os.path.exists(sys.argv[2]):
    assert time.monotonic() < deadline
    time.sleep(0.05)
"""
        suites = [Suite(own, [sys.executable, "-c", script, own, other], folder=self.folder) for own, other in ("ab", "ba")]
        self.assertEqual([it.counts for it in self.run_all(*suites).values()], [Counts(1, 0)] * 2)

    def test_a_failure_is_logged_and_stops_no_other_suite(self):
        outcomes = self.run_all(self.shell("bad", "echo why >&2; exit 3", cores=4), self.shell("good", "echo $TMPDIR"))
        self.assertEqual((outcomes["bad"].counts, outcomes["bad"].log.read_text()), (Counts(0, 1), "why\n"))
        self.assertEqual(outcomes["good"].counts, Counts(1, 0))


class Logs(unittest.TestCase):
    def test_the_reasons_of_each_kind_of_log_are_found(self):
        log = "passed 1 s\nFAILED L-1 a.b: error\nthread 'c' panicked at c.rs:1:1:\nit gave 2\nnote\nFAIL: test_d\nFAILED (failures=1)\n"
        self.assertEqual(reasons(log), ["FAILED L-1 a.b: error", "thread 'c' panicked at c.rs:1:1: it gave 2", "FAIL: test_d"])

    def test_each_kind_of_log_is_counted(self):
        for log, has_passed, expected in [
            ("test result: ok. 3 passed; 0 failed; 1 ignored\ntest result: ok. 4 passed; 0 failed;\n", True, Counts(7, 0)),
            ("test result: FAILED. 3 passed; 2 failed; 0 ignored\n", False, Counts(3, 2)),
            ("passed  1 s  a.b\n9 passed, 1 failed, 2 skipped\n", False, Counts(9, 1, 2)),
            ("Ran 9 tests in 1.2s\n\nFAILED (failures=1, errors=2, skipped=1)\n", False, Counts(5, 3, 1)),
            ("Ran 1 test in 1.2s\n\nOK\n", True, Counts(1, 0)),
            ("all is well\n", True, Counts(1, 0)),
            ("test result: ok. 3 passed; 0 failed;\nAborted\n", False, Counts(3, 1)),
        ]:
            self.assertEqual(counts(log, has_passed), expected, log)


class Lists(unittest.TestCase):
    def test_every_folder_of_python_tests_has_a_suite(self):
        folders = {str(path.parent.relative_to(ROOT)) for top in ("tests", "tools") for path in ROOT.glob(f"{top}/*/test_*.py")}
        folders.remove("tests/dbt")  # Its run.py hands those to pytest.
        self.assertEqual(folders, {suite.command[-1] for suite in scripts(100) if "discover" in suite.command})

    def test_every_test_program_becomes_a_suite_and_no_other_program_does(self):
        def message(kind, name, is_test):
            artifact = {"reason": "compiler-artifact", "manifest_path": "/crates/log/Cargo.toml", "executable": f"/{kind}"}
            return json.dumps(artifact | {"target": {"kind": [kind], "name": name}, "profile": {"test": is_test}})

        targets = [("lib", "silt_log", True), ("bin", "log", True), ("bin", "log", False), ("test", "cluster", True)]
        suites = programs("\n".join([*(message(*it) for it in targets), '{"reason": "build-finished"}']))
        self.assertEqual([suite.name for suite in suites], ["log.unit", "log.bin.unit", "log.cluster"])
