"""Suites share the machine only as far as its budget allows, and no failure is lost on the way to the last line."""

import contextlib
import io
import json
import sys
import tempfile
import unittest
from pathlib import Path

from process import Counts, Outcome, Process, can_isolate, counts, failed_tests, reasons
from run import Budget, in_order, report, run
from suites import ROOT, Suite, program, programs, scripts, with_history


class Running(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def run_all(self, *suites):
        return {it.suite.name: it for it in run(list(suites), Budget(cores=4, gigabytes=10), self.folder)}

    def shell(self, name, script, **claims):
        return Suite(name, ["sh", "-c", script], folder=self.folder, **claims)

    def test_suites_that_exceed_the_budget_or_must_be_alone_never_overlap(self):
        script = "mkdir turn && sleep 0.4 && rmdir turn"
        for claims in {"cores": 4}, {"cores": 99}, {"gigabytes": 10}, {"is_alone": True}, {"compiles": True}:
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

    def test_the_last_lines_name_every_failed_test(self):
        names = [f"module.case_{number}" for number in range(12)]
        (cases := self.folder / "cases").write_text("".join(f"FAILED - {name}: broken {'why ' * 200}\n" for name in names))
        (lint := self.folder / "lint").write_text("error: unused\n")
        with contextlib.redirect_stdout(io.StringIO()) as output:
            report([Outcome(Suite(log.name, []), 1, Counts(0, 1), log) for log in (cases, lint)], 1)
        ending = [f"Failed in cases: {' '.join(names)}", "Failed in lint: the suite as a whole", "0 passed, 2 failed"]
        self.assertEqual(output.getvalue().splitlines()[-3:], ending)

    def test_only_what_has_no_limits_in_real_time_starts_beside_the_compilers(self):
        built = [program(name, "/program", self.folder) for name in ("log.unit", "silt.cluster", "simulation.simulation")]
        budget, running = Budget(cores=999, gigabytes=999), []
        for suite in in_order(built, scripts(100)):
            running += [suite] * budget.admits(suite, running)
        self.assertEqual([it.name for it in running if it.needs_build], ["doctests", "simulation.simulation"])

    def test_the_longest_suites_start_once_nothing_compiles_although_memory_is_short(self):
        cluster, simulation = (program(name, "/program", self.folder) for name in ("silt.cluster", "simulation.simulation"))
        budget, running = Budget(cores=999, gigabytes=100), [simulation]
        for suite in in_order([cluster, with_history(cluster)], [it for it in scripts(100) if not it.compiles]):
            running += [suite] * budget.admits(suite, running)
        self.assertEqual([it.name for it in running[1:3]], ["bugs.crowd", "silt.cluster"])

    def test_a_compiler_that_started_with_the_build_runs_once_and_is_waited_for(self):
        compiler = self.shell("compiler", "mkdir began && sleep 0.4 && mkdir ended", compiles=True, needs_build=False)
        outcomes = run([self.shell("test", "rmdir ended"), compiler], Budget(4, 10), self.folder, [Process(compiler, self.folder)])
        self.assertEqual([(it.suite.name, it.counts) for it in outcomes], [("compiler", Counts(1, 0)), ("test", Counts(1, 0))])


class Logs(unittest.TestCase):
    def test_the_reasons_of_each_kind_of_log_are_found(self):
        log = "passed 1 s\nFAILED L-1 a.b: error\nthread 'c' panicked at c.rs:1:1:\nit gave 2\nnote\nFAIL: test_d\nFAILED (failures=1)\n"
        self.assertEqual(reasons(log), ["FAILED L-1 a.b: error", "thread 'c' panicked at c.rs:1:1: it gave 2", "FAIL: test_d"])

    def test_a_case_is_found_whatever_its_id(self):
        lines = [f"FAILED {bug} a.b{number}: error" for number, bug in enumerate(["L-1", "CI-4", "-"])]
        self.assertEqual(reasons("\n".join(lines)), lines)
        self.assertEqual(failed_tests("\n".join(lines)), ["a.b0", "a.b1", "a.b2"])

    def test_the_failed_tests_of_each_kind_of_log_are_named_once(self):
        cargo = "test a::b ... FAILED\ntest a::c ... ok\ntest a::d ... noise\nFAILED\nfailures:\n    a::b\n    a::d\n\n"
        python = "FAIL: test_e (m.C.test_e)\nERROR: setUpClass (m.D)\nFAILED (failures=1)\nFAILED t/test_m.py::C::test_f - why\n"
        self.assertEqual(failed_tests(cargo + python), ["a::b", "test_e", "setUpClass", "C::test_f", "a::d"])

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
