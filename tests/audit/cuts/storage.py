"""Faults of storage: disks that lose power, stall or fail, endpoints that move to a copy of the store, and damaged objects."""

import contextlib
import fcntl
import hashlib
import os
import shutil
import signal
import socket
import struct
import subprocess

from doubts import hung_log_disks
from harness import happens
from network import Failed, ask, sh

# These need each node to have a file system of its own.
ON_DEVICES = ["power_loss", "stalled_disk", "stalled_log", "failed_disk"]
EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING, LOOP_MAJOR = 0x8004587D, 2, 7


class Device:
    """An ext4 file system on a loop device, whose journal is committed only by a sync."""

    def __init__(self, folder, image):
        self.folder, self.image = folder, image
        sh("mkfs.ext4", "-q", "-E", "lazy_itable_init=1,lazy_journal_init=1,assume_storage_prezeroed=1", image, "6G")
        self.mount()

    def mount(self):
        sh("mount", "-o", "loop,discard,commit=600,noauto_da_alloc", self.image, self.folder)

    def own_folder(self):
        """Were it not mounted, a fault would strike the machine's own disk."""
        assert os.path.ismount(self.folder) and os.major(os.stat(self.folder).st_dev) == LOOP_MAJOR
        return self.folder

    def fail(self):
        """Whatever has not been synced is lost, and every call fails from now on."""
        (self.own_folder() / "unsynced").write_text("lost")
        descriptor = os.open(self.own_folder(), os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def mend(self):
        """Returns whether a write that was not synced is gone."""
        assert happens(lambda: subprocess.run(["umount", self.folder], capture_output=True).returncode == 0, 30)
        self.mount()
        is_lost = not (witness := self.folder / "unsynced").exists() or not witness.read_text()
        witness.unlink(missing_ok=True)
        return is_lost

    @contextlib.contextmanager
    def frozen(self):
        sh("fsfreeze", "--freeze", self.own_folder())
        try:
            yield
        finally:
            sh("fsfreeze", "--unfreeze", self.folder)


class StorageFaults:
    """A part of `Nemesis`."""

    def power_loss(self):
        """A power cut that also drops what was not synced. It may take the store too."""
        with self.holding(self.group() + [self.cluster.store] * (self.rng.random() < 0.25)) as nodes:
            for node in nodes:
                node.signal(signal.SIGSTOP)
            for node in nodes:
                node.device.fail()
            for node in nodes:
                node.machine.switch_off()
                node.kill()
            yield f"{nodes}, of which {sum(node.device.mend() for node in nodes)} lost an unsynced file"
            for node in nodes:
                node.machine.switch_on()
                node.start()
            happens(lambda: socket.socket().connect_ex((self.cluster.store.ip, 9000)) == 0, 10)

    def stalled_disk(self):
        with self.holding([self.victim()]) as nodes, contextlib.ExitStack() as stalls:
            for node in nodes:
                stalls.enter_context(node.device.frozen())
            yield nodes

    def stalled_log(self):
        """Every log node's syncs hang, or all of its writes do. Held for over 10 s, that leaves commits in doubt."""
        with self.holding(logs := self.cluster.of("log")) as nodes, contextlib.ExitStack() as stalls:
            if only_syncs := nodes == logs and all(node.is_running() for node in logs) and self.rng.random() < 0.7:
                stalls.enter_context(hung_log_disks(self.cluster))
            for node in [] if only_syncs else nodes:
                stalls.enter_context(node.device.frozen())
            yield f"the {'syncs' if only_syncs else 'writes'} of {nodes}"

    def failed_disk(self):
        """Every read, write and sync fails under a running node. Only a log node may stop for that."""
        with self.holding([self.victim()]) as nodes, self.excusing("58030"):
            for node in nodes:
                node.may_exit = node.role == "log"
                node.device.fail()
            yield nodes
            for node in nodes:
                self.cluster.say(node, "runs on" if node.is_running() else "has stopped")
                node.kill()
                node.device.mend()
                node.start()

    @contextlib.contextmanager
    def copy_of_the_store(self):
        cluster = self.cluster
        copy = cluster.node("store", f"copy-{len(cluster.everyone)}")
        subprocess.run(["cp", "-a" if os.path.ismount(copy.dir) else "-al", cluster.store.dir / "silt", cluster.store.dir / "audit", copy.dir], capture_output=True)
        copy.start()
        happens(lambda: socket.socket().connect_ex((copy.ip, 9000)) == 0, 10)
        yield copy
        copy.kill()
        subprocess.run(["umount", copy.dir], capture_output=True)
        shutil.rmtree(copy.dir)

    def most_endpoints_move(self):
        """The same as `endpoint_moves`, for all but one or two of the log nodes and delta nodes. Those must answer, so deal it alone."""
        stayers = self.rng.sample(self.cluster.of("log") + self.cluster.of("delta"), self.rng.randint(1, 2))
        yield from self.endpoint_moves([node for node in self.others(*stayers) if node.role != "query" or self.rng.random() < 0.5])

    def endpoint_moves(self, some=None):
        """For some running nodes the store's address leads to a fresh copy, which is then thrown away. The copy lacks the others' new objects.

        A node may stop once it finds that out, as on any wrong store.
        Unless `some` says so, no log node moves with a delta node, since the two together may rightly make the copy the cluster's store."""
        cluster, of = self.cluster, self.cluster.of
        some = some or self.rng.choice([[self.victim()], [self.victim(("delta",))], of("log"), of("delta"), of("log") + of("query"), of("delta") + of("query")])
        with self.holding([cluster.store]) as held, self.holding(some * len(held)) as nodes, self.copy_of_the_store() as copy:

            def route(rules):
                for node in nodes:
                    sh(*node.machine.inside, "nft", "-f", "-", input=f"table ip n {{\nchain c {{\ntype nat hook output priority -100\n}}\n}}\nflush table ip n\n{rules}")
                    subprocess.run([*node.machine.inside, "ss", "--kill", "dst", cluster.store.ip], capture_output=True)

            route(f"add rule ip n c ip daddr {cluster.store.ip} dnat to {copy.ip}\n")
            for node in nodes:
                node.may_exit = True
            yield nodes
            route("")
            for node in nodes:
                node.start()
                node.may_exit = False

    def damaged_objects(self):
        """The same as for bitmaps, with every object of some other kind."""
        yield from self.damaged_bitmaps(self.rng.choice([".parquet", ".index", ".pack", ".manifest"]))

    def damaged_bitmaps(self, kind=".bitmaps"):
        """Every bitmap is damaged. Nodes that have no cache meet that, a fold may replace them, and the delta nodes restart. Then they are put right."""
        cluster = self.cluster
        with self.holding([cluster.store]) as held, self.excusing("XX001"), contextlib.ExitStack() as stack:
            files = []
            for name in [name for name in (cluster.objects() if held else []) if name.endswith(kind)]:
                with contextlib.suppress(FileNotFoundError):
                    file = stack.enter_context(open(cluster.store.dir / "silt" / hashlib.sha256(name.encode()).hexdigest(), "r+b", 0))
                    contents = file.read()
                    files.append((file, contents[: -4 - int.from_bytes(contents[-4:], "little")]))
            for file, contents in files:
                damaged = bytearray(contents)
                damaged[9::16] = damaged[9::16].translate(bytes(byte ^ 1 for byte in range(256)))
                os.pwrite(file.fileno(), damaged, 0)
            for role in ["query", "delta"]:
                with self.holding(self.rng.choice([cluster.of(role), [self.victim((role,))]])) as nodes:
                    for node in nodes:
                        node.kill()
                        node.wipe()
                        node.start()
                    happens(lambda: all(node.is_up() for node in nodes), 5)
                with contextlib.suppress(Failed):
                    ask(cluster.of("query")[0].ip, "CHECKPOINT", 5)
            yield f"{len(files)} objects of {kind}"
            for file, contents in files:
                os.pwrite(file.fileno(), contents, 0)
