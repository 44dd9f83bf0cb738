"""Short absences of log nodes, which must leave no pledge in the way. Each case needs `bridge`, and those of hung disks `strace`."""

import contextlib
import itertools
import signal
import subprocess
import threading
import time

from harness import case, happens, until
from network import Cluster, Failed, Machine, Session, ask, both_ways


class Busy(Cluster):
    """With one writer, whose acknowledged keys are checked at the end."""

    def __init__(self, **options):
        super().__init__(queries=1, **options)
        self.ip, self.acked, self.over = self.of("query")[0].ip, {}, threading.Event()
        ask(self.ip, "CREATE TABLE t (id INT PRIMARY KEY)")
        threading.Thread(target=self.write, daemon=True).start()
        until(lambda: len(self.acked) > 20)

    def write(self):
        session = None
        for key in itertools.takewhile(lambda _: not self.over.wait(0.02), itertools.count()):
            with contextlib.suppress(Failed):
                session = session if session and session.is_open else Session(self.ip)
                session.run(f"INSERT INTO t VALUES ({key})")
                self.acked[key] = time.monotonic()

    def roles(self):
        leader = self.leader()
        return leader, *(node for node in self.of("log") if node is not leader)

    def check(self, seconds=25):
        due = len(self.acked) + 5
        assert happens(lambda: len(self.acked) >= due, seconds), f"no writes for {seconds} s; log nodes: {[n.status()['state'] for n in self.of('log')]}"
        acked = dict(self.acked)
        lost = set(acked) - {int(key) for (key,) in ask(self.ip, "SELECT id FROM t")}
        assert not lost, f"{len(lost)} acknowledged writes were lost"
        print(f"{len(acked)} writes, the longest gap {max(b - a for a, b in itertools.pairwise(acked.values())):.1f} s")

    def cut_store(self):
        self.set_rules("store", both_ways([self.store], self.everyone[1:]))


@contextlib.contextmanager
def hung_disk(node):
    hang = ["-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=600s"]
    with subprocess.Popen(["strace", "-f", "-o", "/dev/null", *hang, "-p", str(node.process.pid)], stderr=subprocess.PIPE) as tracer:
        try:
            tracer.stderr.readline()
            yield
        finally:
            tracer.kill()


def restart_beside(trouble):
    with Busy() as c:
        _, hung, restarted = c.roles()
        with trouble(hung):
            time.sleep(3)
            c.check()
            print("before the restart:", ask(c.ip, "SELECT name, state FROM silt.nodes WHERE role = 'log'"))
            restarted.kill()
            time.sleep(1)
            restarted.start()
            c.check()


def stop_and_start(moved, is_store_away, gap=0.3, wiped=()):
    with Busy() as c:
        logs = c.roles()[::-1]
        for node in logs:
            node.signal(signal.SIGTERM)
            time.sleep(gap)
        for node in logs:
            node.process.wait()
        for node in c.nodes:
            node.kill()
        for i in moved:
            logs[i].machine.switch_off()
            logs[i].machine = Machine(next(c.numbers))
        for i in wiped:
            logs[i].wipe()
        if is_store_away:
            c.cut_store()
        for node in c.nodes:
            node.start()
        is_up = happens(lambda: all(node.is_up() for node in logs), 25)
        states = [node.status()["state"] for node in logs]
        c.set_rules("store", [])
        c.check(40)
        assert is_up, f"after 25 s the log nodes were {states}"


def restart_and_cut(is_store_away):
    with Busy() as c:
        x, y, restarted = c.roles()
        c.store_faults(outage=is_store_away)
        restarted.kill()
        time.sleep(0.5)
        c.set_rules("cut", both_ways([x], [y]))
        restarted.start()
        time.sleep(1)
        c.check()


def slow_store(is_moved, factor=30):
    with Busy(calm_store=False) as c:
        _, first, second = c.roles()
        c.store_faults(latency_factor=factor)
        c.set_rules("cut", both_ways([first], c.nodes))
        time.sleep(3)
        if is_moved:
            c.set_rules("cut", both_ways([second], c.nodes))
        time.sleep(0.3)
        c.check(40)


@case
def a_log_node_restarts_while_anothers_disk_hangs():
    """A-660"""
    restart_beside(hung_disk)


@case
def a_short_cut_moves_to_another_log_node_while_the_store_is_slow():
    """A-661"""
    slow_store(True)


@case
def a_link_is_cut_during_a_restart_while_the_store_is_away():
    """A-662"""
    restart_and_cut(True)


@case
def all_log_nodes_move_while_the_store_is_away():
    """A-663"""
    stop_and_start([0, 1, 2], True)
