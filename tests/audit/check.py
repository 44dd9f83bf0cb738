"""Checks a record against each promise, and says what was in it. Exits with 1 if a promise was broken."""

import argparse
import re
from collections import Counter

import history
from workloads import WORKLOADS

RETRYABLE = {"40001", "40003", "53000", "broken", "57P01"}
LAST_READS = ["feed read", "receipts", "list read", "cell read", "version read", "total", "shape read"]
LAST_READS += ["tile read", "token read", "patient read"]
LAST_READS += ["batch read", "ticket read", "merge read", "swap read", "temp read", "temps left", "load list", "load read"]
LAST_READS += ["kind read"]
LONE_STATEMENTS = ["append", "cell", "move", "raise", "merge", "touch"]
ASKED_FOR = {("skip", "55000"), ("hasty read", "57014"), ("add key", "23505"), ("ticket", "23505"), ("temp", "55000")}
# These clients name a table by the clock, so it may not have been made.
ASKED_FOR |= {("race", "42P01"), ("load read", "42P01")}


def check_errors(ops):
    for kind in list(ops):
        for op in ops[kind]:
            if op.code == "hung":
                yield "no request waits forever", op.message, op
            elif op.code and op.code not in RETRYABLE and (kind, op.code) not in ASKED_FOR:
                if not history.is_excused(op, ops.get("trouble", [])):
                    yield "error codes", f"{op.code} for a valid request", op


def check_ending(ops):
    """Without a read after the last write, a lost write could go unseen."""
    for kind in LAST_READS:
        last = [op for op in ops[kind] if op.client.startswith("last")]
        if not last or last != history.ok(last):
            yield "recovery", f"the last {kind} failed or is missing", last


def check_snapshots(ops):
    """Only a full delta or log may end a snapshot. A node that refuses a query for lack of cores has the same code."""
    refusals = (op for some in ops.values() for op in some if op.code == "53000")
    if all("more queries than" in op.message for op in refusals):
        for op in ops["read again"] + ops["late tile read"]:
            if op.code and "too old" in op.message:
                yield "a snapshot lasts", op.message, op


def check_calm(ops):
    """With nothing broken, a lone statement has no reason to fail, and a snapshot none to end."""
    for kind in LONE_STATEMENTS + ["read again", "late tile read"]:
        for op in ops[kind]:
            if op.code:
                yield "never fails because of others", op.message, op


def violations(ops, calm=False):
    general = [check_errors, check_ending, check_snapshots] + [check_calm] * calm
    for check in [workload.check for workload in WORKLOADS] + general:
        yield from check(ops)


def describe(ops):
    everything = [op for kind in ops.values() for op in kind]
    zero = min(op.start for op in everything)
    for kind, some in sorted(ops.items()):
        outcomes = Counter(op.outcome for op in some)
        slowest = max(op.end - op.start for op in some)
        print(
            f"{kind:17}{outcomes['ok']:9} ok{outcomes['refused']:7} refused{outcomes['unknown']:6} unknown   slowest {slowest:.1f} s"
        )
    print("in all", len(everything), dict(Counter(op.outcome for op in everything)))
    errors = Counter((op.code, re.sub(r"\d+", "N", op.message.split("\n")[0])[:130]) for op in everything if op.code)
    for (code, message), count in errors.most_common(25):
        print(f"{count:7} {code} {message}")
    for kind in ["cell", "total"]:
        ends = sorted(op.end for op in history.ok(ops[kind]) if not op.client.startswith("last"))
        stalls = [f"{b - a:.1f} s at {a - zero:.0f}" for a, b in zip(ends, ends[1:]) if b - a > 1]
        print(f"no {kind} succeeded for:", ", ".join(stalls))
    plans = history.ok(ops["tile plan"])
    print(f"{sum(op.reused for op in plans)} of {len(plans)} explained tiles reused a summary")
    ages = [op.start - op.first["start"] for op in history.ok(ops["read again"])]
    print(f"oldest snapshot read: {max(ages, default=0):.0f} s; the clock started at {zero:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record")
    parser.add_argument("--calm", action="store_true", help="nothing was broken during the run")
    options = parser.parse_args()
    ops = history.load(options.record)
    describe(ops)
    broken = history.group(violations(ops, options.calm), lambda violation: violation[0])
    for promise, cases in broken.items():
        print(f"\nBROKEN: {promise}, {len(cases)} times")
        for _, what, op in cases[:3]:
            print(f"  {what[:600]}\n    {str(op)[:900]}")
    print("FAILED" if broken else "PASSED")
    raise SystemExit(bool(broken))


if __name__ == "__main__":
    main()
