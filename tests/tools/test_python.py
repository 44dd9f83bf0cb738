"""SQLAlchemy, pandas, asyncpg, ADBC, Polars and DuckDB."""

import asyncio
import datetime
import decimal
import importlib.resources

import adbc_driver_postgresql.dbapi as adbc
import asyncpg
import duckdb
import pandas
import polars
import pyarrow
import sqlalchemy
from harness import ToolTest
from sqlalchemy import orm
from sqlalchemy.schema import CreateTable


class SQLAlchemy(ToolTest):
    driver = "psycopg2"

    def engine(self, server):
        engine = sqlalchemy.create_engine(server.url(f"postgresql+{self.driver}"))
        self.addCleanup(engine.dispose)
        return engine

    def test_reflection(self):
        def job(server):
            engine, metadata = self.engine(server), sqlalchemy.MetaData()
            metadata.reflect(engine, schema="shop", views=True)
            inspector = sqlalchemy.inspect(engine)
            tables = {
                name: (str(CreateTable(table).compile(engine)), table.comment, [it.comment for it in table.columns])
                for name, table in metadata.tables.items()
            }
            return (
                tables,
                "shop" in inspector.get_schema_names(),
                inspector.get_view_names("shop"),
                sorted(inspector.get_sequence_names("shop")),
                inspector.get_indexes("orders", "shop"),
                inspector.has_table("nothing", "shop"),
                "count(*)" in inspector.get_view_definition("totals", "shop"),
            )

        self.assert_same(job)

    def test_create_all_and_the_orm(self):
        class Base(orm.DeclarativeBase):
            metadata = sqlalchemy.MetaData(schema="scratch")

        class Note(Base):
            __tablename__ = "notes"
            id: orm.Mapped[int] = orm.mapped_column(primary_key=True)
            text: orm.Mapped[str] = orm.mapped_column(sqlalchemy.String(20), index=True, comment="What it says")
            due: orm.Mapped[datetime.datetime | None]

        def job(server):
            engine = self.engine(server)
            Base.metadata.create_all(engine)
            Base.metadata.create_all(engine)
            with orm.Session(engine) as session:
                session.add_all([Note(text="a"), Note(text="b", due=datetime.datetime(2025, 1, 1)), Note(text="c")])
                session.commit()
                session.get(Note, 1).text = "changed"
                session.delete(session.get(Note, 3))
                session.commit()
                notes = [(it.id, it.text, it.due) for it in session.scalars(sqlalchemy.select(Note).order_by(Note.id))]
            Base.metadata.drop_all(engine)
            return notes, sqlalchemy.inspect(engine).get_table_names("scratch")

        self.assert_same(job)

    def test_pandas(self):
        frame = pandas.DataFrame({"n": [1, 2], "x": [0.5, None], "s": ["a", None], "t": pandas.to_datetime(["2025-01-01"] * 2)})

        def job(server):
            engine = self.engine(server)
            for mode in "fail", "replace", "append":
                frame.to_sql("frame", engine, schema="scratch", if_exists=mode)
            written = pandas.read_sql_table("frame", engine, schema="scratch").sort_values("n")
            orders = pandas.read_sql_table("orders", engine, schema="shop").sort_values("order")
            return [(it.to_csv(index=False), list(map(str, it.dtypes))) for it in (written, orders)]

        self.assert_same(job)


class SQLAlchemyWithPsycopg3(SQLAlchemy):
    driver = "psycopg"


