"""The expressions of each kind. `{int}` is any expression of that kind, and `{a|b}` is one of those words.

Every one has a single right answer. So a quotient, whose last digits differ, is either rounded or `rough`: shown,
but never computed with. And no computed decimal becomes text, since Silt's trailing zeros differ. The other
differences that docs/sql.md lists are avoided too.
"""

FIELD = "{year|quarter|month|week|day|dow|isodow|doy|isoyear}"
UNIT = "'{year|quarter|month|week|day|hour|minute|second}'"
ZONE = "'{UTC|America/New_York|Asia/Kolkata|Europe/London}'"
SMALL = "{0|1|2|3|5|-1|-2}"
COMPARE = "{=|=|<>|<|<=|>|>=}"

# For any kind, which is `{T}`.
ANY = [
    "CASE WHEN {bool} THEN {T} ELSE {T} END", "CASE WHEN {bool} THEN {T} WHEN {bool} THEN {T} END",
    "CASE {int} WHEN {int} THEN {T} WHEN {1|2|NULL} THEN {T} ELSE {T} END", "coalesce({T}, {T})", "nullif({T}, {T})",
    "{greatest|least}({T}, {T})",
]

# Conditions on any kind.
TESTS = [
    f"({{T}} {COMPARE} {{T}})", f"({{T}} {COMPARE} {{T}})", f"({{column}} {COMPARE} {{value}})", f"({{value}} {COMPARE} {{column}})",
    "({T} IS {|NOT }NULL)", "({T} IS {|NOT }DISTINCT FROM {T})", "({T} {|NOT }BETWEEN {T} AND {T})",
    "({T} {|NOT }IN ({T}, {T}))", "({column} {|NOT }IN ({value}, {value}{|, NULL}))",
    "({T} {|NOT }IN ({value}, {value}, {value}, {value}{|, NULL}))", f"({{T}} {COMPARE} {{ANY|ALL}} (ARRAY[{{T}}, {{T}}]))",
    f"({{same}} {COMPARE} {{value}} {{AND|OR}} {{same}} {COMPARE} {{value}})",
    "({same} {|NOT }IN ({value}, {value}{|, NULL}) {AND|OR} {same} {|NOT }IN ({value}, {value}{|, NULL}))",
]

