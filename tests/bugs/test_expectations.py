"""The lists name every case and nothing else, and only the right verdicts fail the run."""

import contextlib
import importlib
import io
import unittest

from expectations import HERE, Case, cases, open_bugs, rows
from harness import verdict_of
from run import PROBES


class Lists(unittest.TestCase):
    def test_every_case_is_listed_once(self):
        modules = [importlib.import_module(path.stem) for path in HERE.glob("*.py")]
        written = [f"{module.__name__}.{name}" for module in modules for name, it in vars(module).items() if hasattr(it, "is_case")]
        self.assertCountEqual([case.name for case in cases()], written)
        self.assertLessEqual({trait for case in cases() for trait in case.traits}, {"large", "alone", *PROBES})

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
