"""Reads the files of tests/differential/edges/, and turns their templates into cases. README.md there describes the format."""

import dataclasses
import itertools
import random
import re
from pathlib import Path

FOLDER = Path(__file__).parent / "edges"
# A template with more combinations than this is sampled.
MOST_CASES = 200
MOST_ROW_SETS = 16
# A table cannot hold these, so its column has their text.
NOT_A_COLUMN = re.compile(r"interval|time|.*\[\]")
SLOT = re.compile(r"\{(rows )?([a-z][\w |]*)\}")
VALUE = re.compile(r"(?:'[^']*'|[^,'])+")


@dataclasses.dataclass(frozen=True)
class Pool:
    table: str
    type: str
    values: tuple

    @property
    def is_bare(self):
        """Whether its values are put in the query just as they are written."""
        return self.type == "bare"

    @property
    def column_type(self):
        return "text" if NOT_A_COLUMN.fullmatch(self.type) else self.type

    def constant(self, index):
        return self.values[index] if self.is_bare else f"({self.values[index]}::{self.type})"

    def column(self, alias):
        return f"{alias}.v" if self.column_type == self.type else f"({alias}.v::{self.type})"


@dataclasses.dataclass
class Template:
    family: str
    place: str
    text: str
    pools: dict
    settings: tuple

    @property
    def is_query(self):
        return self.text.startswith(("SELECT", "WITH"))

    def slots(self):
        """For each slot, whether it stands for rows, and its pools."""
        return [(bool(rows), [self.pools[name] for name in names.split()]) for rows, names in SLOT.findall(self.text)]

    def fill(self, texts):
        texts = iter(texts)
        return SLOT.sub(lambda _: next(texts), self.text)

    def cases(self):
        """Each is a choice for every slot: the place of a value, or for rows, the places of each row's values."""
        draw = random.Random(self.text)
        choices = [row_sets(pools, draw) if is_rows else range(len(pools[0].values)) for is_rows, pools in self.slots()]
        return sample(choices, MOST_ROW_SETS * 2 if self.is_query else MOST_CASES, draw)


def sample(choices, most, draw):
    total = 1
    for choice in choices:
        total *= len(choice)
    if total <= most:
        return list(itertools.product(*choices))
    return sorted({tuple(draw.choice(choice) for choice in choices) for _ in range(most)})


def row_sets(pools, draw):
    """No rows, a row of nulls, and then sets of all sizes, with repeats."""

    def row():
        return tuple(draw.randrange(len(pool.values)) for pool in pools)

    sizes = itertools.islice(itertools.cycle([1, 2, 2, 3, 4, 6, 12]), MOST_ROW_SETS - 2)
    return [(), ((0,) * len(pools),)] + [tuple(row() for _ in range(size)) for size in sizes]


@dataclasses.dataclass(frozen=True)
class Exemption:
    """Differences that match the pattern are accepted, for the reason that a row of docs/sql.md gives."""

    family: str
    place: str
    row: str
    pattern: str


def families():
    return sorted(path.stem for path in FOLDER.glob("*.txt") if path.stem != "pools")


def read(family, listed):
    """The templates and exemptions of one family. `listed` has the rows of silt.functions."""
    pools, settings, templates, exemptions = {}, (), [], []
    for path in (FOLDER / "pools.txt", FOLDER / f"{family}.txt"):
        for number, line in lines(path):
            place = f"{path.name}:{number}"
            if found := re.fullmatch(r"pool (\w+) (.+?): (.*)", line):
                name, type, values = found.groups()
                values = [value.strip() for value in VALUE.findall(values)]
                pools = pools | {name: Pool(f"{path.stem}_{number}", type, tuple(["NULL"] * (type != "bare") + values))}
            elif found := re.fullmatch(r'except "(.+?)": (.*)', line):
                exemptions.append(Exemption(family, place, *found.groups()))
            elif line.startswith(("SET ", "RESET ")):
                settings += (line,)
            else:
                texts = of_signatures(line, family, listed) if line.endswith("(*)") and "SELECT" not in line else [line]
                assert texts, f"{place}: no signature is listed for this"
                templates += [Template(family, place, it, pools, settings) for text in texts for it in alternatives(text)]
    return templates, exemptions


def lines(path):
    """An indented line continues the one before it."""
    text = path.read_text()
    for found in re.finditer(r"^(?!# |#$)\S.*(?:\n +\S.*)*", text, re.M):
        yield text.count("\n", 0, found.start()) + 1, re.sub(r"\n +", " ", found[0]).strip()


def alternatives(text):
    """`f({a|b})` is `f({a})` and `f({b})`."""
    found = next((slot for slot in SLOT.finditer(text) if "|" in slot[2]), None)
    if not found:
        return [text]
    choices = itertools.product(*(names.split("|") for names in found[2].split()))
    filled = (f"{text[: found.start(2)]}{' '.join(names)}{text[found.end(2) :]}" for names in choices)
    return [it for one in filled for it in alternatives(one)]


def of_signatures(line, family, listed):
    """`gcd lcm(*)` is a template for each of the signatures that the family lists, and `::(*)` one for each cast."""
    names, texts = line.removesuffix("(*)").split(), []
    for its_family, kind, name, arguments, result in listed:
        if its_family != family or arguments is None or ("::" if kind == "cast" else name) not in names:
            continue
        if re.search(r"any|record|\.\.\.", f"{arguments} {result if kind == 'cast' else ''}"):
            continue
        slots = [f"{{{type}}}" for type in arguments.split(", ") if type]
        if kind == "cast":
            texts.append(f"{slots[0]}::{result}")
        elif kind == "function":
            texts.append(f"{name}({', '.join(slots)})")
        else:
            texts.append(f" {name} ".join(slots) if len(slots) == 2 else f"{name} {slots[0]}")
    return texts