EXPRESSIONS = {
    "bool": [
        "({bool} AND {bool})", "({bool} AND {bool})", "({bool} OR {bool})", "({bool} OR {bool})", "(NOT {bool})", "(NOT {bool})",
        "({bool} IS {|NOT }{TRUE|FALSE|UNKNOWN})", f"({{int}} {COMPARE} {{num}})", f"({{int}} {COMPARE} {{big}})",
        f"({{big}} {COMPARE} {{num}})", f"({{num}} {COMPARE} {{float}})", f"({{int}} {COMPARE} {{float}})",
        f"({{date}} {COMPARE} {{ts}})", f"({{ts}} {COMPARE} {{tz}})", f"({{date}} {COMPARE} {{tz}})",
        f"({{ts}} {COMPARE} '{{2024-01-31|2024-03-10 02:30}}')", f"({{tz}} {COMPARE} '{{2024-01-31|2024-03-10 03:30}}')",
        f"(({{int}}, {{text}}) {COMPARE} ({{int}}, {{text}}))", "({text} {|NOT }{LIKE|ILIKE} {text})",
        r"({text} {|NOT }{LIKE|ILIKE} '{a%|%b%|_|%|%%|a\%|a\_c|%c|A_|N_€|ab}')", "({text} {~|~*|!~|!~*} '{^a|b$|^ab$|a.c|[0-9]+|^$|^(a)$|}')",
        "({text} {|NOT }SIMILAR TO '{a%|_|ab|a.c|[a-c]+}')", "starts_with({text}, {text})", "({int})::boolean",
        f"({{text}} {COMPARE} ({{int}})::text)", f"(({{int}})::text {COMPARE} '{{1|01|10}}')",
    ],
    "int": [
        "({int} {+|-|*} {int})", "({int} {+|-|*} {int})", "({int} {/|%} nullif({int}, 0))", "({int} {/|%|*} {1|2|3|-2})", "(- {int})", "abs({int})",
        "({int} {&|#} {int})", "({int}::int {<<|>>} {1|3})", "{length|octet_length|ascii|bit_length}({text})", "strpos({text}, {text})",
        "position({text} IN {text})", "({num})::int", "({bool})::int", "({date} - {date})", f"extract({FIELD} FROM {{date}})::int",
        f"extract({FIELD} FROM {{ts}})::int", f"extract({FIELD} FROM {{tz}})::int", "extract({hour|minute} FROM {tz})::int",
        "extract({year|month|day|hour|minute} FROM {span})::int", "{gcd|lcm}({int}, {int})", "sign({int})::int",
        "cardinality(string_to_array({text}, '{,| |}'))", "(ARRAY[{int}, {int}])[{0|1|2|3|-1}]",
    ],
    "big": ["({big} {+|-} {big})", "({big} {+|-|*} {int})", "({big} {/|%} nullif({int}, 0))", "({int})::bigint", "abs({big})", "({num})::bigint"],
    "num": [
        "({num} {+|-|*} {num})", "({num} {+|-|*} {int})", "({big} {+|*} {num})", "({num} % nullif({num}, 0))", "(- {num})", "({int})::numeric",
        "{abs|ceil|floor|round|trunc|sign}({num})", "{round|trunc}({num}, {0|1|3|-1})", "round({num} / nullif({num}, 0), 3)",
        "({num})::numeric({20,1|20,0|24,6})", "coalesce({num}, {int})", "extract({epoch|second|milliseconds} FROM {ts})::numeric(20,3)",
        "extract(epoch FROM {tz})::numeric(20,3)", "extract({epoch|second} FROM {span})::numeric(20,3)", "extract(epoch FROM {date})::numeric",
        "{round|trunc}({big}, {0|-1})", "({int} * {0.5|1.0|100.0})",
    ],
    "float": [
        "({float} {+|-|*} {float})", "({float} {+|-|*} {int})", "({float} / {2|-4})", "(- {float})", "{abs|ceil|floor|trunc|round|sign}({float})",
        "({int})::{float8|real}", "({float})::float8", "{ceil|floor|round}({int})", "({float} * {0|1|0.5})", "power({int}, {0|1|2})",
    ],
    "rough": [
        "({num} / nullif({num}, 0))", "({int} * 100.0 / nullif({int}, 0))", "({float} / nullif({float}, 0))", "sqrt(abs({num}))",
        "sqrt(abs({int}))", "{ln|log}(abs({num}) + 1)", "{ln|log}(abs({int}) + 1)", "exp({int} % 5)", "power({num}, {2|3|-1})", "({int} ^ {2|-1|0.5})",
        "({num})::float8", "({big})::float8", "({num} + {float})", "({float})::numeric", "({float})::int", "log(2, abs({num}) + 1)",
        "(extract(epoch FROM {ts} - {ts}) / 3600)", "(extract({year|month|dow} FROM {date}) / 4)", "(date_part('{hour|day}', {ts}) / 7)",
        "({ceil|floor|round|trunc|sign}({int}) / 3)", "(power({int}, 2) / 3)",
    ],
    "text": [
        "({text} || {text})", "({text} || {int})", "({text} || {date})", "({text} || {bool})", "{upper|lower|trim|ltrim|rtrim|reverse|md5|initcap}({text})",
        f"{{left|right|repeat|substr}}({{text}}, {SMALL})", f"substr({{text}}, {SMALL}, {{0|1|3}})", "substring({text} FROM {int} FOR 2)",
        "substring({text} FROM '{[a-c]+|a(.)}')", "{replace|translate}({text}, {text}, {text})", f"{{lpad|rpad}}({{text}}, {SMALL}{{|, 'xy'|, ''}})",
        "{btrim|ltrim|rtrim}({text}, {text})", "trim({BOTH|LEADING|TRAILING} 'a' FROM {text})", "split_part({text}, '{,| |b|}', {1|2|-1})",
        "concat({text}, {int}, {bool})", "concat({date}, {ts}, {tz})", "concat_ws({text}, {text}, {int})", "concat({uuid}, {span})",
        r"regexp_replace({text}, '{a|[a-c]|(a)(b)|x+}', '{|X|\1|$1|\&}'{|, 'g'|, 'i'})", "overlay({text} PLACING 'xy' FROM {1|2|5}{| FOR 1})",
        "({int})::text", "({big})::text", "({date})::text", "({ts})::text", "({tz})::text", "({bool})::text", "({uuid})::text", "({json})::text",
        "({text})::varchar(2)", "({json} ->> {'a'|'b'|1|-2})", "to_hex({int}::int)", "({ts})::time::text",
        "to_char({ts}, '{YYYY-MM-DD|HH24:MI:SS|Mon DD, YY|HH12 AM|Dy|Month|IYYY-IW|DDD|SS.MS}')", "to_char({tz}, 'YYYY-MM-DD HH24:MI')",
        "to_char({date}, '{YYYY-MM|Day|HH24}')", "array_to_string(ARRAY[{text}, {text}], '-')",
    ],
    "date": ["({date} {+|-} {int}::int)", "({ts})::date", "({tz})::date", "make_date(2024, {1|2|12}, {1|29})", "({date})::text::date"],
    "ts": [
        "({ts} {+|-} {span})", "({date} {+|-} {span})", f"date_trunc({UNIT}, {{ts}})", f"({{tz}} AT TIME ZONE {ZONE})", "({date})::timestamp",
        "({tz})::timestamp", "date_bin('{15 minutes|1 day|7 days}', {ts}, TIMESTAMP '2001-01-01')", "({ts})::timestamp({0|3})", "({date} + TIME '12:30')",
    ],
    "tz": [
        "({tz} {+|-} {span})", f"date_trunc({UNIT}, {{tz}})", f"date_trunc({UNIT}, {{date}})", f"({{ts}} AT TIME ZONE {ZONE})",
        "({ts})::timestamptz", "({date})::timestamptz", "to_timestamp({int})", "coalesce({tz}, {ts})",
    ],
    "span": ["({ts} - {ts})", "({tz} - {tz})", "({ts} - {date})", "({span} {+|-} {span})", "({span} * {int})", "({span} / {2|4})", "(- {span})"],
    "uuid": ["({uuid})::text::uuid"],
    "json": ["({json} -> {'a'|'b'|2})"],
}

