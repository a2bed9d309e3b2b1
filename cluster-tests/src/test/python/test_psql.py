"""psql's meta-commands, file transfer and interrupt handling."""

import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest

PSQL = [str(Path(sys.executable).with_name("psql")), "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1"]
TIMEOUT_SECONDS = 120


def run_psql(script):
    result = subprocess.run(PSQL, input=script, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
    assert result.returncode == 0 and "ERROR" not in result.stderr, result.stderr
    return result.stdout


@pytest.fixture(autouse=True)
def create_relations(schema):
    run_psql("""
        CREATE TABLE lanes (id int NOT NULL, origin varchar(3) DEFAULT 'HAM', rate numeric(6, 2)) DISTRIBUTED BY (id);
        CREATE VIEW origins AS SELECT origin FROM lanes;
        COMMENT ON COLUMN lanes.rate IS 'Per tonne';
        GRANT SELECT ON lanes TO PUBLIC;
        INSERT INTO lanes VALUES (1, 'RTM', 12.5);
    """)


@pytest.mark.parametrize(
    ("command", "expected_text"),
    [
        (r"\dt", "|lanes|table|analytics"),
        (r"\dt+", "|lanes|table|analytics|permanent|heap|"),
        (r"\dv", "|origins|view|analytics"),
        (r"\d", "|origins|view|analytics"),
        (r"\d lanes", "id|integer||not null|\norigin|character varying(3)|||'HAM'\nrate|numeric(6,2)|||"),
        (r"\d+ lanes", "Per tonne"),
        (r"\d+ lanes", "distributed_by=id"),
        (r"\d+ origins", "SELECT origin FROM lanes"),
        (r"\d gangway.tickets", "ticket_id|bigint"),
        (r"\l", "gangway|admin|UTF8"),
        (r"\dn", "public|admin"),
        (r"\du", "admin|Superuser"),
        (r"\dp lanes", "=r/analytics"),
        (r"\ddp", "(0 rows)"),
        (r"\df", "(0 rows)"),
        (r"\df lpad", "pg_catalog|lpad|text|text, integer, [text]|func"),
        (r"\df unnest", "|SETOF anyelement|anyarray|func"),
        (r"\dfwS", "|row_number|bigint||window"),
        (r"\df+ sum", "|sum|bigint|integer|agg|"),
        (r"\da max", "|max|anyelement|anyelement|"),
        ("SELECT character_set_name FROM information_schema.character_sets", "UTF8"),
        ("EXPLAIN SELECT count(*) FROM lanes", "cost="),
        ("EXPLAIN ANALYZE SELECT count(*) FROM lanes", "Rows: 1"),
    ],
)
def test_command_prints_expected_text(command, expected_text):
    assert expected_text in run_psql(command)


def test_copy_transfers_files_and_inline_data(tmp_path):
    csv_file = tmp_path / "lanes.csv"
    output = run_psql(
        f"\\copy lanes to '{csv_file}' csv header\n"
        f"\\copy lanes from '{csv_file}' csv header\n"
        "COPY lanes (id) FROM STDIN csv;\n2\n\\.\n"
        "SELECT * FROM lanes ORDER BY id"
    )
    assert csv_file.read_text() == "id,origin,rate\n1,RTM,12.50\n"
    assert "1|RTM|12.50\n1|RTM|12.50\n2|HAM|\n" in output


def test_interrupt_cancels_the_running_query():
    process = subprocess.Popen([*PSQL, "-c", "SELECT pg_sleep(600) FROM lanes"], stderr=subprocess.PIPE, text=True)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while "pg_sleep" not in run_psql("SELECT sql FROM gangway.tickets WHERE state = 'running'"):
        assert time.monotonic() < deadline, "the query did not start"
    process.send_signal(signal.SIGINT)
    assert "canceling statement due to user request" in process.communicate(timeout=TIMEOUT_SECONDS)[1]
