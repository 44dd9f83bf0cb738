"""No modules of a crate import each other in a circle. Cargo already forbids circles among crates.

A folder's `mod.rs` and the files below it may use each other. Apart from that, the modules within each folder must have
an order, where a subfolder counts as one module that uses whatever its files use. A name that is re-exported counts as
coming from the module that defines it. Test code is left out.

This reads paths from the text, so it does not see a method that is called on a type which the file never names.
"""

import collections
import graphlib
import re
import unittest

from files import ROOT

COMMENT_OR_LITERAL = re.compile(r"//[^\n]*|\br(#*)\".*?\"\1|\"(?:\\.|[^\"\\])*\"|'(?:\\.|[^'\\])'", re.S)
TEST_ONLY = re.compile(r"#\[cfg\((?:test|any\(test\b[^]]*)\)\]")
MODULE = re.compile(r"\bmod (\w+);")
USE = re.compile(r"\buse ([^;]+);")
PATH = re.compile(r"(?<![\w:])\w+(?:::\w+)+")


def without_tests(code):
    while match := TEST_ONLY.search(code):
        depth = 0
        for token in re.finditer(r"[{};]", code[match.end() :]):
            depth += {"{": 1, "}": -1, ";": 0}[token[0]]
            if depth <= 0:
                break
        code = code[: match.start()] + code[match.end() + token.end() :]
    return code


def imports(tree):
    """The name and the path of each leaf of a `use`, such as `a::{self, b::C as D}`."""
    prefixes, path, alias = [[]], [], None
    tokens = iter(re.findall(r"\w+|[{},*]", tree) + [","])
    for token in tokens:
        if token == "as":
            alias = next(tokens, None)
        elif token == "{":
            prefixes.append(prefixes[-1] + path)
            path = []
        elif token in ",}":
            if path:
                whole = prefixes[-1] + ([] if path == ["self"] else path)
                yield alias or whole[-1], tuple(whole)
            path, alias = [], None
            if token == "}":
                prefixes.pop()
        else:
            path.append(token)


class Crate:
    def __init__(self, read):
        """`read` gives the text of a module, which is a tuple of names. The root is the empty tuple."""
        self.names, self.paths = {}, {}
        self.load((), read)

    def load(self, module, read):
        code = without_tests(COMMENT_OR_LITERAL.sub("", read(module)))
        imported = [leaf for tree in USE.findall(code) for leaf in imports(tree)]
        self.names[module] = dict(imported)
        spelled_out = [tuple(path.split("::")) for path in PATH.findall(USE.sub("", code))]
        self.paths[module] = [path for _, path in imported] + spelled_out
        for child in MODULE.findall(code):
            self.load((*module, child), read)

    def home(self, module, path, followed=()):
        """The module that defines what `path` means in `module`. For a name of another crate, that is where it enters."""
        for name in path:
            if name == "crate":
                module = ()
            elif name == "super":
                module = module[:-1]
            elif (*module, name) in self.names:
                module = (*module, name)
            elif name in self.names[module] and (module, name) not in followed:
                module = self.home(module, self.names[module][name], (*followed, (module, name)))
                if module[-1:] != (name,):
                    break
            elif name != "self":
                break
        return module

    def circles(self):
        """One circle for each folder that has any."""
        folders = collections.defaultdict(lambda: collections.defaultdict(set))
        for user, paths in self.paths.items():
            for used in {self.home(user, path) for path in paths}:
                depth = next((at for at, (a, b) in enumerate(zip(user, used)) if a != b), None)
                if depth is not None:
                    folders[user[:depth]]["::".join(user[: depth + 1])].add("::".join(used[: depth + 1]))
        for graph in folders.values():
            try:
                graphlib.TopologicalSorter({name: sorted(used) for name, used in sorted(graph.items())}).prepare()
            except graphlib.CycleError as error:
                yield " -> ".join(reversed(error.args[1]))


def reader(source):
    def read(module):
        folder = source.joinpath(*module)
        candidates = [folder / "mod.rs", folder.with_suffix(".rs")] if module else [folder / "lib.rs", folder / "main.rs"]
        return next(path for path in candidates if path.exists()).read_text()

    return read


class Imports(unittest.TestCase):
    def test_no_crate_has_a_circle(self):
        sources = sorted(ROOT.glob("crates/*/src"))
        self.assertTrue(sources)
        circles = [f"\n{source.parent.name}: {it}" for source in sources for it in Crate(reader(source)).circles()]
        self.assertEqual(len(circles), 0, "".join(circles))

    def test_a_circle_is_found_through_a_folder_and_a_reexport(self):
        crate = {
            (): "mod a; mod b; pub use self::b::{B as Renamed};",
            ("a",): "mod inner; use self::inner::Inner;",
            ("a", "inner"): "use super::A; use crate::Renamed;",
            ("b",): "// crate::a::A\n#[cfg(test)]\nmod tests { use crate::a::A; }",
        }
        self.assertEqual(list(Crate(crate.get).circles()), [])
        crate[("b",)] += "fn f() { crate::a::g() }"
        self.assertEqual(list(Crate(crate.get).circles()), ["a -> b -> a"])