# `{F}` is where FILTER and OVER go, and `{D}` is DISTINCT or nothing.
AGGREGATES = {
    "int": ["{min|max}({int}){F}", "bit_{and|or}({int}){F}"],
    "big": ["count(*){F}", "count({D}{int}){F}", "count({D}{text}){F}", "count({D}{float}){F}", "sum({D}{int}::int){F}", "{min|max}({big}){F}"],
    "num": ["sum({D}{num}){F}", "{min|max}({num}){F}", "round(avg({D}{int}){F}, 3)", "sum({big}){F}::numeric"],
    "float": ["{min|max}({float}){F}", "sum({D}nullif({float}, '-Infinity')){F}"],
    "rough": [
        "avg({D}{num}){F}", "avg({big}){F}", "avg({float}){F}", "{stddev|stddev_pop|variance|var_pop}({int}){F}", "{corr|covar_pop|regr_slope}({int}, {int}){F}",
        "(sum({big}){F} / nullif(count(*){F}, 0))", "(sum({int}::int){F} / nullif(count(*){F}, 0))",
    ],
    "text": ["{min|max}({text}){F}"],
    "bool": ["{bool_and|bool_or}({bool}){F}"],
    "span": ["{min|max}({span}){F}", "sum({span} * 1){F}"],
    **{kind: [f"{{min|max}}({{{kind}}}){{F}}"] for kind in ["date", "ts", "tz"]},
}
