"""Writes a workload directory: schema.sql, Parquet data, trace.jsonl and warm-up.jsonl."""

from __future__ import annotations

import argparse
import json
import math
import os
import random
import shutil
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import duckdb

Literals = TypeVar("Literals")

TEAM_COUNT = 60
GIANT_TEAMS = ("team_02", "team_05")
GIANT_TEAM_SHARE = 0.85
CLASS_SHARES = {"medium": 0.18, "wide": 0.10, "giant": 0.02}  # The remainder is narrow.
START_INTERVAL_MS = 1000
NARROW_WIDTH = 4
MINIMUM_FACT_SHARDS = 16
MAXIMUM_SCALE = 400  # Keeps row_index * 2654435761 inside a signed 64-bit integer.
COPY_OPTIONS = {"parquet": "FORMAT parquet, COMPRESSION zstd, COMPRESSION_LEVEL 1", "csv": "FORMAT csv, HEADER false"}
MAXIMUM_WRITER_THREADS = 16


def count_fact_shards(worker_count: int) -> int:
    return worker_count * math.ceil(MINIMUM_FACT_SHARDS / worker_count)


def count_medium_shards(worker_count: int) -> int:
    return max(NARROW_WIDTH, math.ceil(worker_count / 10))


@dataclass(frozen=True)
class Column:
    """`expression` is DuckDB SQL over row_index and the table's preceding columns."""

    name: str
    sql_type: str
    expression: str
    nullable: bool = False


@dataclass(frozen=True)
class Table:
    """The table is replicated when `distribution_column` is None."""

    name: str
    row_count: int
    columns: Sequence[Column]
    distribution_column: str | None = None
    shard_count: int = 0


class ExpressionFactory:
    """Builds pseudo-random SQL expressions that depend only on the seed and row_index.

    DuckDB's random() depends on thread scheduling and its hash() may change between
    releases, so the expressions use the explicit hash_row macro instead.
    """

    MACROS = (
        "CREATE MACRO fold_bits(x) AS xor(x, x >> 16)",
        "CREATE MACRO mix_bits(x) AS (fold_bits(x) * 73244475) & 4294967295",
        (
            "CREATE MACRO hash_row(row_index, salt) AS"
            " fold_bits(mix_bits(mix_bits((row_index * 2654435761 + salt) & 4294967295)))"
        ),
    )

    def __init__(self, seed: int, hot_key_share: float) -> None:
        self._salts = random.Random(f"data-{seed}")
        self._hot_key_percent = round(100 * hot_key_share)

    def add_hot_key(self, rank: str) -> str:
        """Return the rank of a distribution key, replaced by 1 in the hot key's share of the rows."""
        if not self._hot_key_percent:
            return rank
        return f"(CASE WHEN {self.draw_boolean(self._hot_key_percent)} THEN 1 ELSE {rank} END)"

    def draw_bits(self) -> str:
        return f"hash_row(row_index, {self._salts.getrandbits(32)})"

    def draw_integer(self, minimum: int, maximum: int) -> str:
        return f"({minimum} + {self.draw_bits()} % {maximum - minimum + 1})"

    def draw_zipf(self, maximum: int) -> str:
        """Return a value in 1..maximum with probability close to proportional to 1/value."""
        return f"CAST(floor(pow({maximum + 1}, {self.draw_bits()} / 4294967296)) AS BIGINT)"

    def draw_choice(self, values: Sequence[str]) -> str:
        return f"[{format_strings(values)}][{self.draw_integer(1, len(values))}]"

    def draw_decimal(self, maximum: int) -> str:
        """Return a right-skewed value in 1.00..maximum + 1 with two decimal places."""
        hundredths = f"100 + {self.draw_integer(0, maximum)} * {self.draw_integer(1, 100)}"
        return f"(CAST({hundredths} AS DECIMAL(14, 0)) * 0.01)"

    def draw_boolean(self, true_percent: int) -> str:
        return f"({self.draw_integer(0, 99)} < {true_percent})"

    def add_nulls(self, expression: str, null_percent: int) -> str:
        return f"CASE WHEN NOT {self.draw_boolean(null_percent)} THEN {expression} END"

    def add_days(self, date_expression: str, minimum: int, maximum: int) -> str:
        return f"({date_expression} + CAST({self.draw_integer(minimum, maximum)} AS INTEGER))"


