"""Prints where the time of one close went, as Markdown tables. See docs/operations/profiling.md."""

from __future__ import annotations

import argparse
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from statistics import fmean

from records import Close, Query, Series, parse_time

CLASSES = ("narrow", "medium", "wide", "giant")
THREAD_KINDS = ("driver", "io", "jit", "gc", "other", "kernel")
WORKER_STATES = ("runnable", "link", "credit", "sleep", "input", "latch", "no_task")
BUSY_COUNTERS = ("user_ms", "nice_ms", "system_ms", "irq_ms", "softirq_ms")
CPU_COUNTERS = (*BUSY_COUNTERS, "idle_ms", "iowait_ms", "steal_ms")
PERCENTS = (50, 90, 100)
ROW_LIMIT = 10

# A node is finished when it has done this share of its work, so that a late lookup of a millisecond does not count.
FINISHED_SHARE = 0.98


def print_table(title: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    print(f"\n## {title}\n\n| {' | '.join(header)} |\n|{'---|' * len(header)}")
    for row in rows:
        cells = (
            f"{cell:.{0 if cell >= 100 else 1 if cell >= 10 else 2}f}" if isinstance(cell, float) else str(cell)
            for cell in row
        )
        print(f"| {' | '.join(cells)} |")


def compute_percentiles(values: Iterable[float], percents: Sequence[int] = PERCENTS) -> list[float]:
    ordered = sorted(values) or [math.nan]
    return [ordered[max(0, math.ceil(len(ordered) * percent / 100) - 1)] for percent in percents]


def sum_increases(series: Iterable[Series], start: float, end: float) -> Counter[str]:
    return sum((element.compute_increase(start, end) for element in series), Counter())


def compute_cpu_percent(increase: Counter[str], names: Sequence[str] = BUSY_COUNTERS) -> float:
    return 100 * sum(increase[name] for name in names) / max(1, sum(increase[name] for name in CPU_COUNTERS))


def group_queries(queries: Iterable[Query], get_key: Callable[[Query], str]) -> dict[str, list[Query]]:
    groups = defaultdict(list)
    for query in queries:
        groups[get_key(query)].append(query)
    return groups


def group_workers_by_host(close: Close) -> dict[str, list[str]]:
    groups = defaultdict(list)
    for name in close.list_nodes("worker"):
        groups[close.hosts_by_node[name]].append(name)
    return groups


def find_finish_seconds(close: Close, workers: Sequence[str], share: float = FINISHED_SHARE) -> float:
    """Return when the drivers of `workers` had used `share` of their CPU time."""
    series = [close.get_process(name) for name in workers]
    target = share * sum_increases(series, close.start, close.end)["driver"]
    low, high = close.start, close.end
    while high - low > 0.05:
        middle = (low + high) / 2
        low, high = (middle, high) if sum_increases(series, close.start, middle)["driver"] < target else (low, middle)
    return high - close.start


def split_latency(query: Query) -> list[float]:
    """Return the seconds of planning, admission wait, start and reports, the slowest worker, and the result."""
    end_time = parse_time(query.end_event)
    run_seconds = int(query.end_event["run_ms"]) / 1000
    wait_seconds = int(query.ticket["wait_ms"]) / 1000
    worker_seconds = max((int(stage["worker_elapsed_us"]) / 1e6 for stage in query.stages), default=run_seconds)
    planning_seconds = end_time - query.submit_time - run_seconds - wait_seconds
    return [planning_seconds, wait_seconds, run_seconds - worker_seconds, worker_seconds, query.finish_time - end_time]


def print_requests(close: Close) -> None:
    groups = group_queries(close.queries, lambda query: query.width_class) | {"all": close.queries}
    rows = []
    for name in (*CLASSES, "all"):
        queries = groups[name]
        splits = [split_latency(query) for query in queries if query.end_event]
        rows.append(
            [
                name,
                sum(query.has_failed for query in queries),
                *compute_percentiles(query.finish_time - close.start for query in queries),
                *compute_percentiles((query.finish_time - query.submit_time for query in queries), (50, 99)),
                *("{:.2f} / {:.2f}".format(*compute_percentiles(part, (50, 99))) for part in zip(*splits, strict=True)),
            ]
        )
    header = [
        "class",
        "failed",
        "50% done",
        "90% done",
        "all done",
        "p50",
        "p99",
        "planning",
        "admission",
        "start",
        "run",
        "result",
    ]
    print_table("Requests (s), and their parts as p50 / p99", header, rows)


def print_machines(close: Close) -> None:
    hosts = group_workers_by_host(close)
    workers = close.list_nodes("worker")
    finish_times = compute_percentiles(find_finish_seconds(close, names) for names in hosts.values())
    print_table(
        "Finish times (s)",
        ["", "50%", "90%", "last"],
        [
            [
                "hosts, half of their work",
                *compute_percentiles(find_finish_seconds(close, names, 0.5) for names in hosts.values()),
            ],
            ["hosts", *finish_times],
            ["workers", *compute_percentiles(find_finish_seconds(close, [name]) for name in workers)],
        ],
    )
    columns = []
    for end in (close.start + finish_times[1], close.end):
        total = sum_increases((close.hosts[host] for host in hosts), close.start, end)
        threads = sum_increases(map(close.get_process, workers), close.start, end)
        others: Counter[str] = Counter()
        for (host, name), series in close.processes.items():
            if host in hosts and name not in close.hosts_by_node:
                others[name if name[0] == ":" else "other nodes"] += series.compute_increase(close.start, end).total()
        states = sum_increases(close.activities.values(), close.start, end)
        column = {"all cores (s)": sum(total[name] for name in CPU_COUNTERS) / 1000}
        column |= {f"{kind} (s)": threads[kind] / 1000 for kind in THREAD_KINDS}
        column |= {f"{name} (s)": millis / 1000 for name, millis in others.most_common(4)}
        column |= {
            f"host {name[:-3]} (s)": total[name] / 1000 for name in ("softirq_ms", "idle_ms", "iowait_ms", "steal_ms")
        }
        column |= {
            f"{name[:-6]} (GB)": total[name] / 1e9 for name in ("tx_bytes", "disk_read_bytes", "disk_written_bytes")
        }
        column |= {name: float(total[name]) for name in ("tx_packets", "tx_dropped", "retransmits")}
        column |= {f"workers {state} (s)": states[f"{state}_ms"] / 1000 for state in WORKER_STATES}
        column |= {f"drivers {state} (s)": states[f"{state}_driver_ms"] / 1000 for state in WORKER_STATES[:-1]}
        for role in ("coordinator", "manager"):
            seconds = [
                close.get_process(name).compute_increase(close.start, end).total() / 1000
                for name in close.list_nodes(role)
            ]
            column |= {f"{role}s (s)": sum(seconds), f"busiest {role} (s)": max(seconds, default=0)}
        columns.append(column)
    print_table(
        "The workers' hosts",
        ["", "until 90% of hosts finish", "whole close"],
        ([name, columns[0].get(name, ""), value] for name, value in columns[1].items()),
    )


def print_busiest_nodes(close: Close) -> None:
    waited_seconds: Counter[str] = Counter()
    for query in close.queries:
        scans = [stage for stage in query.stages if stage["scanned_rows"] != "0"]
        if scans:
            stage = max(scans, key=lambda stage: int(stage["last_elapsed_us"]))
            waited_seconds[stage["last_worker"]] += int(stage["last_elapsed_us"]) / 1e6
    rows = []
    for name in close.list_nodes("worker"):
        threads = close.get_process(name).compute_increase(close.start, close.end)
        states = (
            close.activities[name].compute_increase(close.start, close.end) if name in close.activities else Counter()
        )
        seconds = [threads[kind] / 1000 for kind in THREAD_KINDS] + [
            states[f"{state}_ms"] / 1000 for state in ("runnable", "link", "credit", "input")
        ]
        rows.append([name, *seconds, find_finish_seconds(close, [name]), float(waited_seconds[name])])
    header = [
        "worker",
        *THREAD_KINDS,
        "runnable",
        "link",
        "credit",
        "input",
        "finish",
        "elapsed as a query's last scan",
    ]
    print_extremes("Workers (s)", header, rows, (1, len(header) - 1))
    rows = []
    for host, names in group_workers_by_host(close).items():
        total = close.hosts[host].compute_increase(close.start, close.end)
        cpu_percents = compute_cpu_percent(total), compute_cpu_percent(total, ["steal_ms"])
        rows.append(
            [
                host,
                *cpu_percents,
                total["tx_bytes"] / 1e6,
                total["rx_bytes"] / 1e6,
                float(total["retransmits"]),
                find_finish_seconds(close, names),
            ]
        )
    print_extremes(
        "Hosts", ["host", "busy %", "steal %", "sent MB", "received MB", "retransmits", "finish (s)"], rows, (3, 4, 6)
    )


def print_extremes(title: str, header: Sequence[str], rows: Sequence[list], sort_columns: Sequence[int]) -> None:
    """Print the means, and the rows with the greatest values in each of `sort_columns`."""
    extremes = {
        row[0]: row
        for column in sort_columns
        for row in sorted(rows, key=lambda row: -row[column])[: ROW_LIMIT // len(sort_columns) + 1]
    }
    print_table(title, header, [["mean", *map(fmean, list(zip(*rows, strict=True))[1:])], *extremes.values()])


def print_templates(close: Close) -> None:
    queries = [query for query in close.queries if query.end_event]
    rows, stage_rows = [], []
    for template, group in group_queries(queries, lambda query: query.template).items():
        rows.append(
            [
                template,
                len(group),
                sum(int(query.ticket["cpu_ms"] or 0) for query in group) / 1000,
                sum(query.sum_stages("output_bytes") for query in group) / 1e9,
                fmean(int(query.ticket["worker_count"]) for query in group),
                fmean(query.sum_stages("tasks") for query in group),
                *compute_percentiles((int(query.end_event["run_ms"]) / 1000 for query in group), (50, 100)),
                max(query.finish_time for query in group) - close.start,
            ]
        )
        stages = defaultdict(list)
        for query in group:
            for stage in query.stages:
                stages[f"{stage['stage']} of {len(query.stages)}"].append(stage)
        for label, events in stages.items():
            counters = {
                "tasks": 1,
                "cpu_us": 1e6,
                "max_cpu_us": 1e6,
                "last_elapsed_us": 1e6,
                "scanned_rows": 1e6,
                "output_rows": 1e6,
                "output_bytes": 1e6,
                "spilled_bytes": 1e6,
            }
            stage_rows.append(
                [
                    template,
                    label,
                    len(events),
                    *(fmean(int(event[name]) for event in events) / unit for name, unit in counters.items()),
                ]
            )
    header = [
        "template",
        "queries",
        "CPU (s)",
        "output (GB)",
        "workers",
        "tasks",
        "run p50 (s)",
        "longest run (s)",
        "last end (s)",
    ]
    print_table("Templates", header, sorted(rows, key=lambda row: -row[2]))
    header = [
        "template",
        "stage",
        "queries",
        "tasks",
        "CPU (s)",
        "largest task (s)",
        "elapsed (s)",
        "scanned (M)",
        "output (M)",
        "output (MB)",
        "spilled (MB)",
    ]
    print_table(
        "The costliest stages, as means",
        header,
        sorted(stage_rows, key=lambda row: -row[2] * (row[4] + row[9] / 200))[: 3 * ROW_LIMIT],
    )
    last_queries = sorted(queries, key=lambda query: -query.finish_time)[:ROW_LIMIT]
    print_table(
        "The last queries (s)",
        ["template", "team", "attempts", "submitted", "planning", "admission", "start", "run", "result"],
        (
            [
                query.template,
                query.ticket["team"],
                query.ticket["attempt"],
                query.submit_time - close.start,
                *split_latency(query),
            ]
            for query in last_queries
        ),
    )


def print_timeline(close: Close) -> None:
    step_seconds = math.ceil((close.end - close.start) / 20)
    hosts = [close.hosts[host] for host in group_workers_by_host(close)]
    tickets = [query.ticket for query in close.queries if query.ticket.get("admitted") and query.ticket.get("finished")]
    rows = []
    for offset in range(0, math.ceil(close.end - close.start), step_seconds):
        start, end = close.start + offset, close.start + offset + step_seconds
        increases = [host.compute_increase(start, end) for host in hosts]
        states = sum_increases(close.activities.values(), start, end)
        rows.append(
            [
                offset + step_seconds,
                sum(float(ticket["submitted"]) <= end < float(ticket["admitted"]) for ticket in tickets),
                sum(float(ticket["admitted"]) <= end < float(ticket["finished"]) for ticket in tickets),
                *compute_percentiles(map(compute_cpu_percent, increases), (50, 100)),
                *compute_percentiles((increase["tx_bytes"] / 1e6 / step_seconds for increase in increases), (50, 100)),
                max(increase["rx_bytes"] for increase in increases) / 1e6 / step_seconds,
                *(round(states[f"{state}_ms"] / 1000 / step_seconds) for state in WORKER_STATES),
            ]
        )
    header = [
        "until (s)",
        "queued",
        "running",
        "CPU % p50",
        "max",
        "sent MB/s p50",
        "max",
        "received max",
        *WORKER_STATES,
    ]
    print_table("Timeline, with the number of workers in each state", header, rows)


def print_messages(close: Close) -> None:
    totals = sum((series.compute_increase(close.start, close.end) for series in close.activities.values()), Counter())
    rows = [(name.removeprefix("sent_"), round(count)) for name, count in totals.most_common() if "sent_" in name]
    print_table("Messages that the workers sent", ["message", "count"], rows[:ROW_LIMIT])


def print_events(close: Close) -> None:
    counts = Counter(
        re.sub(r"\d+", "N", f"{event['message']} {event.get('error', '')}")[:200] for event in close.other_events
    )
    print_table("Other log events", ["message", "count"], counts.most_common(ROW_LIMIT))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--close-directory", type=Path, required=True, help="the output of bin/replay-close")
    parser.add_argument(
        "--log-directory", type=Path, required=True, help="has each NAME.log and host.jsonl, at any depth"
    )
    parser.add_argument("--name-prefix", default="", help="selects one of several clusters on the same hosts")
    arguments = parser.parse_args()
    close = Close(arguments.close_directory, arguments.log_directory, arguments.name_prefix)
    if not close.list_nodes("worker"):
        parser.error(f"no host.jsonl in {arguments.log_directory} has a sample of a worker from the time of the close")
    print(f"# {arguments.close_directory.name}: {len(close.queries)} queries in {close.end - close.start:.1f} s")
    for print_section in (
        print_requests,
        print_machines,
        print_timeline,
        print_busiest_nodes,
        print_templates,
        print_messages,
        print_events,
    ):
        print_section(close)


if __name__ == "__main__":
    main()
