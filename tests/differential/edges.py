"""Compares every listed function, operator and cast with a real PostgreSQL, on edge values.

    tests/differential/edges.py target/debug/silt                       all families
    tests/differential/edges.py target/debug/silt numbers --only gcd    some templates of one

Each case is computed from constants and from table columns, since DataFusion has separate code for the two. The
value and the type must be PostgreSQL's, or both must fail. Silt may also refuse a case with 0A000. Any other
difference needs an exemption that cites docs/sql.md. It is an error too if something on Silt's lists has no case.
tests/differential/edges/README.md says how to write them.
"""

import argparse
import collections
import concurrent.futures
import itertools
import math
import os
import re
import sys
from pathlib import Path

import psycopg

import reference
import templates
from servers import Answer, ask, started

DOCUMENT = Path(__file__).parents[2] / "docs/sql.md"
CONSTANTS_IN_A_QUERY = 40
# Arrow has one type for all of these.
TEXT_LIKE = {"varchar": "text", "name": "text", "bpchar": "text", '"char"': "text"}
# Mathematical libraries, and sums taken in another order, differ in their last digits.
FLOAT_TOLERANCE = {"float4": 1e-6, "float8": 1e-14}


def type_name(oid):
    known = psycopg.postgres.types.get(oid)
    if not known:
        return str(oid)
    return TEXT_LIKE.get(known.name, known.name) + ("[]" if oid == known.array_oid else "")


def is_same_value(type, ours, theirs):
    if ours == theirs or None in (ours, theirs):
        return ours == theirs
    if type not in FLOAT_TOLERANCE:
        return False
    return float(ours) != 0 and math.isclose(float(ours), float(theirs), rel_tol=FLOAT_TOLERANCE[type])


def verdict(ours, theirs):
    if ours.state and ours.state.startswith(("XX", "08", "57")):
        return "differ"
    if ours.state or theirs.state:
        return "both fail" if ours.state and theirs.state else "refused" if ours.state == "0A000" else "differ"
    types = list(map(type_name, theirs.types))
    if list(map(type_name, ours.types)) != types or len(ours.rows) != len(theirs.rows):
        return "differ"
    return "agree" if all(all(map(is_same_value, types, *rows)) for rows in zip(ours.rows, theirs.rows)) else "differ"


def shown(answer):
    if answer.state:
        return f"error {answer.state} {answer.message}"
    rows = "; ".join(", ".join("NULL" if value is None else value[:200] for value in row) for row in answer.rows)
    return f"{', '.join(map(type_name, answer.types))} {rows}"


def values_agree(ours, theirs):
    """Whether only the types differ, so that an exemption for a type cannot hide a wrong value."""
    if ours.state or theirs.state:
        return False
    numbers = {21, 23, 20, 1700}
    types = [1700 if {a, b} <= numbers else 701 if {a, b} <= numbers | {701} else b for a, b in zip(ours.types, theirs.types)]
    return verdict(Answer(types, ours.rows), Answer(types, theirs.rows)) == "agree"


def relation(pools, rows, is_stored):
    """Rows with the columns `id`, `v` and perhaps `w`. Their ids count from 1."""
    names = "vwxy"[: len(pools)]
    places = [(id, *row) for id, row in enumerate(rows or [(0,) * len(pools)], 1)]
    keep = f"id <= {len(rows)}"
    if not is_stored:
        values = (f"({id}, {', '.join(map(templates.Pool.constant, pools, row))})" for id, *row in places)
        return f"(SELECT * FROM (VALUES {', '.join(values)}) r(id, {', '.join(names)}) WHERE {keep})"
    columns = ", ".join(f"{pool.column(name)} AS {name}" for pool, name in zip(pools, names))
    joins = " ".join(f"JOIN {pool.table} {name} ON {name}.place = r.{name}" for pool, name in zip(pools, names))
    return f"(SELECT id, {columns} FROM (VALUES {', '.join(map(str, places))}) r(id, {', '.join(names)}) {joins} WHERE {keep})"


def spelled(template, case, is_stored=False):
    choices = zip(template.slots(), case)
    return template.fill(relation(pools, it, is_stored) if rows else pools[0].constant(it) for (rows, pools), it in choices)


