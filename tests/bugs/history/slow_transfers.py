"""Backups, restores and checks work over a slow link, on a slow disk, and beside a query node that is paused."""

from damaged_history import table, tool
from harness import Cluster, case
from operator_cases import SMALL, run

# OP-7


@case
def a_backup_in_a_folder_that_is_slow_to_list_is_restored():
    """Each read of a folder's names takes 0.3 s, as on a cold disk, so that the whole listing takes over five seconds."""
    with Cluster(*SMALL) as cluster:
        db = cluster.connect()
        for number in range(10):
            table(db, f"t{number}", 1)
        run(db, "CHECKPOINT")
        cluster.silt("backup", "--to", f"{cluster.dir}/backup")
        cluster.silt("down", "--now")
        slowed = "strace", "-f", "--seccomp-bpf", "-o", "/dev/null", "-e", "trace=getdents64", "-e", "inject=getdents64:delay_enter=300000"
        code, said = tool("restore", "--from", f"{cluster.dir}/backup", "--no-start", "--store", "local", "--dir", f"{cluster.dir}/new", before=slowed)
        assert code == 0, f"a sound backup cannot be restored: {said[-200:]}"


# OP-8


@case
def commands_pass_over_a_query_node_that_is_paused():
    with Cluster("--query-nodes", 2, "--query-memory", "1GiB", "--delta-memory", "1GiB") as cluster:
        table(cluster.connect(), "t", 1)
        nodes = cluster.nodes("query")
        cluster.pause(nodes[0])
        url = f"postgresql://{nodes[0]['sql']},{nodes[1]['sql']}"
        for line in ("sql", "--url", url, "SELECT 1"), ("backup", "--dir", cluster.dir, "--to", f"{cluster.dir}/backup"):
            code, said = tool(*line, seconds=120)
            assert code == 0, f"one of two query nodes is paused, and `silt {line[0]}` says: {said}"
