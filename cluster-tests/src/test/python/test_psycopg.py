"""psycopg 2, which sends literals in simple queries, and psycopg 3, which binds parameters."""

import datetime
import uuid
from decimal import Decimal

import psycopg
import psycopg2
import pytest

VALUES = [
    7,
    -70_000,
    2**40,
    10**20,
    0.5,
    Decimal("-12.340"),
    "O'Brien \\ é",
    True,
    None,
    datetime.date(2027, 1, 31),
    datetime.time(23, 59, 1, 5),
    datetime.datetime(1969, 7, 20, 20, 17, 40, 123),  # noqa: DTZ001 (a timestamp without time zone)
    datetime.datetime(2027, 1, 31, 12, tzinfo=datetime.UTC),
    datetime.timedelta(days=3, seconds=5),
    [1, 2, None],
]


@pytest.fixture(params=[psycopg, psycopg2], ids=lambda driver: driver.__name__)
def connection(request):
    connection = request.param.connect("")
    yield connection
    connection.close()


def test_parameters_round_trip_through_a_table(connection):
    cursor = connection.cursor()
    columns = ", ".join(f"%s AS c{index}" for index in range(len(VALUES)))
    cursor.execute(f"CREATE TABLE stored AS SELECT {columns}", VALUES)
    cursor.execute("SELECT * FROM stored")
    assert list(cursor.fetchone()) == VALUES


def test_named_cursor_fetches_in_pages(connection):
    with connection.cursor("pages") as cursor:
        cursor.execute("SELECT n FROM generate_series(1, %s) n ORDER BY n", [5000])
        assert cursor.fetchmany(2) == [(1,), (2,)]
        assert [n for (n,) in cursor] == list(range(3, 5001))


def test_executemany_is_one_ticket(connection, schema):
    cursor = connection.cursor()
    cursor.execute("CREATE TABLE batch (id bigint, label text) DISTRIBUTED BY (id)")
    cursor.executemany(f"INSERT INTO {schema}.batch VALUES (%s, %s)", [(n**3, str(n)) for n in range(5000)])
    connection.commit()
    cursor.execute("SELECT state FROM gangway.tickets WHERE sql LIKE %s", [f"INSERT INTO {schema}%"])
    assert cursor.fetchall() == [("succeeded",)]
    cursor.execute("SELECT label FROM batch WHERE id = ANY(%s) ORDER BY id", [[8, 4999**3]])
    assert cursor.fetchall() == [("2",), ("4999",)]


@pytest.mark.parametrize("value", [*VALUES, uuid.UUID(int=5), b"\x00\xff"], ids=repr)
def test_binary_parameter_and_result(value):
    with psycopg.connect() as connection:
        assert connection.execute("SELECT %b", [value], binary=True, prepare=True).fetchone() == (value,)


@pytest.mark.parametrize("copy_format", ["binary", "text"])
@pytest.mark.parametrize("row_count", [0, 1, 3])
def test_copy_sends_one_message_per_row(copy_format, row_count):
    query = f"SELECT n, 'x'::text FROM generate_series(1, {row_count}) n ORDER BY n"
    with (
        psycopg.connect() as connection,
        connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT {copy_format})") as copy,
    ):
        copy.set_types(["int4", "text"])
        assert list(copy.rows()) == [(n + 1, "x") for n in range(row_count)]


def test_nested_transaction_rolls_back_alone():
    with psycopg.connect() as connection:
        connection.execute("CREATE TABLE nested (id int, label text)")
        with connection.cursor().copy("COPY nested FROM STDIN") as copy:
            copy.write_row((1, "tab\there"))
        with pytest.raises(psycopg.errors.DivisionByZero), connection.transaction():
            connection.execute("INSERT INTO nested VALUES (2)")
            connection.execute("SELECT 1 / (id - 2) FROM nested")
        assert connection.execute("SELECT * FROM nested").fetchall() == [(1, "tab\there")]