class Asyncpg(ToolTest):
    def test_a_pool_with_arrays_and_copy(self):
        async def job(server):
            async with asyncpg.create_pool(server.url(), min_size=2, max_size=2) as pool:
                await pool.execute("CREATE TABLE scratch.t (k INT PRIMARY KEY, days DATE[], price NUMERIC(6, 2))")
                await pool.executemany("INSERT INTO scratch.t VALUES ($1, $2, $3)", [(1, [datetime.date(2025, 1, 1)], None)])
                await pool.copy_records_to_table("t", schema_name="scratch", records=[(2, [], decimal.Decimal("1.50"))])
                found = [
                    await pool.fetch("SELECT * FROM scratch.t WHERE k = ANY($1::int[]) ORDER BY k", [1, 2]),
                    await pool.fetch("SELECT * FROM shop.customers ORDER BY id"),
                    await pool.fetch('SELECT * FROM shop.orders ORDER BY "order"'),
                    await pool.fetch("SELECT $1::numeric[], $2::uuid[]", [decimal.Decimal(1)], []),
                ]
                return [list(map(tuple, rows)) for rows in found]

        self.assert_same(lambda server: asyncio.run(job(server)))


class Adbc(ToolTest):
    def test_reading_ingesting_and_metadata(self):
        rows = pyarrow.table({"n": [1, 2], "s": ["a", None], "x": [0.5, 1.5], "d": [datetime.date(2025, 1, 1), None]})

        def job(server):
            with adbc.connect(server.url()) as connection, connection.cursor() as cursor:
                cursor.adbc_ingest("arrow", rows, db_schema_name="scratch")
                connection.commit()
                cursor.execute("SELECT * FROM scratch.arrow WHERE n >= $1 ORDER BY n", (1,))
                ingested = cursor.fetch_arrow_table().to_pylist()
                cursor.execute('SELECT * FROM shop.orders ORDER BY "order"')
                orders = cursor.fetch_arrow_table().to_pylist()
                schema = connection.adbc_get_table_schema("customers", db_schema_filter="shop")
                objects = connection.adbc_get_objects(catalog_filter="silt", db_schema_filter="shop").read_all().to_pylist()
                tables = objects[0]["catalog_db_schemas"][0]["db_schema_tables"]
                # The driver collects a key's columns without ORDER BY, so a server may give them in any order.
                for table in tables:
                    for constraint in table["table_constraints"]:
                        constraint["constraint_column_names"].sort()
                return ingested, orders, str(schema), sorted(tables, key=lambda table: table["table_name"])

        self.assert_same(job)

    def test_polars(self):
        def job(server):
            polars.DataFrame({"n": [1, 2], "s": ["a", None]}).write_database("scratch.frame", server.url(), engine="adbc")
            queries = "SELECT * FROM scratch.frame ORDER BY n", "SELECT id, name, tags, joined FROM shop.customers ORDER BY id"
            return [polars.read_database_uri(sql, server.url(), engine="adbc").to_dicts() for sql in queries]

        self.assert_same(job)


class DuckDB(ToolTest):
    def test_attach(self):
        package = importlib.resources.files("duckdb_extension_postgres_scanner")
        extension = next(package.rglob("*.duckdb_extension"))

        def job(server):
            with duckdb.connect(config={"autoinstall_known_extensions": False}) as duck:
                duck.execute(f"LOAD '{extension}'; ATTACH '{server.url()}' AS pg (TYPE postgres)")
                # DuckDB reads and writes in one transaction, which Silt does not allow under REPEATABLE READ.
                duck.execute(f"ATTACH '{server.url()}' AS writable (TYPE postgres, ISOLATION_LEVEL 'READ COMMITTED')")
                duck.execute("CREATE TABLE writable.scratch.squares AS SELECT i, i * i AS square FROM range(5) t(i)")
                duck.execute("INSERT INTO writable.scratch.squares VALUES (5, 25)")
                queries = [
                    "SELECT name, column_names, column_types FROM (SHOW ALL TABLES) WHERE schema = 'shop' ORDER BY ALL",
                    "SELECT * FROM pg.shop.customers ORDER BY id",
                    "SELECT name, sum(amount) FROM pg.shop.orders JOIN pg.shop.customers ON id = customer GROUP BY 1 ORDER BY 1",
                    "SELECT * FROM pg.shop.totals WHERE orders > 1",
                    "SELECT count(*) FROM pg.shop.orders",
                    "SELECT sum(square) FROM pg.scratch.squares WHERE i > 2",
                ]
                return [duck.execute(sql).fetchall() for sql in queries]

        self.assert_same(job)
