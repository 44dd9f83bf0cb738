"""`cargo test -p` builds each library just as the whole workspace does, so it builds none again."""

import subprocess
import unittest

from files import ROOT


def tree(*options):
    line = ["cargo", "tree", "--locked", "--prefix=none", "--format={p} [{f}]", *options]
    printed = subprocess.run(line, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout
    return {line.removesuffix(" (*)") for line in printed.splitlines() if line}


class Features(unittest.TestCase):
    def test_each_crate_alone_gets_the_features_of_the_workspace(self):
        whole = tree("--workspace")
        crates = [line.split()[0] for line in tree("--workspace", "--depth=0")]
        self.assertIn("silt-core", crates)
        for crate in crates:
            with self.subTest(crate):
                advice = "give it silt-features as a dev-dependency, and list any new library in tools/features/Cargo.toml"
                self.assertEqual(sorted(tree("--package", crate) - whole), [], advice)
