"""The machines of a morning rush, and what happens to each of them when. These are pure values.

Machines are numbered from 0, by role in the order of `ROLES`. Query machines come last, so that more can be added later.
"""

from dataclasses import dataclass, field
from itertools import pairwise

ROLES = ["driver", "loader", "store", "log", "delta", "query"]
WARM_UP_SECONDS = 10
#: A fleet of at least this many nodes loses more of them at once.
LARGE_FLEET = 100
#: Growing may take a minute of the phase's three, and the faults begin a quarter of a minute after that.
FAULTS_AFTER_FRACTION = 5 / 12
#: The stream is excused for this long after the last fault of a phase has ended.
RECOVERY_SECONDS = 5
#: As in every run of the benchmark. With the usual day of history, the stream fills ten disks of 24 GB in under an hour.
HISTORY = "--set history.retention=90s"


@dataclass(frozen=True)
class Size:
    #: How many machines each role but `query` has.
    counts: dict[str, int]
    phase_seconds: int
    bench_options: str
    #: One answer in so many is replayed.
    check_one_in: int
    node_options: dict[str, str] = field(default_factory=dict)


SIZES = {
    "full": Size(
        {"driver": 1, "loader": 3, "store": 10, "log": 3, "delta": 4},
        180,
        "--size large --orders 1000000000 --tablets 16",
        500,
        {
            "log": f"--set log.budget_bytes=11GB {HISTORY}",
            "delta": f"--delta-budget 16GiB --set delta.max_open_indexes=4096 {HISTORY}",
            # The disk has room for a node's own share and for its second copies.
            "query": f"--cache-size 16GiB --set cache.disk_bytes=12GiB {HISTORY}",
        },
    ),
    "rehearsal": Size(
        {"driver": 1, "loader": 1, "store": 2, "log": 3, "delta": 2},
        90,
        "--size quick --orders 3000000 --tablets 4 --rate 4000 --sources 16 --tables 20",
        5,
        {
            "log": "--memory 1GiB --set log.budget_bytes=1GB",
            "delta": "--memory 1GiB --delta-budget 512MiB --set delta.max_open_indexes=4096",
            "query": "--memory 1GiB --cache-size 600MiB --set cache.disk_bytes=128MiB",
        },
    ),
}


@dataclass(frozen=True, order=True)
class Event:
    second: int
    #: A machine can `start`, `stop`, `restart` and `pause` its own node. To `destroy` or to `cut` is done from outside.
    action: str
    #: The query machines, counted from 1.
    queries: tuple[int, ...]
    lasts_seconds: int = 0

    def is_fault(self) -> bool:
        return self.action not in ("start", "stop")

    def is_from_outside(self) -> bool:
        return self.action in ("destroy", "cut")


def timetable(fleets: list[int], phase_seconds: int) -> list[Event]:
    """Each change of size, and then its faults. Joiners make up for the machines that were destroyed."""
    events, serving, used = [], list(range(1, fleets[0] + 1)), fleets[0]
    for phase, (before, nodes) in enumerate(pairwise(fleets), 1):
        begins = WARM_UP_SECONDS + phase * phase_seconds
        faults_begin = begins + round(phase_seconds * FAULTS_AFTER_FRACTION)
        if nodes > before:
            joiners = list(range(used + 1, used + 1 + nodes - len(serving)))
            destroyed, cut = (2, 3) if nodes >= LARGE_FLEET else (1, 1)
            if len(joiners) < destroyed + 1 + cut:
                raise ValueError(f"growing to {nodes} nodes adds too few for its faults")
            events += [
                Event(begins, "start", tuple(joiners)),
                Event(faults_begin, "destroy", tuple(joiners[:destroyed])),
                Event(faults_begin + 6, "pause", (joiners[destroyed],), 8),
                Event(faults_begin + 18, "cut", tuple(joiners[destroyed + 1 :][:cut]), 9),
            ]
            serving, used = serving + joiners[destroyed:], joiners[-1]
        elif 2 <= nodes < len(serving):
            events += [
                Event(begins, "stop", tuple(serving[nodes:])),
                Event(faults_begin, "restart", (serving[nodes - 1],), 3),
                Event(faults_begin + 12, "pause", (serving[nodes - 2],), 5),
            ]
            serving = serving[:nodes]
        else:
            raise ValueError(f"a fleet of {len(serving)} nodes cannot shrink to {nodes}")
    return events


def excused_seconds(events: list[Event]) -> list[tuple[int, int]]:
    """When the stream need not be held: one span for each fault."""
    return [(it.second - 1, it.second + it.lasts_seconds + RECOVERY_SECONDS) for it in events if it.is_fault()]


@dataclass(frozen=True)
class Machine:
    number: int
    role: str
    #: Its place among the machines of its role, from 1.
    rank: int
    host: str
    rpc_port: int

    @property
    def name(self) -> str:
        return f"{self.role}-{self.rank}"

    def address(self, port_offset: int = 0) -> str:
        return f"{self.host}:{self.rpc_port + port_offset}"


@dataclass(frozen=True)
class Layout:
    size: Size
    #: The name of each machine, with `{}` for its number. Without that they share one host, and each has its own ports.
    hosts: str
    first_port: int

    def first_of(self, role: str) -> int:
        return sum(self.size.counts[earlier] for earlier in ROLES[: ROLES.index(role)])

    def machine(self, number: int) -> Machine:
        role = [role for role in ROLES if self.first_of(role) <= number][-1]
        port = self.first_port + (0 if "{}" in self.hosts else 3 * number)
        return Machine(number, role, number - self.first_of(role) + 1, self.hosts.format(number), port)

    def query(self, rank: int) -> Machine:
        return self.machine(self.first_of("query") + rank - 1)

    def all_of(self, role: str) -> list[Machine]:
        return [self.machine(self.first_of(role) + place) for place in range(self.size.counts[role])]
