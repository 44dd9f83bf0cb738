"""A probe tries one promise once, on a cluster of its own. Importing a module adds its probes to `PROBES`."""

from . import checkpoints, faults, files, limits, objects, security, sql, waits
from .common import PROBES

__all__ = ["PROBES", "checkpoints", "faults", "files", "limits", "objects", "security", "sql", "waits"]
