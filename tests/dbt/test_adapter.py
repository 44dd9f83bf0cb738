"""dbt's own suite for adapters, `dbt-tests-adapter`, with no test changed.

The suite is a library of classes from which an adapter is meant to derive its tests. This module derives a test from every
class that has tests, unless the library has already derived one. A test is named after its folder and its class, as in
`Test_basic_TestEmpty`.
"""

import importlib
import inspect
from pathlib import Path

import dbt.tests.adapter
import pytest

LIBRARY = Path(dbt.tests.adapter.__path__[0])


def classes_with_tests():
    for path in sorted(LIBRARY.rglob("*.py")):
        parts = path.relative_to(LIBRARY).with_suffix("").parts
        module = importlib.import_module(".".join(["dbt.tests.adapter", *parts]))
        for _, found in inspect.getmembers(module, inspect.isclass):
            if found.__module__ == module.__name__ and any(name.startswith("test") for name in dir(found)):
                yield parts[0], found


def is_library_test(found):
    return found.__name__.startswith("Test") and found.__module__ != __name__


def derived_tests():
    for folder, base in list(classes_with_tests()):
        if not any(is_library_test(derived) for derived in base.__subclasses__()):
            name = f"Test_{folder}_{base.__name__}"
            yield name, type(name, (base,), {"__module__": __name__, "folder": folder})


@pytest.fixture(scope="class")
def test_data_dir(request, tmp_path_factory):
    """The library's own files, which it expects to find beside the test."""
    # A test of seeds makes this folder itself, and fails if the run on the other server has just made it.
    if request.cls.folder == "simple_seed":
        return str(tmp_path_factory.mktemp("seeds") / "data")
    return str(LIBRARY / request.cls.folder / "data")


globals().update(dict(derived_tests()))
