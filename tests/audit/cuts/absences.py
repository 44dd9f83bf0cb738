"""Faults that keep a zone away until the other log nodes have pledged, and then aim at the pledges."""

import contextlib
import os
import re
import shutil
import signal
import time

from harness import happens
from network import Failed, ask, both_ways, one_way

from .nemesis import Nemesis


def metric(node, name):
    try:
        return sum(map(float, re.findall(rf"^{name}(?:{{.*}})? (\S+)", node.get("/metrics"), re.MULTILINE)))
    except OSError:
        return 0


class ZoneNemesis(Nemesis):
    def zone_of(self, log):
        """Half of the time only the log node goes, so that clients stay on every side."""
        return self.rng.choice([[log], [node for node in self.cluster.nodes if node.zone == log.zone]])

    def old_cache(self):
        """A query node restarts on the copy of its disk from the first time that it had this fault."""
        node = self.victim(("query",))

        def put_back(node):
            node.wipe()
            return shutil.copytree(self.copies[node], node.dir / "data")

        if node not in self.copies and node not in self.busy:
            self.copy_disk(node)
        yield from self.restart([node], lambda node: os.path.exists(self.copies[node]) and put_back(node))

    def lose_query_nodes(self):
        """Both holders of some blocks go at once."""
        yield from self.restart(self.rng.sample(self.cluster.of("query"), 2), lambda node: self.rng.random() < 0.5 and not node.wipe())

    def take_away(self, log, hows=("killed", "paused", "cut off", "mute", "deaf")):
        """Returns what brings it back."""
        nodes, how, back = self.zone_of(log), self.rng.choice(hows), contextlib.ExitStack()
        self.cluster.say(" ", nodes, how)
        rest = self.others(*nodes)
        rules = {"cut off": both_ways(nodes, rest), "mute": one_way(nodes, rest), "deaf": one_way(rest, nodes)}
        back.enter_context(self.cluster.rules_in_force(rules.get(how, [])))
        for node in nodes:
            if how == "killed":
                node.kill()
                back.callback(node.start)
            elif how == "paused":
                node.signal(signal.SIGSTOP)
                back.callback(node.signal, signal.SIGCONT)
        return back

    def note(self, what, is_so):
        self.dealt[f"{what}: {is_so}"] += 1
        self.cluster.say(" ", what, is_so)
        return is_so

    def await_pledges(self, *logs):
        return self.note("pledged", happens(lambda: all(metric(log, "silt_log_pledges_kept") for log in logs), 25))

    def await_write(self, what, log, seconds):
        def is_written():
            with contextlib.suppress(Failed):
                near = next(node for node in self.cluster.of("query") if node.zone == log.zone)
                return not ask(near.ip, "INSERT INTO own.pings VALUES (1)", patience=3)

        return self.note(what, happens(is_written, seconds))

    def restart_on(self, log, disk):
        disk = disk if disk != "its own" and self.may_lose_disk(log) else "its own"
        log.kill()
        if disk != "its own":
            log.wipe()
        if disk == "an old":
            shutil.copytree(self.copies[log], log.dir / "data")
        log.start()
        self.cluster.say(" ", log, "restarts on", disk, "disk")

    @contextlib.contextmanager
    def perhaps_store_trouble(self):
        fault = self.store_trouble() if self.rng.random() < 0.3 else iter([None])
        self.cluster.say("  store trouble:", next(fault))
        yield
        next(fault, None)

    def restarts_in_absence(self):
        """The other two restart in turn, on any disk. The zone returns during the last restart."""
        rng = self.rng
        a, *present = rng.sample(self.cluster.of("log"), 3)
        for log in present:
            self.copy_disk(log)
        with self.take_away(a):
            for log in rng.choices(present, k=2):
                if self.await_pledges(*present):
                    with self.perhaps_store_trouble():
                        self.restart_on(log, rng.choice(["its own", "an old", "an empty"]))
                        time.sleep(rng.uniform(0, 2))
                    self.await_write("went on after a restart", log, 30)
            self.restart_on(rng.choice(present), rng.choice(["its own", "an old", "an empty"]))
            time.sleep(rng.uniform(0, 1.5))
        yield a

    def broken_pledge(self):
        """B pledges to C, and then writes with A while C is away. B forgets all that, and finds only C, which has kept the pledge."""
        rng = self.rng
        a, b, c = rng.sample(self.cluster.of("log"), 3)
        self.copy_disk(b)
        with self.take_away(a):
            self.await_pledges(b, c)
            if rng.random() < 0.6:
                self.copy_disk(b)
            c_is_away = self.take_away(c, ["paused", "cut off", "deaf"])
            if rng.random() < 0.25:
                self.restart_on(b, "its own")
        with c_is_away:
            with self.perhaps_store_trouble():
                self.await_write("went on with the one that returned", b, 12)
                time.sleep(rng.uniform(0, 2))
            a_is_away = self.take_away(a)
            self.restart_on(b, rng.choice(["an old", "an old", "an empty"]))
        with a_is_away, self.perhaps_store_trouble():
            self.await_write("went on after forgetting", c, 7)
        yield a, b, c

    def zones_in_turn(self):
        """Each goes just before or after the last returns, at about the moment when pledges are made or ended."""
        rng, logs, back = self.rng, self.cluster.of("log"), contextlib.ExitStack()
        away = rng.choice(logs)
        for _ in range(4):
            away, last = rng.choice([log for log in logs if log != away]), away
            [stayer] = set(logs) - {away, last}
            if rng.random() < 0.5:
                back.close()
                time.sleep(rng.uniform(0, 1))
            with back:
                back = self.take_away(away)
            self.copy_disk(stayer)
            time.sleep(rng.uniform(2.5, 7))
            if rng.random() < 0.4:
                self.restart_on(stayer, rng.choice(["its own", "an old"]))
                time.sleep(rng.uniform(0, 3))
        back.close()
        yield

    def crash_in_erasure(self):
        """Log nodes are killed as soon as one of them drafts the file that is to replace the start of its log."""
        logs = self.cluster.of("log")
        for _ in range(3):
            deadline, busy = time.monotonic() + 15, []
            while not busy and time.monotonic() < deadline:
                busy = [log for log in logs if any(log.dir.glob("data/disk/wal-*.draft"))]
            victims = self.rng.choice([busy, logs])
            for log in busy + victims:
                log.may_exit = True
                log.signal(signal.SIGKILL)
            for log in victims:
                log.kill()
            self.note("killed in an erasure", bool(busy))
            self.note("left a draft", any(any(log.dir.glob("data/disk/wal-*.draft")) for log in victims))
            for log in victims:
                log.start()
            happens(lambda: all(log.is_up() for log in logs), 30)
        yield
