"""No link in a Markdown file is dead, and the source files that the documents name exist."""

import collections
import re
import unittest
from urllib.parse import unquote

from files import ROOT, files

FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.M | re.S)
INLINE_CODE = re.compile(r"`[^`\n]*(?:\n[^`\n]+)?`")
LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)|^\[[^]]+\]: +(\S+)|(?:href|src)=\"([^\"]+)\"", re.M)
SOURCE_FILE = re.compile(r"(?<![\w./*{}-])[\w./-]*\w\.(?:rs|py|slt|story)\b")
SOURCE_PATH = re.compile(r"`((?:crates|tools|tests)/[\w./-]*)`")


def links(text):
    """The targets of the links that stay within the repository."""
    prose = INLINE_CODE.sub("code", FENCED_CODE.sub("", text))
    targets = ("".join(groups) for groups in LINK.findall(prose))
    return [unquote(target) for target in targets if not re.match(r"[a-z]+:", target)]


def anchors(text):
    """The anchors that GitHub gives to headings. A heading that is repeated gets a number."""
    found, seen = set(), collections.Counter()
    for heading in re.findall(r"^#+ +(.*?) *$", FENCED_CODE.sub("", text), re.M):
        words = re.sub(r"\]\([^)]*\)", "", heading).lower()
        anchor = re.sub(r"[^\w -]", "", words).replace(" ", "-")
        found.add(f"{anchor}-{seen[anchor]}" if seen[anchor] else anchor)
        seen[anchor] += 1
    return found


def is_alive(page, link):
    path, _, anchor = link.partition("#")
    target = (page.parent / path).resolve() if path else page
    if not target.exists() or not target.is_relative_to(ROOT):
        return False
    return not anchor or target.suffix != ".md" or anchor in anchors(target.read_text())


def missing_sources(text):
    """A page may give only the end of a file's path, as in `catalog/edit.rs`, so any file that ends so will do."""
    missing = [path for path in SOURCE_PATH.findall(text) if not any(f"/{path}" in str(it) for it in files())]
    for name in SOURCE_FILE.findall(re.sub(r"\]\([^)]*\)|https?://\S+", "", text)):
        if not any(str(path).endswith("/" + name.lstrip("./")) for path in files()):
            missing.append(name)
    return sorted(set(missing))


class Documents(unittest.TestCase):
    def setUp(self):
        self.pages = [path for path in files() if path.suffix == ".md"]

    def assert_none(self, problems):
        self.assertEqual(len(problems), 0, "".join(f"\n{page.relative_to(ROOT)}: {what}" for page, what in problems))

    def test_no_link_is_dead(self):
        self.assert_none([(page, it) for page in self.pages for it in links(page.read_text()) if not is_alive(page, it)])

    def test_named_source_files_exist(self):
        # The journal is history, so it may name files that have gone.
        current = [page for page in self.pages if not page.is_relative_to(ROOT / "journal")]
        self.assert_none([(page, name) for page in current for name in missing_sources(page.read_text())])

    def test_the_index_lists_every_page(self):
        index = ROOT / "docs/README.md"
        listed = {(index.parent / link.partition("#")[0]).resolve() for link in links(index.read_text())}
        self.assert_none([(index, page.name) for page in index.parent.glob("*.md") if page not in listed | {index}])

    def test_the_checks_notice_what_is_wrong(self):
        page = ROOT / "docs/README.md"
        text = "[a](sql.md#errors) [b](sql.md#nowhere) [`c`](gone.md) `[d](code.md)` [e](https://example.com)"
        self.assertEqual([link for link in links(text) if not is_alive(page, link)], ["sql.md#nowhere", "gone.md"])
        self.assertEqual(missing_sources("`src/lib.rs`, `src/gone.rs`, `crates/gone`"), ["crates/gone", "src/gone.rs"])