def format_strings(values: Sequence[str]) -> str:
    return ", ".join(f"'{value}'" for value in values)


def format_create_table(table: Table) -> str:
    definitions = ",\n".join(
        f"    {column.name} {column.sql_type}{'' if column.nullable else ' NOT NULL'}" for column in table.columns
    )
    distribution = (
        "DISTRIBUTED REPLICATED"
        if table.distribution_column is None
        else f"WITH (shards = {table.shard_count}) DISTRIBUTED BY ({table.distribution_column})"
    )
    return f"CREATE TABLE {table.name} (\n{definitions}\n) {distribution};\n"


def write_part(table: Table, row_indexes: range, path: Path) -> None:
    """The suffix of `path` selects the format."""
    query = f"SELECT range AS row_index FROM range({row_indexes.start}, {row_indexes.stop})"
    for column in table.columns:
        value = f"CAST({column.expression} AS {column.sql_type})"
        query = f"SELECT *, {value} AS {column.name} FROM ({query})"
    quoted_path = str(path).replace("'", "''")
    with duckdb.connect(config={"threads": 1, "memory_limit": "512MB"}) as connection:
        connection.execute("SET enable_progress_bar = false")
        for macro in ExpressionFactory.MACROS:
            connection.execute(macro)
        connection.execute(
            f"COPY (SELECT * EXCLUDE (row_index) FROM ({query})) TO '{quoted_path}' ({COPY_OPTIONS[path.suffix[1:]]})"
        )


def write_data(tables: Sequence[Table], data_directory: Path, arguments: argparse.Namespace) -> None:
    """Write this host's share of the files: one per table, or a directory of parts above --rows-per-part."""
    parts: list[tuple[Table, range, Path]] = []
    for table in tables:
        file_path = data_directory / f"{table.name}.{arguments.format}"
        part_directory = data_directory / table.name
        # A previous run at another scale may have used the other layout.
        file_path.unlink(missing_ok=True)
        shutil.rmtree(part_directory, ignore_errors=True)
        first_rows = range(0, table.row_count, arguments.rows_per_part)
        for part_index, first_row in enumerate(first_rows):
            path = part_directory / f"part-{part_index:04d}.{arguments.format}" if len(first_rows) > 1 else file_path
            parts.append((table, range(first_row, min(table.row_count, first_row + arguments.rows_per_part)), path))
    with ThreadPoolExecutor(min(MAXIMUM_WRITER_THREADS, os.cpu_count() or 1)) as executor:
        futures = []
        for table, row_indexes, path in parts[arguments.host_index :: arguments.host_count]:
            path.parent.mkdir(parents=True, exist_ok=True)
            futures.append(executor.submit(write_part, table, row_indexes, path))
        for future in futures:
            future.result()


def assign_teams(generator: random.Random, client_count: int) -> list[str]:
    """Return each client's team; team k has weight 1/(k + 1)."""
    teams = [f"team_{index:02d}" for index in range(TEAM_COUNT)]
    weights = [1 / (index + 1) for index in range(TEAM_COUNT)]
    return generator.choices(teams, weights, k=client_count)


