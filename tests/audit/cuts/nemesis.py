"""The faults. Each is a generator, which yields what it did, and mends it afterwards."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections import Counter
from time import monotonic as now
from types import SimpleNamespace as Op

import network
from harness import SILT, happens
from network import Failed, ask, both_ways, one_way, sh

from .storage import ON_DEVICES, StorageFaults


def black_hole(node, peers):
    """Rules that swallow the connections that it has now, as a firewall does that has lost its state. New ones work."""
    rules = []
    for line in sh(*node.machine.inside, "ss", "-Htn", "state", "established").splitlines():
        (here, port), (there, peer_port) = (end.split(":") for end in line.split()[2:4])
        if there in {peer.ip for peer in peers}:
            rules.append(f"ip saddr {here} tcp sport {port} ip daddr {there} tcp dport {peer_port} drop")
            rules.append(f"ip daddr {here} tcp dport {port} ip saddr {there} tcp sport {peer_port} drop")
    return rules


@contextlib.contextmanager
def repeating(action):
    """Calls it again and again on a thread. It returns how long to wait before the next call."""
    over = threading.Event()

    def loop():
        while not over.wait(action()):
            pass

    (thread := threading.Thread(target=loop, daemon=True)).start()
    try:
        yield
    finally:
        over.set()
        thread.join()


class Nemesis(StorageFaults):
    NETWORK = "isolate link halves random_links roles flap loss big_packets swallow resets slow_link store_cut"
    NODES = "pause stutter kill terminate power_cut wipe old_disk wipe_in_turn full_disk clock store_trouble wrong_store overload"
    MEMBERS = "rescale rescale_deltas move swap_addresses"
    USUAL = f"{NETWORK} {NETWORK} {NODES} {MEMBERS}".split()
    # Dealt only when `--faults` names them.
    UNUSUAL = ["twin", "trade_addresses", "store_copy", "full_log_disk", "replicas_away", "endpoint_moves", "most_endpoints_move"]
    UNUSUAL += ["damaged_bitmaps", "damaged_objects", *ON_DEVICES]

    def __init__(self, cluster, rng, spare_queries):
        self.cluster, self.rng, self.spare_queries = cluster, rng, spare_queries
        self.busy, self.dealt, self.copies, self.leaving = set(), Counter(), {}, []
        self.troubles, self.bursts = [], []
        self.log_disk_at_risk, self.delta_names = None, itertools.count(len(cluster.of("delta")) + 1)

    def victim(self, roles=("log", "log", "delta", "delta", "query")):
        nodes = self.cluster.of(role := self.rng.choice(roles))
        node, prefers_leader = self.rng.choice(nodes), self.rng.random() < 0.5
        return role == "log" and prefers_leader and self.cluster.leader_if_any() or node

    def others(self, *nodes):
        return [node for node in self.cluster.nodes if node not in nodes]

    def group(self):
        rng, nodes = self.rng, self.cluster.nodes
        role = self.cluster.of(rng.choice(["log", "delta", "query"]))
        return rng.choice([[self.victim()]] * 5 + [role, rng.sample(role, 2), rng.sample(nodes, len(nodes) // 2), list(nodes)])

    @contextlib.contextmanager
    def holding(self, nodes):
        """Two faults never deal with one process at once."""
        nodes = [node for node in nodes if node not in self.busy]
        self.busy |= set(nodes)
        yield nodes
        self.busy -= set(nodes)

    def may_lose_disk(self, node):
        """One log disk at a time, and the next as soon as that node says that it is up."""
        if node.role != "log":
            return True
        if self.log_disk_at_risk and not self.log_disk_at_risk.is_up():
            return False
        self.log_disk_at_risk = node
        return True

    def cut(self, some, others, condition=""):
        sign = self.rng.choice(["|", "|", ">", "<"])
        rules = {"|": both_ways(some, others, condition), ">": one_way(some, others, condition), "<": one_way(others, some, condition)}
        return rules[sign], f"{some} {sign} {'the rest' if len(others) >= len(self.others(*some)) else others}"

    def in_force(self, rules, what):
        with self.cluster.rules_in_force(rules):
            yield what

    @contextlib.contextmanager
    def excusing(self, *codes):
        """A full disk or a wrong clock is no fault in the promises' sense, so it may bring a documented code that is not retryable."""
        start = now()
        yield
        # A node reads its clock's file once a second.
        self.troubles.append(Op(kind="trouble", client="faults", outcome="ok", code=None, excuses=codes, start=start, end=now() + 2))

    def isolate(self):
        node = self.victim()
        yield from self.in_force(*self.cut([node], self.others(node) + [self.cluster.store] * self.rng.randrange(2)))

    def link(self):
        node = self.victim()
        yield from self.in_force(*self.cut([node], [self.rng.choice(self.others(node))]))

    def halves(self):
        some = self.rng.sample(self.cluster.nodes, len(self.cluster.nodes) // 2)
        yield from self.in_force(*self.cut(some, self.others(*some)))

    def random_links(self):
        links = [pair for pair in itertools.combinations(self.cluster.nodes, 2) if self.rng.random() < 0.25]
        yield from self.in_force([rule for a, b in links for rule in self.cut([a], [b])[0]], f"{len(links)} links")

    def roles(self):
        some = self.rng.choice([[self.victim()], self.cluster.of(self.rng.choice(["log", "delta", "query"]))])
        yield from self.in_force(*self.cut(some, self.cluster.of(self.rng.choice(["log", "delta", "query"]))))

    def flap(self):
        node, period, rng, key = self.victim(), self.rng.choice([0.3, 1, 2, 4]), random.Random(self.rng.random()), object()
        rules, what = self.cut([node], self.others(node))
        turns = itertools.cycle([rules, []])
        with repeating(lambda: self.cluster.set_rules(key, next(turns)) or rng.uniform(0.3, 1) * period):
            yield f"{what}, every {period} s"
        self.cluster.set_rules(key, [])

    def loss(self):
        percent, some = self.rng.choice([5, 15, 30, 50]), self.group()
        rules = both_ways(some, self.cluster.nodes + [self.cluster.store], f"numgen random mod 100 lt {percent}")
        yield from self.in_force(rules, f"{percent}% at {some}")

    def big_packets(self):
        """A link with a wrong MTU, which carries heartbeats but no data."""
        node = self.victim()
        yield from self.in_force(*self.cut([node], self.others(node) + [self.cluster.store], "meta length gt 1400"))

    def swallow(self):
        """These connections stay dead for good."""
        node = self.victim()
        peers = self.rng.choice([self.others(node) + [self.cluster.store], [self.cluster.store], self.cluster.of(self.victim().role)])
        self.cluster.set_rules(object(), rules := black_hole(node, peers))
        yield f"{len(rules) // 2} connections of {node}, to {peers if len(peers) < 8 else 'all'}"

    def resets(self):
        with self.holding([self.victim()]) as nodes:
            percent = self.rng.choice([1, 10, 100])
            rule = f"ip saddr != 10.77.0.1 meta l4proto tcp numgen random mod 1000 lt {percent * 10 - 1} reject with tcp reset"
            for node in nodes:
                sh(*node.machine.inside, "nft", "-f", "-", input=f"table ip t {{\nchain c {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n")
            yield f"{percent}% of the packets to {nodes}"
            for node in nodes:
                sh(*node.machine.inside, "nft", "flush", "ruleset")

    def slow_link(self):
        with self.holding([self.victim()]) as nodes:
            rate = self.rng.choice(["500kbit", "4mbit", "20mbit"])
            for node in nodes:
                sh("tc", "qdisc", "replace", "dev", node.machine.port, "root", "tbf", "rate", rate, "burst", "128k", "latency", "2s")
            yield f"{rate} to {nodes}"
            for node in nodes:
                sh("tc", "qdisc", "del", "dev", node.machine.port, "root")

    def store_cut(self):
        yield from self.in_force(*self.cut(self.group(), [self.cluster.store]))

    def store_trouble(self):
        with self.holding([self.cluster.store]) as held:
            how = self.rng.choice(["outage", "errors", "lost replies", "throttle", "killed", "paused"]) if held else None
            faults = {
                "outage": {"outage": True},
                "errors": {"error_rate": 0.3, "cut_body_rate": 0.3, "very_slow_rate": 0.1},
                "lost replies": {"lost_reply_rate": 0.5},
                "throttle": {"reads_per_second": 10, "writes_per_second": 5},
            }
            if how in faults:
                self.cluster.store_faults(**faults[how])
            elif how:
                held[0].kill() if how == "killed" else held[0].signal(signal.SIGSTOP)
            yield how
            if how in faults:
                self.cluster.store_faults()
            elif how:
                held[0].start() if how == "killed" else held[0].signal(signal.SIGCONT)
                happens(lambda: socket.socket().connect_ex((held[0].ip, 9000)) == 0, 10)

    def pause(self, nodes=None):
        with self.holding(nodes or self.group()) as nodes:
            for node in nodes:
                node.signal(signal.SIGSTOP)
            yield nodes
            for node in nodes:
                node.signal(signal.SIGCONT)

    def stutter(self):
        with self.holding([self.victim()]) as nodes:
            period, rng = self.rng.choice([0.3, 1.5, 3]), random.Random(self.rng.random())
            turns = itertools.cycle([(signal.SIGSTOP, period), (signal.SIGCONT, 0.2)])

            def turn():
                number, seconds = next(turns)
                for node in nodes:
                    node.signal(number)
                return seconds * rng.uniform(0.3, 1)

            with repeating(turn):
                yield f"{nodes}, for up to {period} s"
            for node in nodes:
                node.signal(signal.SIGCONT)

    def restart(self, nodes, harm=lambda node: None):
        """Half of the time they start again at once, under the round's other faults."""
        with self.holding(nodes) as nodes:
            at_once = self.rng.random() < 0.5
            for node in nodes:
                node.kill()
            harmed = [node for node in nodes if harm(node)]
            for node in nodes * at_once:
                node.start()
            yield f"{nodes}{', started at once' * at_once}{f', disks of {harmed}' * bool(harmed)}"
            for node in nodes:
                node.start()

    def kill(self):
        yield from self.restart(self.group())

    def wipe(self):
        yield from self.restart(self.group(), lambda node: self.may_lose_disk(node) and not node.wipe())

    def copy_disk(self, node):
        copy = self.copies[node] = f"{node.dir}.old"
        shutil.rmtree(copy, ignore_errors=True)
        node.signal(signal.SIGSTOP)
        subprocess.run(["cp", "-a", node.dir / "data", copy], capture_output=True)
        node.signal(signal.SIGCONT)

    def old_disk(self):
        """The copy may be minutes old."""

        def put_back(node):
            if os.path.exists(self.copies.get(node, "")) and self.may_lose_disk(node):
                node.wipe()
                shutil.copytree(self.copies[node], node.dir / "data")
                return True

        yield from self.restart([self.victim(("log", "log", "delta"))], put_back)

    def wipe_in_turn(self):
        """Each loses its disk as soon as the one before says that it is up."""
        with self.holding(self.cluster.of(self.rng.choice(["log", "log", "delta"]))) as nodes:
            turns, last = itertools.cycle(nodes), [None]

            def turn():
                if nodes and (not last[0] or last[0].is_up()) and self.may_lose_disk(node := next(turns)):
                    node.kill()
                    node.wipe()
                    node.start()
                    last[0] = node
                return 0.05

            with repeating(turn):
                yield nodes

    def terminate(self):
        with self.holding([self.victim(("log", "delta", "query", "query"))]) as nodes:
            for node in nodes:
                node.may_exit = True
                node.signal(signal.SIGTERM)
            yield nodes
            for node in nodes:
                node.kill()
                node.start()

    def power_cut(self):
        with self.holding(self.group()) as nodes:
            for node in nodes:
                node.machine.switch_off()
                node.kill()
            yield nodes
            for node in nodes:
                node.machine.switch_on()
                node.start()

    def full_log_disk(self):
        yield from self.full_disk(self.rng.choice([[self.victim(("log",))]] * 2 + [self.cluster.of("log")]))

    def full_disk(self, nodes=None):
        """Nobody restarts the node. It must come back by itself once there is room."""
        with self.holding((nodes or [self.victim()]) * self.cluster.in_memory) as nodes, self.excusing("53100"):
            for node in nodes:
                subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(node.dir).used + 2**21}", node.dir], capture_output=True)
                subprocess.run(["dd", "if=/dev/zero", f"of={node.dir}/ballast", "bs=4k", "count=2000"], capture_output=True)
            yield nodes
            for node in nodes:
                sh("mount", "-o", "remount,size=3g", node.dir)
                (node.dir / "ballast").unlink(missing_ok=True)

    def clock(self):
        nodes = self.group() * self.cluster.skewed
        seconds = self.rng.choice([-1, 1]) * self.rng.choice([5, 120, 600, 7200, 86400, 9 * 86400, 400 * 86400])
        with self.excusing("58030", "42501"):
            for node in nodes:
                node.set_clock(seconds)
            yield f"{seconds:+} s at {nodes}"
            for node in nodes:
                node.set_clock(0)

    def wrong_store(self):
        """A node is restarted with a mistyped prefix. It may stop, and must put nothing there."""
        with self.holding([self.victim()]) as nodes:
            for node in nodes:
                node.kill()
                node.store = "s3://audit/mistyped"
                node.start()
                node.may_exit = True
            yield nodes
            for node in nodes:
                node.kill()
                node.store = "s3://silt"
                node.start()

    def store_copy(self):
        """A node is restarted on a fresh copy of the store. A log node is then helped to lead. It may stop, and nothing may be lost."""
        cluster = self.cluster
        with self.holding([self.victim()]) as nodes:
            if not nodes:
                return (yield None)
            [node], has_led, copy = nodes, False, cluster.node("store", f"copy-{self.dealt['store_copy']}")
            node.kill()
            subprocess.run(["cp", "-al", cluster.store.dir / "silt", cluster.store.dir / "audit", copy.dir], capture_output=True)
            copy.start()
            happens(lambda: socket.socket().connect_ex((copy.ip, 9000)) == 0, 10)
            node.endpoint = copy
            node.start()
            node.may_exit = True
            happens(lambda: node.is_up() or not node.is_running(), 10)
            for _ in range(4 * (node.role == "log" and node.is_up())):
                if has_led or not node.is_running():
                    break
                with self.holding([it for it in [cluster.leader_if_any()] if it]) as leaders:
                    for leader in leaders:
                        leader.signal(signal.SIGSTOP)
                    has_led = happens(lambda: node.status()["leader"], 3)
                    for leader in leaders:
                        leader.signal(signal.SIGCONT)
                time.sleep(1)
            yield f"{node}{', which has led' * has_led}{', and has stopped' * (not node.is_running())}"
            node.kill()
            node.endpoint = None
            node.start()
            copy.kill()
            shutil.rmtree(copy.dir)

    def replicas_away(self):
        """Both replicas of a tablet that is being flooded are killed or paused."""
        names = []
        with contextlib.suppress(Failed, IndexError):
            sql = "SELECT string_agg(node, ' ') FROM silt.tablets WHERE table_name = 'flood' GROUP BY tablet"
            names = ask(self.cluster.of("query")[0].ip, sql)[0][0].split()
        nodes = [node for node in self.cluster.of("delta") if node.name in names]
        yield from self.rng.choice([self.restart, self.pause])(nodes or self.cluster.of("delta"))

    def upgrade(self):
        """Every node is killed, with no `CHECKPOINT`, and is started with the build that `SILT` names."""
        for node in self.cluster.nodes + self.leaving:
            node.kill()
        network.SILT = SILT
        for node in self.cluster.nodes:
            node.start()
        yield self.cluster.nodes

    def overload(self):
        """Forty clients send one node costly queries, until the round ends."""
        node, over = self.victim(("query",)), threading.Event()
        sql = f"SET silt.reuse_aggregates = off; SET silt.distribute = {self.rng.choice(['never', 'auto', 'shuffle'])};"
        sql += "SELECT count(DISTINCT md5(a.pad || b.n)) FROM own.wide a JOIN own.wide b ON a.k = b.mirror"

        def send():
            while not over.wait(0.05):
                self.bursts.append(op := Op(kind="burst", ip=node.ip, start=now(), end=None, code=None, raced=None, outcome="ok"))
                try:
                    op.rows = ask(node.ip, sql)
                except Failed as failure:
                    op.code, op.message, op.outcome = failure.code, failure.message, "refused"
                op.end = now()

        for _ in range(40):
            threading.Thread(target=send, daemon=True).start()
        yield node
        over.set()

    def rescale(self):
        count, cluster = self.rng.randint(5, len(self.cluster.of("query")) + len(self.spare_queries)), self.cluster
        while len(cluster.of("query")) < count and self.spare_queries:
            cluster.nodes.append(node := self.spare_queries.pop(0))
            node.start()
        for node in cluster.of("query")[count:]:
            if node not in self.busy:
                self.send_away(node, signal.SIGTERM)
        yield len(cluster.of("query"))

    def rescale_deltas(self):
        deltas = self.cluster.of("delta")
        if len(deltas) == 2 or len(deltas) < 5 and self.rng.random() < 0.5:
            self.cluster.nodes.append(node := self.cluster.node("delta", f"delta-{next(self.delta_names)}"))
            node.start()
            yield f"{node} joins"
        elif (node := self.rng.choice(deltas)) in self.busy:
            yield None
        elif self.rng.random() < 0.5 and node.is_up():
            self.send_away(node, signal.SIGUSR1)
            yield f"{node} retires"
        else:
            self.cluster.nodes.remove(node)
            node.kill()
            yield f"{node} is lost for good"

    def send_away(self, node, number):
        self.cluster.nodes.remove(node)
        self.leaving.append(node)
        node.may_exit = True
        node.signal(number)

    def move(self):
        """Its machine is lost, and an empty one with another address takes its name."""
        with self.holding([self.victim(("log", "delta"))]) as nodes:
            nodes = list(filter(self.may_lose_disk, nodes))
            for node in nodes:
                node.machine.switch_off()
                node.kill()
                node.wipe()
                node.machine = self.cluster.machine()
                node.start()
            yield nodes

    def trade_addresses(self):
        """The same between any two roles."""
        yield from self.swap_addresses(list(dict.fromkeys([self.victim(), self.victim()])))

    def swap_addresses(self, nodes=None):
        """As when a scheduler of containers gives a restarted node the address that another had."""
        with self.holding(nodes or self.rng.sample(self.cluster.of(self.rng.choice(["delta", "query"])), 2)) as nodes:
            for node in nodes:
                node.kill()
            for node, machine in zip(nodes, [node.machine for node in reversed(nodes)]):
                node.machine = machine
            for node in nodes:
                node.start()
            yield nodes

    def twin(self):
        """A machine seems dead and is replaced, as docs/deploy.md says. It was only paused, and runs on for some seconds."""
        with self.holding([self.victim(("log", "delta"))]) as nodes:
            pairs = [(old, self.cluster.node(old.role, old.name)) for old in nodes if self.may_lose_disk(old)]
            for old, new in pairs:
                old.signal(signal.SIGSTOP)
                old.may_exit = True
                self.cluster.nodes[self.cluster.nodes.index(old)] = new
                self.log_disk_at_risk = new if new.role == "log" else self.log_disk_at_risk
                self.busy.add(new)
                new.start()
                happens(new.is_up, 10)
                old.signal(signal.SIGCONT)
            yield [old for old, _ in pairs]
            for old, new in pairs:
                old.kill()
                self.busy.remove(new)

    def round(self, names, most, hold_s):
        rng, cluster, begun = self.rng, self.cluster, []
        for node in rng.sample(cluster.of("log") + cluster.of("delta"), 2):
            if node not in self.copies or rng.random() < 0.1:
                self.copy_disk(node)
        for name in rng.choices(names, k=rng.randint(1, most)):
            begun.append(fault := getattr(self, name)())
            leader = cluster.leader_if_any()
            cluster.say(name, next(fault), f"(leader: {leader})")
            self.dealt[name] += 1
            time.sleep(rng.choice([0, 0, 0.5, 2]))
        time.sleep(hold_s or rng.choice([1, 2, 3, 3, 5, 5, 8, 13, 23]))
        mending = now()
        for fault in rng.sample(begun, len(begun)):
            next(fault, None)
            time.sleep(rng.choice([0, 0, 1]))
        cluster.watch()
        for node in cluster.nodes:
            node.start()
        cluster.say("mended")
        return mending
