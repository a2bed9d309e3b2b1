"""asyncpg, pg_dump, and the settings and catalog queries on which database tools depend."""

import asyncio
import subprocess
import sys
from pathlib import Path

import asyncpg
import psycopg
import pytest

from test_psql import run_psql


@pytest.fixture
def connection(schema):
    with psycopg.connect(autocommit=True) as opened:
        yield opened


@pytest.mark.parametrize(("condition", "argument"), [("n = $1", 2), ("n = ANY($1)", [2, 7])])
def test_asyncpg_copies_a_query_with_arguments(condition, argument, tmp_path):
    async def copy_rows():
        connection = await asyncpg.connect()
        try:
            query = f"SELECT n FROM generate_series(1, 3) n WHERE {condition}"
            await connection.copy_from_query(query, argument, output=tmp_path / "rows.csv", format="csv")
        finally:
            await connection.close()

    asyncio.run(copy_rows())
    assert (tmp_path / "rows.csv").read_text() == "2\n"


def test_asyncpg_pool_resets_its_connection():
    async def run_queries():
        async with asyncpg.create_pool(min_size=1, max_size=1) as pool:
            return [await pool.fetchval("SELECT $1::int + 1", 1), await pool.fetchval("SELECT $1::date[]", [])]

    assert asyncio.run(run_queries()) == [2, []]


def test_schema_dump_recreates_the_definitions(connection, schema):
    def dump_schema():
        program = Path(sys.executable).with_name("pg_dump")
        command = [program, "--schema-only", "--restrict-key=key", "--schema", schema]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    connection.execute("""
        CREATE TABLE lanes (id int NOT NULL, "Origin" varchar(3) DEFAULT 'HAM', rate numeric(6, 2))
            WITH (shards = 3) DISTRIBUTED BY (id, "Origin") CLUSTER BY ("Origin", rate);
        CREATE TABLE ports (code text) DISTRIBUTED REPLICATED;
        CREATE TABLE drafts (id bigserial PRIMARY KEY, "Version" int GENERATED ALWAYS AS IDENTITY (START 5 INCREMENT 2));
        ALTER TABLE drafts RENAME TO quotes;
        CREATE VIEW cheap_lanes AS SELECT id FROM lanes WHERE rate < 5;
        COMMENT ON COLUMN lanes.rate IS 'Per tonne';
        CREATE FUNCTION add_tax(amount numeric, percent numeric DEFAULT 19) RETURNS numeric
            LANGUAGE sql STRICT IMMUTABLE AS 'SELECT amount * (1 + percent / 100)';
        CREATE FUNCTION list_lanes(text) RETURNS TABLE (id int) LANGUAGE sql AS 'SELECT id FROM lanes WHERE "Origin" = $1';
        REVOKE EXECUTE ON FUNCTION list_lanes(text) FROM PUBLIC;
        CREATE MATERIALIZED VIEW gross_rates AS SELECT id, add_tax(rate) FROM lanes DISTRIBUTED BY (id);
        CREATE MATERIALIZED VIEW lane_ids AS SELECT id FROM lanes DISTRIBUTED BY (id);
        CREATE INDEX by_id ON lane_ids USING hash (id);
        CREATE FUNCTION all_ports() RETURNS SETOF ports LANGUAGE sql AS 'TABLE ports';
        CREATE FUNCTION count_cheap_lanes() RETURNS numeric RETURN (SELECT add_tax(count(*)) FROM cheap_lanes);
        GRANT SELECT ON lanes TO PUBLIC
    """)
    dump = dump_schema()
    for text in [
        "id integer NOT NULL",
        "HAM",
        "shards='3'",
        "cluster_by",
        "replicated",
        "rate < 5",
        "Per tonne",
        "TO PUBLIC",
        "percent numeric DEFAULT 19",
        "list_lanes(text) FROM PUBLIC",
        f"MATERIALIZED VIEW {schema}.gross_rates",
        f"INDEX by_id ON {schema}.lane_ids USING hash",
        f"RETURNS SETOF {schema}.ports",
        f"RETURN (SELECT {schema}.add_tax(count(*)) FROM {schema}.cheap_lanes)",
    ]:
        assert text in dump

    connection.execute(f"DROP SCHEMA {schema} CASCADE")
    run_psql(dump)
    assert dump_schema() == dump
    numbers = connection.execute("INSERT INTO quotes VALUES (DEFAULT), (DEFAULT) RETURNING *").fetchall()
    assert numbers == [(1, 5), (2, 7)]


def test_schema_dump_has_each_sequence_before_its_other_users(connection, schema):
    connection.execute("""
        CREATE TABLE orders (copy int DEFAULT nextval('orders_id_seq'), id serial);
        CREATE TABLE notes (id int GENERATED ALWAYS AS IDENTITY, code text DEFAULT 'N' || currval('notes_id_seq'));
        CREATE TABLE credits (order_id int DEFAULT nextval('orders_id_seq'), note_id int DEFAULT nextval('notes_id_seq'))
    """)
    command = [Path(sys.executable).with_name("pg_dump"), "--schema-only", "--schema", schema]
    dump = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    connection.execute(f"DROP SCHEMA {schema} CASCADE")
    run_psql(dump)

    assert connection.execute("INSERT INTO credits DEFAULT VALUES RETURNING *").fetchall() == [(1, 1)]
    assert connection.execute("INSERT INTO notes DEFAULT VALUES RETURNING *").fetchall() == [(2, "N2")]
    sequences = connection.execute("SELECT pg_get_serial_sequence('orders', 'id')").fetchall()
    assert sequences == [(f"{schema}.orders_id_seq",)]


