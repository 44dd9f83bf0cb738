"""A type's name means one thing in the whole engine."""

import collections
import re
import unittest

from files import ROOT, files

DECLARATION = re.compile(r"^(?:\s*(?:pub(?:\([a-z :]*\))? )?(?:struct|enum|trait)|(?:pub(?:\([a-z :]*\))? )?type) ([A-Z]\w*)", re.M)


class TypeNames(unittest.TestCase):
    maxDiff = None

    def test_no_two_modules_declare_a_type_of_one_name(self):
        places = collections.defaultdict(set)
        for path in (path.relative_to(ROOT) for path in files()):
            if path.suffix == ".rs" and path.parts[0] == "crates" and path.parts[2] == "src":
                for name in DECLARATION.findall((ROOT / path).read_text()):
                    places[name].add(str(path))
        self.assertGreater(len(places), 500, "the declarations were not found")
        self.assertEqual({name: sorted(paths) for name, paths in places.items() if len(paths) > 1}, {})
