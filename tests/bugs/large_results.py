"""A large result is written in pieces on several threads. Its messages must be PostgreSQL's, in the same order."""

from harness import Cluster, Postgres, case

# A few rows are longer than a small piece, and a few longer than any.
QUERY = """SELECT g, nullif(g % 7, 0)::bigint AS n, ((g - 20000) * 12.5)::numeric(12, 3) AS price, md5(g::text)::uuid AS id,
    timestamptz '0900-01-01 00:00+00' + g * interval '100 days 1.00025 seconds' AS at,
    repeat(E'a,"\\t\\\\é', CASE WHEN g % 15000 = 0 THEN 90000 WHEN g % 7000 = 1 THEN 15000 ELSE g % 9 END) AS note
    FROM generate_series(1, 40000) g ORDER BY g"""


def fields(cursor):
    result = cursor.pgresult
    return [[result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples)]


def in_every_form(connection):
    for binary in False, True:
        yield f"rows, with binary={binary}", fields(connection.execute(QUERY, binary=binary))
    for options in "FORMAT text", "FORMAT csv, HEADER, FORCE_QUOTE (n)", "FORMAT binary":
        for limit in "", "LIMIT 0":
            with connection.cursor().copy(f"COPY ({QUERY} {limit}) TO STDOUT ({options})") as copy:
                yield f"COPY ({options}) {limit}", list(map(bytes, copy))
    with connection.transaction():
        connection.execute(f"DECLARE c CURSOR FOR {QUERY}")
        for count, binary in (3, False), (9000, True), (1, False), (20000, False), ("ALL", True):
            yield f"FETCH {count}", fields(connection.execute(f"FETCH {count} FROM c", binary=binary))


@case
def every_form_has_postgresqls_bytes():
    with Postgres() as postgres, Cluster() as cluster:
        for (form, ours), (_, theirs) in zip(in_every_form(cluster.connect()), in_every_form(postgres.connect()), strict=True):
            assert len(ours) == len(theirs), f"{form} has {len(ours)} messages, and not {len(theirs)}"
            for own, other in zip(ours, theirs, strict=True):
                assert own == other, f"{form} has {own!s:.300}, and not {other!s:.300}"
