"""A seeded tree compiles only its own crate, and neither tree disturbs the other."""

import os
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

SEED = Path(__file__).with_name("seed.py")


def crate(folder, name, dependencies="", code=""):
    (folder / "src").mkdir(parents=True)
    (folder / "Cargo.toml").write_text(f'[package]\nname = "{name}"\nedition = "2024"\n[dependencies]\n{dependencies}')
    (folder / "src/lib.rs").write_text(code)
    return folder


def compiled(tree):
    variables = {name: value for name, value in os.environ.items() if name != "CARGO_TARGET_DIR"}
    line = ["cargo", "build", "--offline", "--color=never"]
    return re.findall(r"Compiling (\S+)", subprocess.run(line, cwd=tree, env=variables, check=True, capture_output=True, text=True).stderr)


class Seeding(unittest.TestCase):
    def test_a_library_is_built_once_for_two_trees(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        library = crate(folder / "library", "library", code='include!(concat!(env!("OUT_DIR"), "/made.rs"));')
        script = 'fn main() { std::fs::write(std::env::var("OUT_DIR").unwrap() + "/made.rs", "pub fn f() {}").unwrap() }'
        (library / "build.rs").write_text(script)
        old, new = (crate(folder / it, "own", f'library.path = "{library}"', "pub use library::f;") for it in ("old", "new"))
        self.assertEqual(compiled(old), ["library", "own"])

        seeding = [sys.executable, SEED, old, "--into", new]
        subprocess.run(seeding, check=True, capture_output=True)
        self.assertEqual((compiled(new), compiled(old)), (["own"], []))
        self.assertIn("exists already", subprocess.run(seeding, check=False, capture_output=True, text=True).stderr)
