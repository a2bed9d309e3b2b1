"""The clients that write single rows: psycopg's pipelines, SQLAlchemy's ORM and Alembic."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import sqlalchemy
from alembic import command
from alembic.config import Config
from sqlalchemy import CheckConstraint, Engine, Identity, UniqueConstraint, select
from sqlalchemy.dialects.postgresql import insert
from sqlalchemy.orm import DeclarativeBase, Mapped, Session, mapped_column


class Base(DeclarativeBase):
    pass


class Booking(Base):
    __tablename__ = "bookings"
    __table_args__ = (CheckConstraint("weight > 0", name="has_weight"),)
    id: Mapped[int] = mapped_column(primary_key=True)
    status: Mapped[str] = mapped_column(server_default="held")
    weight: Mapped[int]


class Leg(Base):
    __tablename__ = "legs"
    __table_args__ = (UniqueConstraint("booking_id", "port", name="one_call"),)
    booking_id: Mapped[int] = mapped_column(primary_key=True)
    id: Mapped[int] = mapped_column(Identity(start=100), primary_key=True)
    port: Mapped[str]


@pytest.fixture(params=["psycopg", "psycopg2"])
def engine(request: pytest.FixtureRequest) -> Iterator[Engine]:
    engine = sqlalchemy.create_engine(f"postgresql+{request.param}://")
    yield engine
    engine.dispose()


def test_orm_inserts_updates_upserts_and_deletes(engine: Engine) -> None:
    Base.metadata.create_all(engine)
    with Session(engine) as session:
        bookings = [Booking(weight=weight) for weight in range(1, 201)]
        session.add_all([*bookings, Leg(booking_id=1, port="HAM")])
        session.flush()
        assert [(booking.id, booking.status) for booking in bookings] == [(n, "held") for n in range(1, 201)]
        for booking in bookings[:20]:
            booking.weight += 1000
        for booking in bookings[20:30]:
            session.delete(booking)
        session.commit()

        upsert = insert(Booking).values([{"id": 1, "weight": 7}, {"id": 21, "weight": 8}])
        upsert = upsert.on_conflict_do_update(index_elements=["id"], set_={"weight": upsert.excluded.weight})
        assert session.execute(upsert.returning(Booking.id, Booking.weight)).all() == [(1, 7), (21, 8)]
        session.commit()
        totals = select(sqlalchemy.func.count(), sqlalchemy.func.max(Booking.weight))
        assert session.execute(totals).one() == (191, 1020)
        assert session.scalars(select(Leg.id)).all() == [100]

        for invalid in [Booking(weight=0), Leg(booking_id=1, port="HAM")]:
            session.add(invalid)
            with pytest.raises(sqlalchemy.exc.IntegrityError):
                session.commit()
            session.rollback()


def test_reflection_finds_constraints_and_generators(engine: Engine) -> None:
    Base.metadata.create_all(engine)
    with engine.begin() as connection:
        connection.exec_driver_sql("ALTER TABLE legs ADD FOREIGN KEY (booking_id) REFERENCES bookings NOT ENFORCED")
        connection.exec_driver_sql("CREATE UNIQUE INDEX by_weight ON bookings (id, weight)")
    inspector = sqlalchemy.inspect(engine)
    assert inspector.get_pk_constraint("legs")["constrained_columns"] == ["booking_id", "id"]
    assert [key["column_names"] for key in inspector.get_unique_constraints("legs")] == [["booking_id", "port"]]
    assert [check["sqltext"] for check in inspector.get_check_constraints("bookings")] == ["weight > 0"]
    assert [key["referred_table"] for key in inspector.get_foreign_keys("legs")] == ["bookings"]
    assert [index["column_names"] for index in inspector.get_indexes("bookings")] == [["id", "weight"]]
    assert inspector.get_columns("bookings")[0]["autoincrement"]
    assert inspector.get_columns("legs")[1]["identity"]["start"] == 100


def test_alembic_generates_applies_and_reverts_a_migration(engine: Engine, tmp_path: Path) -> None:
    config = Config(tmp_path / "alembic.ini")
    config.attributes.update(engine=engine, metadata=Base.metadata)
    config.set_main_option("script_location", str(tmp_path / "migrations"))
    command.init(Config(tmp_path / "alembic.ini"), str(tmp_path / "migrations"))
    (tmp_path / "migrations" / "env.py").write_text(
        "from alembic import context\n"
        "with context.config.attributes['engine'].begin() as connection:\n"
        "    context.configure(connection=connection, target_metadata=context.config.attributes['metadata'])\n"
        "    context.run_migrations()\n"
    )
    command.revision(config, "create the tables", autogenerate=True)

    command.upgrade(config, "head")

    command.check(config)
    assert sorted(sqlalchemy.inspect(engine).get_table_names()) == ["alembic_version", "bookings", "legs"]
    command.downgrade(config, "base")
    assert sqlalchemy.inspect(engine).get_table_names() == ["alembic_version"]


def test_executemany_returns_the_rows_of_each_statement() -> None:
    with psycopg.connect(autocommit=True) as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TABLE totals (id integer PRIMARY KEY, total integer)")
        cursor.executemany(
            "INSERT INTO totals VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET total = totals.total + excluded.total"
            " WHERE excluded.total > 0 RETURNING total",
            [(1, 5), (2, 1), (1, 0), (1, 2)],
            returning=True,
        )
        results = [cursor.fetchall()]
        while cursor.nextset():
            results.append(cursor.fetchall())
        assert results == [[(5,)], [(1,)], [], [(7,)]]


def test_pipeline_reports_its_first_error() -> None:
    with psycopg.connect(autocommit=True) as connection:
        connection.execute("CREATE TABLE codes (id integer PRIMARY KEY)")
        with pytest.raises(psycopg.errors.UniqueViolation, match=r"Key \(id\)=\(1\)"):
            connection.cursor().executemany("INSERT INTO codes VALUES (%s)", [("1",), ("2",), ("1",), ("x",)])
        assert connection.execute("SELECT count(*) FROM codes").fetchone() == (0,)


def test_psql_and_pg_dump_show_constraints(schema: str) -> None:
    def run_program(name: str, *arguments: str) -> str:
        program = Path(sys.executable).with_name(name)
        return subprocess.run([program, *arguments], stdout=subprocess.PIPE, text=True, check=True).stdout

    with psycopg.connect(autocommit=True) as connection:
        connection.execute("CREATE TABLE ports (id serial PRIMARY KEY, depth integer CHECK (depth > 0))")
        connection.execute("CREATE TABLE calls (port_id integer REFERENCES ports NOT ENFORCED UNIQUE NOT ENFORCED)")

    description = run_program("psql", "--no-psqlrc", "--command", r"\d ports")
    dump = run_program("pg_dump", "--schema-only", "--schema", schema)

    for text in ['"ports_pkey" PRIMARY KEY, btree (id)', "CHECK (depth > 0)", "nextval(", "calls_port_id_fkey"]:
        assert text in description
    for text in ["PRIMARY KEY (id)", "CHECK (depth > 0)", f"REFERENCES {schema}.ports(id) NOT ENFORCED"]:
        assert text in dump
    assert dump.count("UNIQUE") == dump.count("UNIQUE (port_id) NOT ENFORCED") == 1
