"""The lists name every case and nothing else, and only the right verdicts fail the run."""

import contextlib
import importlib
import io
import unittest

from expectations import FOLDERS, HERE, Case, cases, open_bugs, rows
from harness import MissedTrigger, until, verdict_of
from run import LINES_OF_FAILURES, PROBES, own_part, place_of_hang, report_of_failures


class Lists(unittest.TestCase):
    def test_every_case_is_listed_once(self):
        written = [
            (path.parent.name, f"{path.stem}.{name}")
            for path in [*HERE.glob("*.py"), *HERE.glob("*/*.py")]
            for name, it in vars(importlib.import_module(path.stem)).items()
            if hasattr(it, "is_case")
        ]
        self.assertEqual(len({*written}), len(cases()))
        self.assertEqual({(case.area, case.name) for case in cases()}, {*written})
        self.assertLessEqual({trait for case in cases() for trait in case.traits}, {"large", "alone", *PROBES})

    def test_each_module_is_on_the_path_and_hides_no_other(self):
        for path in HERE.glob("*/*.py"):
            self.assertIn(path.parent, FOLDERS)
            self.assertEqual(importlib.import_module(path.stem).__file__, str(path))

    def test_every_open_bug_has_a_case_that_shows_it(self):
        self.assertCountEqual([bug for bug, *_ in rows("open.txt")], {case.bug for case in cases() if case.expected != "holds"})

    def test_marks_name_cases_of_their_own_bug(self):
        for bug, marks in open_bugs().items():
            own = [case.name.partition(".")[2] for case in cases() if case.bug == bug]
            self.assertLessEqual(set(marks), {"race", *(f"{mark}:{name}" for mark in ("race", "fixed") for name in own)}, bug)


class Verdicts(unittest.TestCase):
    def test_what_each_history_comes_to(self):
        for expected, verdicts, result in [
            ("holds", "holds", "passed"),
            ("holds", "broken", "failed"),
            ("holds", "error", "failed"),
            ("holds", "lacks", "skipped"),
            ("holds", "missed missed", None),
            ("holds", "missed missed holds", "passed"),
            ("holds", "missed missed missed", "failed"),
            ("holds", "missed error", "failed"),
            ("holds", "missed broken", "failed"),
            ("broken", "missed missed holds", None),
            ("broken", "holds missed holds holds", "failed"),
            ("race", "missed", None),
            ("race", "missed missed missed", "failed"),
            ("broken", "holds", None),
            ("broken", "holds holds broken", "passed"),
            ("broken", "holds holds holds", "failed"),
            ("broken", "holds error", "failed"),
            ("race", "holds", "passed"),
            ("race", "broken", "passed"),
            ("race", "error", "skipped"),
        ]:
            self.assertEqual(Case("W-1", "a.b", [], expected, verdicts.split()).result(), result, (expected, verdicts))

    def test_only_an_assertion_with_a_message_shows_a_bug(self):
        for code, verdict in [("pass", "holds"), ("assert 0, 'wrong'", "broken"), ("assert 0", "error"), ("1 / 0", "error")]:
            with contextlib.redirect_stderr(io.StringIO()):
                self.assertEqual(verdict_of(lambda: exec(code))[0], verdict)

    def test_a_wait_that_runs_out_is_no_missed_trigger(self):
        def miss():
            raise MissedTrigger("the leader has changed")

        self.assertEqual(verdict_of(miss), ("missed", "the leader has changed"))
        with contextlib.redirect_stderr(io.StringIO()):
            self.assertEqual(verdict_of(lambda: until(lambda: False, 0))[0], "error")


class Report(unittest.TestCase):
    def test_each_failure_has_its_reason_and_its_last_output_in_few_lines(self):
        output = "".join(f"line {number}\n    ^^^^\n" for number in range(100))
        for count in (1, 3, 10):
            lines = list(report_of_failures([Case("W-1", "a.b", [], "holds", ["error"], "KeyError('k')", output)] * count))
            self.assertLessEqual(len(lines), LINES_OF_FAILURES)
            self.assertEqual(lines.count("FAILED W-1 a.b: error (expected: holds) KeyError('k')"), count)
            self.assertEqual(lines.count("        line 99"), count)

    def test_a_case_that_hangs_says_where(self):
        output = """Timeout (0:05:00)!
Thread 0x2 (most recent call first):
  File "/silt/tests/bugs/log/other.py", line 1 in watch

Thread 0x1 (most recent call first):
  File "/usr/lib/subprocess.py", line 2 in run
  File "/silt/tests/bugs/support/harness.py", line 3 in silt
  File "/silt/tests/bugs/log/log.py", line 4 in a_case
"""
        self.assertEqual(place_of_hang(output), ", and after five minutes was at harness.py:3 < log.py:4")
        self.assertEqual(place_of_hang(""), "")

    def test_a_case_that_shares_its_servers_shows_only_its_own_output(self):
        output = "--- a.b\nfirst\n--- a.c\nsecond\n--- a.d\n"
        self.assertEqual([own_part(output, Case("W-1", name, [], "holds")) for name in ("a.b", "a.c", "a.d")], ["first\n", "second\n", ""])