def in_batches(cases, run):
    """Runs the cases together. If that fails, it halves them until it has found those that fail."""
    answers = run(cases) if cases else []
    if isinstance(answers, list):
        return dict(zip(cases, answers))
    if len(cases) == 1:
        return {cases[0]: answers}
    return in_batches(cases[: len(cases) // 2], run) | in_batches(cases[len(cases) // 2 :], run)


def from_constants(silt, template, cases):
    answer = ask(silt, "SELECT " + ", ".join(spelled(template, case) for case in cases))
    if answer.state or len(cases) == 1:
        return answer if answer.state else [answer]
    return [Answer([type], [[row[at]] for row in answer.rows]) for at, type in enumerate(answer.types)]


def from_columns(silt, template, cases):
    """The cases differ only in slots that are columns. Each pool's table is joined to a list of the cases."""
    slots = [(f"p{at}", at, pools[0]) for at, (_, pools) in enumerate(template.slots())]
    call = template.fill(pool.constant(cases[0][at]) if pool.is_bare else pool.column(name) for name, at, pool in slots)
    joins = (f"JOIN {pool.table} {name} ON {name}.place = c.{name}" for name, _, pool in slots if not pool.is_bare)
    values = ", ".join(str((id, *case)) for id, case in enumerate(cases))
    names = ", ".join(name for name, _, _ in slots)
    answer = ask(silt, f"SELECT c.id, {call} FROM (VALUES {values}) c(id, {names}) {' '.join(joins)}")
    if answer.state:
        return answer
    return [Answer(answer.types[1:], [row[1:] for row in answer.rows if row[0] == str(id)]) for id in range(len(cases))]


def answers_of_silt(silt, template, truths):
    """Yields how each case was computed, the case, and the answer."""
    slots = template.slots()
    if template.is_query:
        for case in truths:
            yield "constants", case, ask(silt, spelled(template, case))
            if any(is_rows for is_rows, _ in slots):
                yield "columns", case, ask(silt, spelled(template, case, is_stored=True))
        return
    # A case that should fail goes alone, or another's failure could hide that it does not.
    alone = [[case] for case, truth in truths.items() if truth.state or len(truth.rows) != 1]
    sound = [case for case in truths if [case] not in alone]
    for cases in alone + [sound[at : at + CONSTANTS_IN_A_QUERY] for at in range(0, len(sound), CONSTANTS_IN_A_QUERY)]:
        for case, answer in in_batches(cases, lambda cases: from_constants(silt, template, cases)).items():
            yield "constants", case, answer
    if all(pools[0].is_bare for _, pools in slots):
        return
    groups = collections.defaultdict(list)
    for case in sound:
        groups[tuple(choice for choice, (_, pools) in zip(case, slots) if pools[0].is_bare)].append(case)
    for cases in alone + list(groups.values()):
        for case, answer in in_batches(cases, lambda cases: from_columns(silt, template, cases)).items():
            yield "columns", case, answer


def compare(servers, template):
    """Counts the verdicts on one template's cases, and describes each difference."""
    counts, differences = collections.Counter(), []
    with servers.silt() as silt, servers.postgres() as postgres:
        for setting in template.settings:
            silt.execute(setting)
            postgres.execute(setting)
        select = "" if template.is_query else "SELECT "
        truths = {case: ask(postgres, select + spelled(template, case)) for case in template.cases()}
        for how, case, answer in answers_of_silt(silt, template, truths):
            found = verdict(answer, truths[case])
            if found != "differ":
                counts[found] += 1
                continue
            what = "type" if values_agree(answer, truths[case]) else "value"
            sql = spelled(template, case)
            differences.append(f"{what} of {sql} from {how} | postgres: {shown(truths[case])} | silt: {shown(answer)}")
    return counts, differences


def create_pools(silt, all_templates):
    for pool in {pool for it in all_templates for _, pools in it.slots() for pool in pools if not pool.is_bare}:
        silt.execute(f"CREATE TABLE {pool.table} (place INT PRIMARY KEY, v {pool.column_type}) WITH (tablets = 1)")
        rows = ", ".join(f"({place}, {value})" for place, value in enumerate(pool.values))
        answer = ask(silt, f"INSERT INTO {pool.table} VALUES {rows}")
        assert not answer.state, f"{pool.table}: {answer.message}"


def uncovered(listed, family, texts):
    """What the family lists as PostgreSQL's, and no template with an answer mentions."""
    text = "\n".join(texts).lower()
    patterns = {"function": r"\b{}\b", "operator": r"(^|\s){}\s"}
    for its_family, kind, name, arguments, result in listed:
        if its_family != family or kind == "type":
            continue
        if kind == "cast":
            source, target = ({"anyarray": r"\w*array\w*", "record": r".*"}.get(it, it) for it in (arguments, result))
            target = r"\w+\[\]" if result == "anyarray" else target
            pattern = r"row\(.*\)::" + target if arguments == "record" else rf"\{{{source}\w*\}}::{target}"
        else:
            pattern = patterns[kind].format(re.escape(name))
        if not re.search(pattern, text, re.M):
            yield f"{family}: the {kind} {name} has no case"


def judge(outcomes, exemptions, show):
    """Prints the differences that no exemption covers. Returns the counts, the templates that answered, and the
    exemptions that were used."""
    totals, answered, used = collections.Counter(), collections.defaultdict(list), set()
    for template, (counts, differences) in outcomes:
        ours, wrong = [it for it in exemptions if it.family == template.family], []
        for difference in differences:
            exemption = next((it for it in ours if re.search(it.pattern, difference)), None)
            counts["exempt" if exemption else "differ"] += 1
            used.add(exemption)
            wrong += [] if exemption else [difference]
        if wrong:
            print(f"{template.place}: {template.text}: {len(wrong)} of {counts.total()} differ")
            print("".join(f"    {difference}\n" for difference in wrong[:: max(1, len(wrong) // show)][:show]), end="")
        if counts["agree"] or differences:
            answered[template.family].append(template.text)
        totals += counts
    return totals, answered, used


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("silt", help="the binary")
    parser.add_argument("families", nargs="*", default=templates.families())
    parser.add_argument("--only", metavar="REGEX", help="only the templates that match")
    parser.add_argument("--show", type=int, default=4, help="how many differences to print for a template")
    parser.add_argument("--port", type=int, default=18000, help="the first of 1,000 ports that it may use")
    parser.add_argument("--write-reference", action="store_true", help="only write docs/functions.md")
    options = parser.parse_args()

    with started(options.silt, options.port) as servers, servers.silt() as silt:
        page = reference.page(ask(silt, reference.LISTING).rows)
        if options.write_reference:
            reference.PAGE.write_text(page)
            return
        listing = "SELECT family, kind, name, arguments, result FROM silt.functions WHERE extension IS NULL"
        listed, chosen, exemptions = ask(silt, listing).rows, [], []
        for family in options.families:
            its_templates, its_exemptions = templates.read(family, listed)
            chosen += [it for it in its_templates if re.search(options.only or "", it.text)]
            exemptions += its_exemptions
        create_pools(silt, chosen)
        with concurrent.futures.ProcessPoolExecutor(min(os.cpu_count(), 12)) as workers:
            outcomes = zip(chosen, workers.map(compare, itertools.repeat(servers), chosen))
            totals, answered, used = judge(outcomes, exemptions, options.show)
        problems = sorted(set(servers.panics()))

    rows = re.findall(r"^\| (.+?) \|", DOCUMENT.read_text().partition("differs from PostgreSQL")[2].partition("\n## ")[0], re.M)
    problems += [f'{it.place}: docs/sql.md has no row "{it.row}"' for it in exemptions if it.row not in rows]
    if not options.only:
        problems += [f"{it.place}: this exemption is not needed" for it in exemptions if it not in used]
        is_whole = options.families == templates.families()
        if is_whole and reference.PAGE.read_text() != page:
            problems.append("docs/functions.md is out of date: run this with --write-reference")
        checked = {row[0] for row in listed} if is_whole else options.families
        problems += sorted({problem for family in checked for problem in uncovered(listed, family, answered[family])})
    print(*problems, f"{len(chosen)} templates, {totals.total()} cases: {dict(totals.most_common())}", sep="\n")
    sys.exit(bool(problems or totals["differ"]))


if __name__ == "__main__":
    main()
