"""Every case is run once, beside no more than fits, and a change chooses its areas."""

import unittest

from changes import AREAS_OF, touched
from costs import Cost, estimates, recorded
from expectations import AREAS, Case, cases
from schedule import FEWEST_JOBS, MOST_HEAVY, MOST_SHARING, Budget, Job, Machine, plan, shared_options


class Plans(unittest.TestCase):
    def test_each_case_is_in_one_job_and_the_longest_come_first(self):
        jobs = plan(cases(), estimates(cases(), recorded()))
        self.assertEqual(sorted(case.name for job in jobs for case in job.cases), sorted(case.name for case in cases()))
        self.assertEqual([job.seconds for job in jobs], sorted((job.seconds for job in jobs), reverse=True))

    def test_only_fixed_cases_that_ask_for_the_same_cluster_share_it(self):
        shared = [job.cases for job in plan(cases(), estimates(cases(), {})) if len(job.cases) > 1]
        self.assertTrue(shared)
        for turns in shared:
            self.assertLessEqual(len(turns), MOST_SHARING)
            self.assertEqual({(case.expected, *case.traits) for case in turns}, {("holds",)})
            (options,) = set(map(shared_options, turns))
            self.assertIsNotNone(options)

    def test_a_new_case_is_taken_to_be_among_the_dearest_of_its_like(self):
        old = [Case("-", f"a.{n}", [], "holds", area="sql") for n in range(20)]
        new = [Case("-", "a.new", [], "holds", area="sql"), Case("-", "a.large", ["large"], "holds", area="sql")]
        found = estimates(old + new, {case.name: Cost(n, n, n / 100) for n, case in enumerate(old)} | {"a.gone": Cost(9, 9, 9)})
        self.assertEqual((found["a.3"], found["a.new"]), (Cost(3, 3, 0.03), Cost(18, 18, 0.18)))
        self.assertGreaterEqual(found["a.large"].gigabytes, 4)

    def test_each_limit_of_a_budget_holds_but_one_job_always_runs(self):
        job = Job([], seconds=1, cores=1, gigabytes=1)
        for budget in Budget(2, 9, 9), Budget(9, 2, 9), Budget(9, 9, 2):
            self.assertEqual([budget.admits(job, [job] * count) for count in range(3)], [True, True, False])
        self.assertTrue(Budget(1, 0, 0).admits(job, []))

    def test_only_a_few_heavy_jobs_meet(self):
        light, heavy, budget = Job([], 1, 1, gigabytes=1), Job([], 1, 1, gigabytes=9), Budget(99, 99, 99)
        self.assertEqual([budget.admits(job, [heavy] * MOST_HEAVY) for job in (light, heavy)], [True, False])

    def test_a_busy_machine_gets_only_the_fewest_jobs(self):
        machine, job = Machine(), Job([], seconds=1, cores=1, gigabytes=0)
        machine.readings = [(0, 100), (1, 101)]  # One core was idle.
        self.assertEqual([machine.has_room(job, [9] * count) for count in (FEWEST_JOBS - 1, FEWEST_JOBS)], [True, False])


class Changes(unittest.TestCase):
    def test_the_table_names_every_area_and_nothing_else(self):
        self.assertEqual({area for areas in AREAS_OF.values() for area in areas.split()}, set(AREAS))

    def test_what_each_path_touches(self):
        self.assertEqual(touched(["crates/source/src/kafka/mod.rs", "README.md"]), {"kafka", "sources"})
        self.assertEqual(touched(["crates/silt/tests/sql/views.slt", "tests/bugs/open.txt"]), set())
        self.assertEqual(touched(["tests/bugs/rollups/cases.txt"]), {"rollups"})
        self.assertLessEqual({"sql", "dumps", "sequences"}, touched(["tests/bugs/sql/known.py"]))
        for path in "crates/core/src/lib.rs", "crates/new/src/lib.rs", "Cargo.lock", "tests/bugs/support/harness.py":
            self.assertEqual(touched([path]), set(AREAS), path)
