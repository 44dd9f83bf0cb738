"""An original and images of its disks, which back up to one place and differ in nothing that is on a disk. H-48."""

import os
import random
import shutil
import signal
import subprocess
import tempfile

from backups_cases import finish, start
from harness import SILT, Cluster, case, until
from operator_cases import SMALL
from rival_backups import check_restores_as, numbers

BESIDE = 'ip link set lo up; "$0" up --dir "$1" >&2 && shift && "$0" "$@"'


class Imaged:
    def __init__(self, cluster, scratch):
        self.cluster, self.place, self.image = cluster, f"{scratch}/place", f"{scratch}/image"
        os.environ.update(AWS_ACCESS_KEY_ID="silt", AWS_SECRET_ACCESS_KEY="silt", AWS_REGION="us-east-1", AWS_ALLOW_HTTP="true")
        os.environ.update(AWS_ENDPOINT_URL=cluster.status()["emulator"]["url"])
        url = f"postgresql://silt@{cluster.nodes('query')[0]['sql']}/silt?sslmode=disable"
        self.command = "backup", "--url", url, "--to", self.place, "--keep", "1"

    def back_up(self, *options):
        # A new leader has yet to hear of the others.
        until(lambda: len(self.cluster.connect().execute("TABLE silt.log_runs").fetchall()) == 3, what="the log's heartbeats")
        return finish(start(*self.command, *options))

    def take_image(self):
        processes = [*self.cluster.nodes(), self.cluster.status()["emulator"]]
        self.cluster.pause(*processes)
        shutil.rmtree(self.image, ignore_errors=True)
        shutil.copytree(self.cluster.dir, self.image, ignore=shutil.ignore_patterns("query-*", "delta-*", "*.pid"))
        for process in processes:
            self.cluster.signal(process, signal.SIGCONT)

    def back_up_image(self):
        """It has the original's ports in a network of its own, and its processes end with the command."""
        line = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "sh", "-c", BESIDE, SILT, self.image, *self.command]
        done = subprocess.run(line, capture_output=True, text=True, timeout=240, check=False)
        assert done.returncode == 0 or "another copy of the cluster" in done.stderr, f"the image says: {done.stderr}"
        return done.returncode

    def restart(self, count):
        self.cluster.kill(*self.cluster.nodes("log")[:count])
        self.cluster.up()


def imaged_cluster():
    return Cluster(*SMALL, "--store", "emulator", "--calm")


@case
def an_original_that_has_run_on_comes_back_after_its_image_and_shuts_it_out():
    with imaged_cluster() as cluster, tempfile.TemporaryDirectory() as scratch:
        both = Imaged(cluster, scratch)
        cluster.connect().execute("CREATE TABLE t (v TEXT PRIMARY KEY)")
        got = [(both.back_up()[0], numbers(both.place))]
        both.take_image()
        cluster.connect().execute("INSERT INTO t VALUES ('real')")
        got.append((both.back_up_image(), numbers(both.place)))
        both.restart(1)
        got.append((both.back_up()[0], numbers(both.place)))
        got.append((both.back_up_image(), numbers(both.place)))
        assert got == [(0, [1]), (0, [1, 2]), (0, [2, 3]), (1, [2, 3])], f"the exit codes and the snapshots are {got}"
        check_restores_as(both.place, ["real"])


@case
def a_restart_of_the_whole_log_costs_one_snapshot_until_a_takeover():
    with imaged_cluster() as cluster, tempfile.TemporaryDirectory() as scratch:
        both, got = Imaged(cluster, scratch), []
        for restarted, options in (0, []), (1, []), (3, []), (0, []), (0, ["--take-over"]):
            both.restart(restarted)
            code, said = both.back_up(*options)
            got.append((code, numbers(both.place), "30 days" in said))
        due = [(0, [1], False), (0, [2], False), (0, [2, 3], True), (0, [2, 4], True), (0, [5], False)]
        assert got == due, f"the exit codes, the snapshots and the notices are {got}"


@case
def the_original_keeps_its_last_snapshot_through_random_images_and_restarts():
    seed = int(os.environ.get("SEED", "1"))
    steps = ["back up", "image", "image backs up", "restart one"] * 3 + ["restart all"]
    random.Random(seed).shuffle(steps)
    with imaged_cluster() as cluster, tempfile.TemporaryDirectory() as scratch:
        both, last, has_run_on = Imaged(cluster, scratch), None, True
        for place, step in enumerate(["back up", "image", *steps]):
            if step == "back up":
                code, said = both.back_up()
                assert code == 0 or not has_run_on, f"seed {seed}: after {steps[:place]}, the original is refused: {said}"
                if code == 0:
                    last, has_run_on = numbers(both.place)[-1], True
            elif step == "image":
                both.take_image()
            elif step == "image backs up":
                both.back_up_image()
            else:
                both.restart(3 if step == "restart all" else 1)
                has_run_on &= step != "restart all"
            assert last in numbers(both.place), f"seed {seed}: after {steps[:place]}, snapshot {last} is gone"
