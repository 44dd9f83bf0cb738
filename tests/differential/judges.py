"""DuckDB and PostgreSQL, each empty to begin with, and giving values as the .slt files show them."""

import re
import tempfile
from pathlib import Path

import duckdb
import psycopg


class Refusal(Exception):
    pass


def shown(text):
    return "NULL" if text is None else text or "(empty)"


class PostgreSQL:
    def __init__(self, address):
        host, port = address.split(":")
        self.connection = psycopg.connect(host=host, port=port, user="silt", dbname="silt", autocommit=True)
        self.run("DROP SCHEMA IF EXISTS public, silt CASCADE; CREATE SCHEMA public")
        self.run("SET search_path = public; SET TIME ZONE 'UTC'")
        # PostgreSQL stores a whole series before it gives the first row, which for one test would fill the disk.
        self.run("SET temp_file_limit = '100MB'")

    def run(self, sql):
        try:
            return self.connection.execute(sql, prepare=False)
        except psycopg.Error as error:
            raise Refusal(error) from None

    def outcome(self, sql):
        """Runs a statement, and returns the header that an .slt file would give it."""
        first, _, data = sql.partition("\n")
        try:
            with self.connection.cursor() as cursor:
                if "FROM STDIN" in first:
                    with cursor.copy(first) as copy:
                        copy.write(data + "\n")
                else:
                    cursor.execute(sql, prepare=False)
                return f"statement count {max(cursor.rowcount, 0)}"
        except psycopg.Error as error:
            return f"statement error ({error.sqlstate})"

    def rows(self, sql):
        if sql.startswith("COPY"):
            with self.connection.cursor().copy(sql) as copy:
                return [[bytes(line).decode().rstrip("\n")] for line in copy]
        result = self.run(sql).pgresult
        rows = ((result.get_value(row, at) for at in range(result.nfields)) for row in range(result.ntuples))
        return [[shown(value if value is None else value.decode()) for value in row] for row in rows]

    def columns(self, table):
        """The name, type and default of each."""
        return self.run(f"""
            SELECT attname, format_type(atttypid, atttypmod), pg_get_expr(adbin, adrelid)
            FROM pg_attribute LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE attrelid = '{table}'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum""").fetchall()


class DuckDB:
    def __init__(self):
        self.connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})
        self.run("""
            SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc';
            SET ieee_floating_point_ops = false; SET TimeZone = 'UTC';
            CREATE SCHEMA public; USE public; CREATE TYPE jsonb AS JSON""")

    def run(self, sql):
        try:
            # Left to itself, a NUMERIC has three places.
            return self.connection.execute(re.sub(r"NUMERIC(?!\()", "NUMERIC(38,16)", sql))
        except duckdb.Error as error:
            raise Refusal(error) from None

    def rows(self, sql):
        if sql.startswith("COPY"):
            with tempfile.NamedTemporaryFile("r") as file:
                self.run(sql.replace("STDOUT", f"'{file.name}'"))
                return [[line] for line in Path(file.name).read_text().splitlines()]
        try:
            result = self.connection.sql(sql)
            if result is None:
                return []
            texts = (self.as_text(f"#{number}", ty.id) for number, ty in enumerate(result.types, 1))
            return [[shown(value) for value in row] for row in result.project(", ".join(texts)).fetchall()]
        except duckdb.Error as error:
            raise Refusal(error) from None

    @staticmethod
    def as_text(value, kind):
        text = f"({value}::TEXT)"
        return {
            "boolean": f"{text}[1]",
            "blob": f"'\\x' || lower(hex({value}))",
            "double": f"replace(replace({text}, 'nan', 'NaN'), 'inf', 'Infinity')",
            "interval": f"replace({text}, 'month', 'mon')",
            "list": f"'{{' || replace({text}[2:-2], ', ', ',') || '}}'",
        }.get(kind.replace("float", "double"), text)

    def columns(self, table):
        return self.run(f"SELECT name, type, dflt_value FROM pragma_table_info('{table}')").fetchall()
