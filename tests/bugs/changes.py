"""Which areas a change touches.

A crate stands for the areas that chiefly protect it. Nearly every case passes through nearly every crate, so this is for the loop from an
edit to a test, and does not replace a whole run.
"""

import ast
import subprocess
from collections.abc import Iterable
from pathlib import PurePosixPath

from expectations import AREAS, HERE, cases

ALL = " ".join(AREAS)
# The longest of these that begins a path decides.
AREAS_OF = {
    "Cargo.": ALL,
    "crates/": ALL,
    "crates/activity/": "operations protocol security",
    "crates/advisor/": "rollups overload",
    "crates/cells/": "rollups",
    "crates/console/": "operations",
    "crates/delta/": "delta history log operations overload writes",
    "crates/exec/": "operations overload rollups sql",
    "crates/fence/": "history store",
    "crates/files/": "files",
    "crates/fold/": "delta history store",
    "crates/history/": "history security sequences",
    "crates/log/": "delta history log sequences store writes",
    "crates/matching/": "rollups",
    "crates/part/": "delta files sql writes",
    "crates/postgres/": "dumps overload protocol security writes",
    "crates/query/": "dumps overload protocol rollups security sql",
    "crates/rollup/": "rollups",
    "crates/scan/": "delta overload rollups sql store",
    "crates/silt/": "files history operations",
    "crates/silt/tests/": "",
    "crates/source/": "kafka mysql postgres_sources sources",
    "crates/source/src/kafka/": "kafka sources",
    "crates/source/src/mysql/": "mysql sources",
    "crates/source/src/postgres/": "postgres_sources sources",
    "crates/sql/": "dumps files protocol sql writes",
    "crates/statements/": "dumps files history protocol security sequences writes",
    "crates/store/": "files history store",
    "crates/syntax/": "dumps protocol sql writes",
    "crates/txn/": "history log sequences writes",
    "tests/formats/fixtures/": "history sql",
    "tests/tools/kafka/": "kafka sources",
    "tools/emulator/": "files store",
}


def git(*arguments: str) -> list[str]:
    return subprocess.run(["git", *arguments], cwd=HERE.parents[1], stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


def importers(module: str) -> set[str]:
    """The module, and those here that import it, directly or through others."""
    imports = {}
    for path in HERE.glob("*/*.py"):
        nodes = list(ast.walk(ast.parse(path.read_text())))
        imports[path.stem] = {it.module for it in nodes if isinstance(it, ast.ImportFrom)}
        imports[path.stem] |= {alias.name for it in nodes if isinstance(it, ast.Import) for alias in it.names}
    found = {module}
    while more := {name for name, imported in imports.items() if imported & found} - found:
        found |= more
    return found


def areas_of(path: str) -> set[str]:
    if path.startswith("tests/bugs/"):
        file = PurePosixPath(path)
        modules = importers(file.stem) if file.suffix == ".py" else set()
        return {case.area for case in cases() if case.area == file.parent.name or case.name.partition(".")[0] in modules}
    return set(AREAS_OF.get(max(filter(path.startswith, AREAS_OF), key=len, default=""), "").split())


def touched(paths: Iterable[str]) -> set[str]:
    return {area for path in paths for area in areas_of(path)}


def changed_since(base: str) -> set[str]:
    """The areas that the working tree has touched since it parted from `base`, and the bugs whose lines in open.txt have changed."""
    (fork,) = git("merge-base", base, "HEAD")
    paths = git("diff", "--name-only", "--no-renames", fork) + git("ls-files", "--others", "--exclude-standard")
    lines = git("diff", "--unified=0", fork, "--", "tests/bugs/open.txt")
    bugs = {line[1:].partition(" ")[0] for line in lines if line.startswith(("+", "-"))} & {case.bug for case in cases()}
    return touched(paths) | bugs
