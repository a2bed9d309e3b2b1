"""Reads the files of a profiled close. Times are seconds since the epoch. See docs/operations/profiling.md."""

from __future__ import annotations

import csv
import json
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from datetime import datetime, timezone
from pathlib import Path

LOG_FIELD = re.compile(r'(\w+)=("(?:[^"\\]|\\.)*"|\S+)')
TICKET_SQL_LENGTH = 2000
MARGIN_SECONDS = 2


class Series:
    """Samples of cumulative counters, in the order of time."""

    def __init__(self) -> None:
        self.times: list[float] = []
        self._samples: list[Mapping[str, float]] = []

    def add_sample(self, time: float, counters: Mapping[str, float]) -> None:
        self.times.append(time)
        self._samples.append(counters)

    def interpolate_counters(self, time: float) -> Counter[str]:
        index = min(bisect_left(self.times, time), len(self.times) - 1)
        if index == 0 or time >= self.times[index]:
            return Counter(self._samples[index])
        weight = (self.times[index] - time) / (self.times[index] - self.times[index - 1])
        previous = self._samples[index - 1]
        return Counter(
            {name: value - weight * (value - previous.get(name, 0)) for name, value in self._samples[index].items()}
        )

    def compute_increase(self, start: float, end: float) -> Counter[str]:
        return self.interpolate_counters(end) - self.interpolate_counters(start)


@dataclass
class Query:
    """`ticket` is a row of gangway.tickets. `end_event` and `stages` are the coordinator's log events."""

    template: str
    width_class: str
    has_failed: bool
    submit_time: float
    finish_time: float
    ticket: dict[str, str] = field(default_factory=dict)
    end_event: dict[str, str] = field(default_factory=dict)
    stages: list[dict[str, str]] = field(default_factory=list)

    def sum_stages(self, name: str) -> int:
        return sum(int(stage[name]) for stage in self.stages)


class Close:
    """The queries of one close, and the samples of the nodes whose names start with `name_prefix`."""

    def __init__(self, close_directory: Path, log_directory: Path, name_prefix: str) -> None:
        self.queries = read_queries(close_directory)
        self.start = min(query.submit_time for query in self.queries)
        self.end = max(query.finish_time for query in self.queries)
        self.hosts: defaultdict[str, Series] = defaultdict(Series)
        self.processes: defaultdict[tuple[str, str], Series] = defaultdict(Series)
        self.activities: defaultdict[str, Series] = defaultdict(Series)
        self.other_events: list[dict[str, str]] = []
        for path in log_directory.rglob("host.jsonl"):
            self._read_samples(path)
        queries_by_ticket = {query.ticket["ticket_id"]: query for query in self.queries if query.ticket}
        for path in log_directory.rglob(f"{name_prefix}*.log"):
            self._read_log(path, queries_by_ticket)
        self.hosts_by_node = {name: host for host, name in self.processes if name.startswith(name_prefix)}

    def list_nodes(self, role: str) -> list[str]:
        return sorted(name for name in self.hosts_by_node if role in name and name[0] != ":")

    def get_process(self, name: str) -> Series:
        return self.processes[self.hosts_by_node[name], name]

    def _read_samples(self, path: Path) -> None:
        for line in read_lines(path):
            if line.startswith('{"time"') and line.endswith("}}\n"):
                sample = json.loads(line)
                if self.start - MARGIN_SECONDS < sample["time"] < self.end + MARGIN_SECONDS:
                    self.hosts[sample["host"]].add_sample(sample["time"], sample["counters"])
                    for name, millis in sample["processes"].items():
                        self.processes[sample["host"], name].add_sample(sample["time"], millis)

    def _read_log(self, path: Path, queries_by_ticket: Mapping[str, Query]) -> None:
        first_line, last_line = (
            datetime.fromtimestamp(time, timezone.utc).strftime("time=%Y-%m-%dT%H:%M:%S")
            for time in (self.start - MARGIN_SECONDS, self.end + MARGIN_SECONDS)
        )
        for line in read_lines(path):
            if not first_line < line < last_line or not line.endswith("\n"):
                continue
            event = {name: value.strip('"') for name, value in LOG_FIELD.findall(line)}
            query = queries_by_ticket.get(event.get("ticket_id", ""))
            if event["message"] == "Worker activity" and event["worker"] == path.stem:
                counters = {name: int(value) for name, value in event.items() if re.search("_ms$|^sent_", name)}
                self.activities[event["worker"]].add_sample(parse_time(event), counters)
            elif event["message"] == "Stage finished" and query:
                query.stages.append(event)
            elif event["message"] == "Query ended" and query:
                query.end_event = event
            elif event["level"] != "DEBUG":
                self.other_events.append(event)


def parse_time(event: Mapping[str, str]) -> float:
    return datetime.fromisoformat(event["time"]).timestamp()


def read_lines(path: Path) -> Iterator[str]:
    with path.open(encoding="utf-8", errors="replace") as file:
        yield from file


def read_queries(directory: Path) -> list[Query]:
    """A query gets the earliest unassigned ticket with its team and text."""
    tickets = defaultdict(list)
    for ticket in sorted(
        csv.DictReader(read_lines(directory / "tickets.csv")), key=lambda row: -float(row["submitted"])
    ):
        tickets[ticket["team"], ticket["sql"][:TICKET_SQL_LENGTH]].append(ticket)
    queries = []
    for result in sorted(
        map(json.loads, read_lines(directory / "history.jsonl")), key=lambda row: row["submit_epoch_ms"]
    ):
        candidates = tickets[result["team"], result["sql"][:TICKET_SQL_LENGTH]]
        submit_time = result["submit_epoch_ms"] / 1000
        finish_time = submit_time + result["latency_ms"] / 1000
        ticket = candidates.pop() if candidates else {}
        queries.append(
            Query(result["template"], result["class"], result["has_failed"], submit_time, finish_time, ticket)
        )
    return queries
