"""Sends the statements around a full close, with psql and its PG variables. See docs/operations/profiling.md."""

from __future__ import annotations

import argparse
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import IO

TEAM_COUNT = 60
WRITER_TEAM = "etl"
SMALL_WRITER_COUNT = 8
SMALL_WRITE_ROW_COUNT = 200
LARGE_WRITES = (
    "CREATE TABLE copied_events AS SELECT * FROM scan_events",
    "UPDATE updated_events SET delay_minutes = delay_minutes + 1 WHERE scan_id % 4 = 0",
    "ALTER TABLE moved_events SET DISTRIBUTED BY (consignment_id)",
)
LIVE_WORKER_QUERY = "SELECT count(*) FROM gangway.nodes WHERE role = 'worker' AND state = 'live'"
LAGGING_REPLICA_QUERY = "SELECT count(*) FROM gangway.shards WHERE state <> 'in_sync'"


def run_sql(sql: str, user: str = "admin", stdin: IO[bytes] | None = None) -> str:
    command = ["psql", "--no-psqlrc", "--no-align", "--tuples-only", "--username", user, "--command", sql]
    return subprocess.run(command, stdin=stdin, stdout=subprocess.PIPE, text=True, check=True).stdout.strip()


def time_sql(sql: str) -> float:
    start_time = time.monotonic()
    run_sql(sql, WRITER_TEAM)
    return time.monotonic() - start_time


def wait_for_workers(arguments: argparse.Namespace) -> None:
    """A coordinator that does not accept connections yet makes psql print an error, and is asked again."""
    while True:
        try:
            if int(run_sql(LIVE_WORKER_QUERY)) == arguments.workers and run_sql(LAGGING_REPLICA_QUERY) == "0":
                return
        except subprocess.CalledProcessError:
            pass
        time.sleep(1)


def create_schema(arguments: argparse.Namespace) -> None:
    password = os.environ["PGPASSWORD"].replace("'", "''")
    for team in (*(f"team_{index:02d}" for index in range(TEAM_COUNT)), WRITER_TEAM):
        run_sql(f"CREATE TEAM {team}; CREATE USER {team} PASSWORD '{password}' TEAM {team}")
    run_sql((arguments.workload / "schema.sql").read_text(encoding="utf-8"))
    run_sql(f"GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC; GRANT CREATE ON SCHEMA public TO {WRITER_TEAM}")


def load_files(arguments: argparse.Namespace) -> None:
    data_directory: Path = arguments.workload / "data"
    for path in sorted(data_directory.rglob("*.csv")):
        table = path.relative_to(data_directory).parts[0].removesuffix(".csv")
        with path.open("rb") as file:
            run_sql(f"COPY {table} FROM STDIN (FORMAT csv)", stdin=file)


def insert_until(stop: threading.Event) -> list[float]:
    seconds = []
    while not stop.wait(0.2):
        values = ", ".join(f"({index}, 'row {index}')" for index in range(SMALL_WRITE_ROW_COUNT))
        seconds.append(time_sql(f"INSERT INTO small_writes VALUES {values}"))
    return seconds


def prepare_writes(_: argparse.Namespace) -> None:
    run_sql("DROP TABLE IF EXISTS copied_events, updated_events, moved_events, small_writes", WRITER_TEAM)
    run_sql("CREATE TABLE small_writes (id bigint, note text) DISTRIBUTED BY (id)", WRITER_TEAM)
    for table in ("updated_events", "moved_events"):
        run_sql(f"CREATE TABLE {table} AS SELECT * FROM scan_events", WRITER_TEAM)


def run_writes(_: argparse.Namespace) -> None:
    stop = threading.Event()
    with ThreadPoolExecutor(SMALL_WRITER_COUNT + len(LARGE_WRITES)) as executor:
        writers = [executor.submit(insert_until, stop) for _ in range(SMALL_WRITER_COUNT)]
        try:
            for sql, elapsed_seconds in zip(LARGE_WRITES, executor.map(time_sql, LARGE_WRITES), strict=True):
                print(f"{elapsed_seconds:.1f} s: {sql}", flush=True)
        finally:
            stop.set()
    seconds = sorted(elapsed for writer in writers for elapsed in writer.result())
    print(f"{len(seconds)} small inserts: median {seconds[len(seconds) // 2]:.2f} s, slowest {seconds[-1]:.2f} s")
    event_count = run_sql("SELECT count(*) FROM scan_events")
    for table, expected_count in (
        ("small_writes", str(len(seconds) * SMALL_WRITE_ROW_COUNT)),
        *((f"{prefix}_events", event_count) for prefix in ("copied", "updated", "moved")),
    ):
        row_count = run_sql(f"SELECT count(*) FROM {table}")
        if row_count != expected_count:
            raise SystemExit(f"{table} has {row_count} rows, expected {expected_count}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    wait = commands.add_parser("wait", help="waits until the workers are live and all replicas are in sync")
    wait.set_defaults(run=wait_for_workers)
    wait.add_argument("--workers", type=int, required=True, help="the number of workers")
    for name, run, description in (
        ("create", create_schema, "creates the teams, users and tables; each user gets PGPASSWORD"),
        ("load", load_files, "loads this host's CSV files"),
    ):
        command = commands.add_parser(name, help=description)
        command.set_defaults(run=run)
        command.add_argument("--workload", type=Path, required=True, help="the output directory of full_close.py")
    commands.add_parser("prepare", help="creates the tables that write changes").set_defaults(run=prepare_writes)
    commands.add_parser("write", help="runs three large writes and many small ones at once").set_defaults(
        run=run_writes
    )
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
