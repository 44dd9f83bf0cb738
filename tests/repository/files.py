"""The files of this repository, as the checks beside this one see them."""

import functools
import os
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
GENERATED = {".git", ".venv", "target", "__pycache__"}


@functools.cache
def files():
    """Every file outside the folders that tools generate. It does not ask git, so it also works in an exported tree."""
    found = []
    for folder, subfolders, names in os.walk(ROOT):
        subfolders[:] = [name for name in subfolders if name not in GENERATED]
        found += [Path(folder, name) for name in names]
    return sorted(found)
