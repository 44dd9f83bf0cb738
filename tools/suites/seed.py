#!/usr/bin/env python3
"""Gives this working tree the libraries that another has built, so that its first build compiles only Silt's own crates.

    tools/suites/seed.py OTHER_TREE

The compiled libraries are hard links, which take no disk, so both trees must be on one file system. What Cargo rewrites in
place is copied. The tree must not have built anything yet: two builds of one library need not be interchangeable.
"""

import argparse
import fcntl
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

UNIT_HASH = re.compile(r"-([0-9a-f]{16})(\.\w+)?$")


def own_packages(tree: Path) -> set[str]:
    line = ["cargo", "metadata", "--no-deps", "--format-version=1"]
    metadata = json.loads(subprocess.run(line, cwd=tree, stdout=subprocess.PIPE, check=True).stdout)
    return {package["name"] for package in metadata["packages"]}


def seed(source: Path, target: Path, own: set[str]) -> int:
    """Takes two profiles' folders, and returns the number of Cargo's units that it has shared."""
    units = {unit.name[-16:]: unit.name for unit in (source / ".fingerprint").iterdir() if unit.name[:-17] not in own}
    (target / "deps").mkdir(parents=True, exist_ok=True)
    for file in (source / "deps").iterdir():
        if (match := UNIT_HASH.search(file.name)) and match[1] in units:
            share = shutil.copy2 if file.suffix == ".d" else os.link
            share(file, target / "deps" / file.name)
    # Cargo trusts a unit once it has a fingerprint, so those come last.
    for folder in ("build", ".fingerprint"):
        for unit in units.values():
            if (source / folder / unit).exists():
                shutil.copytree(source / folder / unit, target / folder / unit, symlinks=True)
    return len(units)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("other", type=Path, help="a working tree that has been built")
    parser.add_argument("--into", type=Path, default=Path(__file__).resolve().parents[2], help="by default, this script's tree")
    options = parser.parse_args()
    source, target = options.other / "target/debug", options.into / "target/debug"
    if not (source / ".fingerprint").is_dir():
        sys.exit(f"{options.other} has built nothing yet.")
    if target.exists():
        sys.exit(f"{target} exists already. Remove it first.")
    own = own_packages(options.other)
    with (source / ".cargo-lock").open("a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # This waits for a build that is under way there.
        try:
            print(f"Shared {seed(source, target, own)} units of libraries.")
        except OSError as error:
            shutil.rmtree(target, ignore_errors=True)
            sys.exit(f"Nothing was shared: {error}")


if __name__ == "__main__":
    main()