def test_schema_dump_has_keys_that_are_not_enforced(connection, schema):
    connection.execute("""
        CREATE TABLE lanes (id int PRIMARY KEY NOT ENFORCED, "It's" text, code text UNIQUE, UNIQUE ("It's", id) NOT ENFORCED);
        CREATE TABLE legs (lane_id int REFERENCES lanes NOT ENFORCED)
    """)
    query = f"SELECT conname, pg_get_constraintdef(oid) FROM pg_constraint WHERE connamespace = '{schema}'::regnamespace ORDER BY 1"
    expected_constraints = connection.execute(query).fetchall()
    command = [Path(sys.executable).with_name("pg_dump"), "--schema-only", "--schema", schema]
    dump = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    connection.execute(f"DROP SCHEMA {schema} CASCADE")
    run_psql(dump)

    assert len(expected_constraints) == 4
    assert connection.execute(query).fetchall() == expected_constraints


def test_schema_dump_omits_the_system_tables(connection, schema):
    connection.execute("CREATE TABLE lanes (id int)")

    command = [Path(sys.executable).with_name("pg_dump"), "--schema-only"]
    dump = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    assert f"CREATE TABLE {schema}.lanes" in dump
    assert "gangway" not in dump


@pytest.mark.parametrize(
    "sql, expected",
    [
        (
            """SELECT string_agg(proname, ' ' ORDER BY typname) FROM pg_type JOIN pg_proc p ON p.oid = typreceive
               WHERE typname IN ('_int4', 'date', 'int4')""",
            "array_recv date_recv int4recv",
        ),
        ("SELECT typreceive, typsend::text, typmodin FROM pg_type WHERE typname = 'int8'", "int8recv|int8send|-"),
        (
            """SELECT * FROM (SELECT typreceive FROM pg_type WHERE typreceive != 0 AND typreceive::text != 'array_recv'
               AND typname LIKE '%date' AND typinput = 'date_in'::regproc) types""",
            "date_recv",
        ),
        ("SELECT typsend || '', format('%s', typsend) FROM pg_type WHERE typname = 'bool'", "boolsend|boolsend"),
        ("SELECT oid::regproc FROM pg_proc WHERE proname = 'left'", '"left"'),
        ("SELECT proargtypes, proargtypes[0] FROM pg_proc WHERE proname = 'left'", "25 23|25"),
        ("SELECT *, xmin > 0, tableoid::regclass FROM pg_am WHERE amtype = 't'", "2|heap|-|t|t|pg_am"),
        (
            "SELECT has_any_column_privilege(current_user, 't', 'delete'), has_table_privilege('public', 't', 'delete')",
            "t|f",
        ),
        (
            "SELECT has_column_privilege('t', 'id', 'update'), has_schema_privilege('public', current_schema, 'usage')",
            "t|f",
        ),
        ("SELECT n_live_tup FROM pg_stat_user_tables WHERE relid = 't'::regclass", "1"),
        (
            "SELECT utc_offset FROM pg_timezone_names JOIN pg_timezone_abbrevs USING (abbrev, utc_offset) WHERE name = 'Asia/Tokyo'",
            "09:00:00",
        ),
        (
            "SELECT pg_database_size(oid) > 0, txid_current() > 0, pg_postmaster_start_time() < now() FROM pg_database",
            "t|t|t",
        ),
        ("SET DateStyle = 'ISO, DMY'; SELECT (id || '/2/2027')::date, date '13/1/27' FROM t", "2027-02-01|2027-01-13"),
        (
            "SET IntervalStyle = iso_8601; SELECT interval '14 months -3 days 04:05:06.5', interval '0'::text",
            "P1Y2M-3DT4H5M6.5S|PT0S",
        ),
        ("SET extra_float_digits = 0; SELECT (0.1::float8 + 0.2)::text, 1234567::real", "0.3|1.23457e+06"),
        ("BEGIN READ ONLY; COMMIT AND CHAIN; SHOW transaction_read_only", "on"),
        ("CREATE TEMP TABLE notes (id int); DISCARD TEMP; DISCARD SEQUENCES; SELECT to_regclass('notes') IS NULL", "t"),
    ],
)
def test_answers_statement_of_a_tool(sql, expected):
    assert run_psql(f"CREATE TABLE t AS SELECT 1 AS id; {sql}").splitlines()[-2] == expected


def test_converts_text_to_the_client_encoding(connection):
    with psycopg.connect(autocommit=True, client_encoding="WIN1252") as legacy:
        legacy.execute("CREATE TABLE prices AS SELECT 'é' AS größe")
        legacy.execute("INSERT INTO prices VALUES (%t), (%b)", ["ü", "€"])
        with legacy.cursor().copy("COPY prices FROM STDIN") as copy:
            copy.write("ß\n".encode("cp1252"))
        for reader, is_binary in [(connection, False), (legacy, False), (legacy, True)]:
            sql = "SELECT string_agg(größe, '' ORDER BY größe) FROM prices"
            assert reader.execute(sql, binary=is_binary).fetchone() == ("ßéü€",)
        with pytest.raises(psycopg.DataError, match="has no equivalent"):
            legacy.execute("SELECT chr(20013)")


def test_fetches_from_a_binary_cursor(connection):
    result = connection.pgconn.exec_(b"BEGIN; DECLARE numbers BINARY CURSOR FOR SELECT 258; FETCH numbers")
    assert result.get_value(0, 0) == b"\0\0\1\2"
