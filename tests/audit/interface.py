"""Runs the probes, which try each line of the interface once. Every probe gets a cluster of its own."""

import argparse
import tempfile
import time
import traceback

from cluster import Cluster
from probes import PROBES


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary")
    parser.add_argument("probes", nargs="*", help="their names [default: all]")
    parser.add_argument("--port", default=15432, help="the first of a thousand free ports")
    options, failed = parser.parse_args(), False
    for function, more in PROBES:
        if function.__name__ in (options.probes or [function.__name__]):
            with tempfile.TemporaryDirectory() as folder:
                cluster, start = Cluster(options.binary, folder), time.monotonic()
                try:
                    cluster.silt("up", "--port", options.port, "--store", "emulator", "--cache-size", "256MB", *more)
                    function(cluster)
                    print(f"ok      {function.__name__} ({time.monotonic() - start:.0f} s)", flush=True)
                except Exception:
                    failed = True
                    print(f"FAILED  {function.__name__}\n{traceback.format_exc(limit=2)}", flush=True)
                finally:
                    cluster.silt("down")
    raise SystemExit(failed)


if __name__ == "__main__":
    main()
