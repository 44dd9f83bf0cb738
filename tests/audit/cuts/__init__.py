"""The parts of `netfaults.py`. Its client and its machines are those of the bugs' cases, in tests/bugs."""

import sys
from pathlib import Path

sys.path.extend(map(str, Path(__file__).resolve().parents[2].glob("bugs/*/")))