def assign_classes(generator: random.Random, query_teams: Sequence[str]) -> list[str]:
    """Return each query's class. Class counts are exact, so total work varies little by seed."""
    query_count = len(query_teams)
    counts = {name: round(share * query_count) for name, share in CLASS_SHARES.items()}
    classes = ["narrow"] * query_count
    candidates = [index for index, team in enumerate(query_teams) if team in GIANT_TEAMS]
    giant_team_count = min(len(candidates), round(counts["giant"] * GIANT_TEAM_SHARE))
    for index in generator.sample(candidates, giant_team_count):
        classes[index] = "giant"
    counts["giant"] -= giant_team_count
    unassigned = [index for index, name in enumerate(classes) if name == "narrow"]
    generator.shuffle(unassigned)
    for name, count in counts.items():
        for _ in range(count):
            classes[unassigned.pop()] = name
    return classes


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, required=True, help="worker server count")
    parser.add_argument("--scale", type=float, required=True, help="1 = 20 million fact rows")
    parser.add_argument("--seed", type=int, required=True, help="seed of the data and the trace")
    parser.add_argument("--clients", type=int, required=True, help="concurrent client count")
    parser.add_argument("--queries-per-client", type=int, default=2, help="default: 2")
    parser.add_argument("--trace-seed", type=int, help="seed of the trace only, for warm-up (default: --seed)")
    parser.add_argument(
        "--hot-key-share", type=float, default=0, help="further share of the fact rows for the most frequent key"
    )
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--format", choices=COPY_OPTIONS, default="parquet", help="default: parquet")
    parser.add_argument("--rows-per-part", type=int, default=10_000_000, help="default: 10000000")
    parser.add_argument("--host-count", type=int, default=1, help="hosts that each write a share of the data files")
    parser.add_argument("--host-index", type=int, default=0, help="this host's share, from 0")
    arguments = parser.parse_args()
    if not 0 <= arguments.host_index < arguments.host_count:
        parser.error(f"--host-index must be in [0, {arguments.host_count}), got {arguments.host_index}")
    for name in ("workers", "clients", "queries_per_client", "rows_per_part"):
        value = getattr(arguments, name)
        if value < 1:
            parser.error(f"--{name.replace('_', '-')} must be at least 1, got {value}")
    if not 0 < arguments.scale <= MAXIMUM_SCALE:
        parser.error(f"--scale must be in (0, {MAXIMUM_SCALE}], got {arguments.scale}")
    if not 0 <= arguments.hot_key_share <= 1:
        parser.error(f"--hot-key-share must be in [0, 1], got {arguments.hot_key_share}")
    return arguments


def write_trace(
    path: Path,
    templates: Mapping[str, Sequence[Callable[[Literals], str]]],
    create_literals: Callable[[random.Random, float], Literals],
    seed: int,
    arguments: argparse.Namespace,
) -> None:
    queries_per_client = arguments.queries_per_client
    generator = random.Random(f"trace-{seed}")
    literals = create_literals(generator, arguments.scale)
    client_teams = assign_teams(generator, arguments.clients)
    query_teams = [team for team in client_teams for _ in range(queries_per_client)]
    classes = assign_classes(generator, query_teams)
    pending_templates: dict[str, list[Callable[[Literals], str]]] = {name: [] for name in templates}
    start_ms = 0
    with path.open("w", encoding="utf-8", newline="\n") as output:
        for index, (team, query_class) in enumerate(zip(query_teams, classes, strict=True)):
            client, sequence_number = divmod(index, queries_per_client)
            start_ms = (start_ms if sequence_number else 0) + generator.randrange(START_INTERVAL_MS)
            # Sampling without replacement gives each template an equal share of its class.
            pending = pending_templates[query_class]
            if not pending:
                pending.extend(templates[query_class])
                generator.shuffle(pending)
            template = pending.pop()
            record = {
                "client": client,
                "team": team,
                "start_ms": start_ms,
                "class": query_class,
                "template": template.__name__.removeprefix("build_"),
                "sql": " ".join(template(literals).split()),
            }
            output.write(json.dumps(record) + "\n")


def write_workload(
    define_tables: Callable[[float, int, int, float], Sequence[Table]],
    templates: Mapping[str, Sequence[Callable[[Literals], str]]],
    create_literals: Callable[[random.Random, float], Literals],
) -> None:
    """Write the workload that the command line describes. templates is keyed by query class."""
    arguments = parse_arguments()
    output_directory: Path = arguments.output_directory
    output_directory.mkdir(parents=True, exist_ok=True)
    # bin/replay-close stores its expected answers there.
    shutil.rmtree(output_directory / "answers", ignore_errors=True)
    tables = define_tables(arguments.scale, arguments.workers, arguments.seed, arguments.hot_key_share)
    (output_directory / "schema.sql").write_text("\n".join(map(format_create_table, tables)), encoding="utf-8")
    write_data(tables, output_directory / "data", arguments)
    trace_seed = arguments.seed if arguments.trace_seed is None else arguments.trace_seed
    for name, seed in (("trace", trace_seed), ("warm-up", trace_seed + 1)):
        write_trace(output_directory / f"{name}.jsonl", templates, create_literals, seed, arguments)
    print(
        f"tables={len(tables)} rows={sum(table.row_count for table in tables)}"
        f" queries={arguments.clients * arguments.queries_per_client}"
    )
