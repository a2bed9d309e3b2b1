#!/usr/bin/env python3
"""Predict the time of the full close on a large cluster, from CPU times and bytes that were measured on 400 workers.

It replays a trace through FIFO teams with thread limits, and workers that run short queries first and otherwise
share their cores among teams. Shards are even, as they are once hot keys are spread. It omits faults, spills, the
control nodes and the overlap of stages. See journal/scale-out-model.md.
"""

import argparse
import csv
import heapq
import itertools
import json
import math
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

TEAM_THREAD_LIMIT = 48
WORKER_THREAD_LIMIT = 320
REPLICA_COUNT = 3
KEYS_PER_SCALE = 20_000
MAX_TASK_SECONDS = 0.25
MAX_RECEIVED_BYTES_PER_CORE = 14e6  # The planner's 80 MiB, in encoded bytes.
PACKET_BYTES = 60_000
COLLECTOR_FACTOR = 1.2  # The garbage collector and the service threads, over the drivers.
REPORT_INTERVAL_SECONDS = 0.1


@dataclass(frozen=True)
class Machines:
    """CPU times are sums over both ends. `lost_cores` go to the JIT compiler and the hypervisor, in each worker."""

    workers_per_host: int
    task_seconds: float
    packet_seconds: float
    byte_seconds: float
    host_bytes_per_second: float
    hop_seconds: float
    lost_cores: float
    speed_deviation: float


MACHINES = {
    # Measured. A packet's cost includes its acknowledgements and its share of the probes.
    "test": Machines(8, 1.75e-3, 0.8e-3, 0, 287e6, 1.5e-3, 0.17, 0.2),
    # The task's and the byte's costs were measured on loopback with TLS. The others are assumptions.
    "server": Machines(1, 1.75e-3, 0.03e-3, 1.5e-9, 10e9, 0.1e-3, 0.1, 0.05),
}


@dataclass(frozen=True)
class Stage:
    """One row of stages.csv, for scale 1. `kind` is a scan of some `shards`, a `lookup`, a `shuffle` or `serial`."""

    kind: str
    shards: str
    cpu_seconds: float
    input_bytes: float


@dataclass(frozen=True)
class Query:
    team: str
    template: str
    start_seconds: float


@dataclass
class Phase:
    """Tasks that start together: CPU seconds and sent bytes by worker."""

    seconds: defaultdict[int, float] = field(default_factory=lambda: defaultdict(float))
    sent_bytes: float = 0


@dataclass
class Ticket:
    client: int
    query: Query
    submit_seconds: float
    phases: deque[Phase] = field(default_factory=deque)
    workers: set[int] = field(default_factory=set)
    is_short: bool = False
    open_task_count: int = 0
    phase_end_seconds: float = 0


@dataclass(order=True)
class Task:
    priority: tuple[bool, float]
    remaining_seconds: float = field(compare=False)
    sent_bytes: float = field(compare=False)
    ticket: Ticket = field(compare=False)


@dataclass
class Worker:
    """Runs one task at a time on all its cores. A phase also lasts as long as its threads need."""

    speed: float
    tasks: list[Task] = field(default_factory=list)
    updated_seconds: float = 0
    version: int = 0
    backlog_seconds: float = 0
    virtual_time: float = 0
    finish_tags: dict[str, float] = field(default_factory=dict)
    threads_by_team: Counter[str] = field(default_factory=Counter)
    thread_count: int = 0


class Planner:
    """Chooses the workers of each stage by their last reported delays."""

    def __init__(self, arguments: argparse.Namespace, generator: random.Random) -> None:
        self.arguments = arguments
        self.machines = MACHINES[arguments.machines]
        self.generator = generator
        self.delays = [0.0] * arguments.workers
        self.stages_by_template: defaultdict[str, list[Stage]] = defaultdict(list)
        with arguments.stages.open(encoding="utf-8") as file:
            for row in csv.DictReader(file):
                stage = Stage(row["kind"], row["shards"], float(row["cpu_ms"]) / 1e3, float(row["input_mb"]) * 1e6)
                self.stages_by_template[row["template"]].append(stage)

    def plan_query(self, query: Query) -> deque[Phase]:
        phases: deque[Phase] = deque()
        for stage in self.stages_by_template[query.template]:
            seconds = stage.cpu_seconds * self.arguments.scale * COLLECTOR_FACTOR
            byte_count = stage.input_bytes * self.arguments.scale
            if stage.kind == "lookup":
                shares = self.choose_key_replicas(stage.shards)
            elif stage.kind == "scan":
                shares = self.choose_replicas(stage.shards, seconds)
            else:
                task_count = 1 if stage.kind == "serial" else self.count_consumers(seconds, byte_count)
                shares = self.choose_consumers(task_count, phases[-1])
            phase = Phase()
            for worker, share in shares.items():
                phase.seconds[worker] = share * seconds + self.machines.task_seconds + self.machines.packet_seconds
            if byte_count or stage.kind == "serial":
                self.charge_streams(phases[-1], phase, byte_count)
            phases.append(phase)
        return phases

    def count_shards(self, shards: str) -> int:
        return {"all": self.arguments.workers, "tenth": max(4, self.arguments.workers // 10), "four": 4}[shards]

    def list_replicas(self, shard: int, shard_count: int) -> list[int]:
        worker_count = self.arguments.workers
        first = shard * min(worker_count, shard_count * REPLICA_COUNT) // shard_count + shard_count * REPLICA_COUNT
        return [(first + index) % worker_count for index in range(REPLICA_COUNT)]

    def choose_key_replicas(self, shards: str) -> dict[int, float]:
        """Return multiples of the mean lookup's work. Rows and lookups both follow Zipf's law."""
        shard_count = self.count_shards(shards)
        logarithm = math.log(KEYS_PER_SCALE * self.arguments.scale)
        rank = int(math.exp(self.generator.random() * logarithm))
        key_share = math.log1p(1 / rank) / logarithm
        part_count = min(shard_count, math.ceil(2 * key_share * shard_count))
        shares: defaultdict[int, float] = defaultdict(float)
        for shard in random.Random(rank).sample(range(shard_count), part_count):
            worker = min(self.list_replicas(shard, shard_count), key=self.delays.__getitem__)
            shares[worker] += key_share * logarithm**2 / part_count
        return shares

    def choose_replicas(self, shards: str, seconds: float) -> dict[int, float]:
        """Short tasks prefer a worker that has one already."""
        shard_count = self.count_shards(shards)
        shard_seconds = seconds / shard_count
        preference = 0.5 if 2 * shard_seconds <= MAX_TASK_SECONDS else 1
        shares: defaultdict[int, float] = defaultdict(float)

        def estimate_delay(worker: int) -> float:
            delay = (self.delays[worker] + 0.01) * (1 + self.generator.random() / 2)
            return preference * delay + shares[worker] * seconds / self.arguments.cores if worker in shares else delay

        first_shard = self.generator.randrange(shard_count)
        for offset in range(shard_count):
            replicas = self.list_replicas((first_shard + offset) % shard_count, shard_count)
            shares[min(replicas, key=estimate_delay)] += 1 / shard_count
        return shares

    def count_consumers(self, seconds: float, byte_count: float) -> int:
        count = max(seconds / MAX_TASK_SECONDS, byte_count / MAX_RECEIVED_BYTES_PER_CORE / self.arguments.cores)
        return min(self.arguments.workers, math.ceil(count))

    def choose_consumers(self, task_count: int, producers: Phase) -> dict[int, float]:
        pool = list(producers.seconds if 2 * task_count <= len(producers.seconds) else range(self.arguments.workers))
        candidates = heapq.nsmallest(max(task_count, len(pool) // 2), pool, key=self.delays.__getitem__)
        return dict.fromkeys(self.generator.sample(candidates, task_count), 1 / task_count)

    def charge_streams(self, producers: Phase, consumers: Phase, byte_count: float) -> None:
        stream_count = len(producers.seconds) * len(consumers.seconds)
        packet_count = stream_count + byte_count / PACKET_BYTES / 2
        seconds = packet_count * self.machines.packet_seconds + byte_count * self.machines.byte_seconds
        producers.sent_bytes = byte_count / len(producers.seconds)
        for phase in (producers, consumers):
            for worker in phase.seconds:
                phase.seconds[worker] += seconds / 2 / len(phase.seconds)


class Simulation:
    def __init__(self, arguments: argparse.Namespace, seed: int) -> None:
        generator = random.Random(seed)
        self.core_count: int = arguments.cores
        self.planner = Planner(arguments, generator)
        self.machines = self.planner.machines
        host_count = math.ceil(arguments.workers / self.machines.workers_per_host)
        speeds = [generator.lognormvariate(0, self.machines.speed_deviation) for _ in range(host_count)]
        cores = (self.core_count - self.machines.lost_cores) * host_count / sum(speeds)
        self.workers = [Worker(cores * speeds[index % host_count]) for index in range(arguments.workers)]
        self.host_idle_seconds = [0.0] * host_count
        self.events: list[tuple[float, int, Callable[[], None]]] = []
        self.sequence = itertools.count()
        self.now = 0.0
        self.report_seconds = -math.inf
        self.queues: defaultdict[str, deque[Ticket]] = defaultdict(deque)
        self.ticket_counts: Counter[str] = Counter()
        self.latencies: list[float] = []
        self.cpu_seconds = 0.0
        self.queries_by_client: defaultdict[int, deque[Query]] = defaultdict(deque)
        for line in arguments.trace.read_text(encoding="utf-8").splitlines():
            record = json.loads(line)
            query = Query(record["team"], record["template"], record["start_ms"] / 1000)
            self.queries_by_client[record["client"]].append(query)

    def run_close(self) -> None:
        for client in self.queries_by_client:
            self.schedule_client(client)
        while self.events:
            self.now, _, action = heapq.heappop(self.events)
            action()

    def schedule_event(self, seconds: float, action: Callable[[], None]) -> None:
        heapq.heappush(self.events, (seconds, next(self.sequence), action))

    def schedule_client(self, client: int) -> None:
        if self.queries_by_client[client]:
            query = self.queries_by_client[client].popleft()
            self.schedule_event(max(self.now, query.start_seconds), partial(self.submit_query, client, query))

    def submit_query(self, client: int, query: Query) -> None:
        self.ticket_counts[query.team] += 1
        self.queues[query.team].append(Ticket(client, query, self.now))
        self.admit_tickets(query.team)

    def plan_ticket(self, ticket: Ticket) -> None:
        if self.now - self.report_seconds >= REPORT_INTERVAL_SECONDS:
            self.report_seconds = self.now
            for index, worker in enumerate(self.workers):
                self.advance_worker(worker)
                self.planner.delays[index] = worker.backlog_seconds / worker.speed
        ticket.phases = self.planner.plan_query(ticket.query)
        ticket.workers = {worker for phase in ticket.phases for worker in phase.seconds}
        ticket.is_short = sum(sum(phase.seconds.values()) for phase in ticket.phases) <= 0.1

    def admit_tickets(self, team: str) -> None:
        """Plan the team's head when it becomes the head, and grant it one thread on each of its workers."""
        queue = self.queues[team]
        while queue:
            ticket = queue[0]
            if not ticket.workers:
                self.plan_ticket(ticket)
            workers = (self.workers[index] for index in ticket.workers)
            if any(
                w.threads_by_team[team] >= TEAM_THREAD_LIMIT or w.thread_count >= WORKER_THREAD_LIMIT for w in workers
            ):
                return
            self.reserve_threads(queue.popleft(), 1)
            for phase in ticket.phases:
                for index, seconds in phase.seconds.items():
                    self.workers[index].backlog_seconds += seconds
            self.schedule_event(self.now + 3 * self.machines.hop_seconds, partial(self.start_phase, ticket))

    def reserve_threads(self, ticket: Ticket, count: int) -> None:
        for index in ticket.workers:
            self.workers[index].threads_by_team[ticket.query.team] += count
            self.workers[index].thread_count += count

    def finish_ticket(self, ticket: Ticket) -> None:
        self.ticket_counts[ticket.query.team] -= 1
        self.reserve_threads(ticket, -1)
        self.latencies.append(self.now - ticket.submit_seconds)
        self.schedule_client(ticket.client)
        for team in sorted(self.queues, key=self.ticket_counts.__getitem__):
            self.admit_tickets(team)

    def start_phase(self, ticket: Ticket) -> None:
        if not ticket.phases:
            self.finish_ticket(ticket)
            return
        phase, team = ticket.phases.popleft(), ticket.query.team
        ticket.open_task_count = len(phase.seconds)
        thread_count = min(self.core_count, math.ceil(TEAM_THREAD_LIMIT / self.ticket_counts[team]))
        longest_seconds = max(seconds / self.workers[index].speed for index, seconds in phase.seconds.items())
        ticket.phase_end_seconds = self.now + longest_seconds * self.core_count / thread_count
        for index, seconds in phase.seconds.items():
            worker = self.workers[index]
            self.advance_worker(worker)
            self.cpu_seconds += seconds
            worker.finish_tags[team] = max(worker.virtual_time, worker.finish_tags.get(team, 0)) + seconds
            order = ticket.submit_seconds if ticket.is_short else worker.finish_tags[team]
            task = Task((not ticket.is_short, order), seconds, phase.sent_bytes, ticket)
            heapq.heappush(worker.tasks, task)
            if worker.tasks[0] is task:
                self.schedule_completion(index)

    def advance_worker(self, worker: Worker) -> None:
        if worker.tasks:
            done_seconds = (self.now - worker.updated_seconds) * worker.speed
            worker.tasks[0].remaining_seconds -= done_seconds
            worker.backlog_seconds = max(0.0, worker.backlog_seconds - done_seconds)
        worker.updated_seconds = self.now

    def schedule_completion(self, index: int) -> None:
        worker = self.workers[index]
        worker.version += 1
        end_seconds = self.now + max(0.0, worker.tasks[0].remaining_seconds) / worker.speed
        self.schedule_event(end_seconds, partial(self.complete_task, index, worker.version))

    def complete_task(self, index: int, version: int) -> None:
        worker = self.workers[index]
        if version != worker.version:
            return
        self.advance_worker(worker)
        task = heapq.heappop(worker.tasks)
        ticket, host = task.ticket, index % len(self.host_idle_seconds)
        if not ticket.is_short:
            worker.virtual_time = max(worker.virtual_time, task.priority[1])
        if worker.tasks:
            self.schedule_completion(index)
        end_seconds = self.now
        if task.sent_bytes > PACKET_BYTES:
            end_seconds = max(self.now, self.host_idle_seconds[host])
            end_seconds += task.sent_bytes / self.machines.host_bytes_per_second
            self.host_idle_seconds[host] = end_seconds
        ticket.phase_end_seconds = max(ticket.phase_end_seconds, end_seconds + self.machines.hop_seconds)
        ticket.open_task_count -= 1
        if ticket.open_task_count == 0:
            self.schedule_event(ticket.phase_end_seconds, partial(self.start_phase, ticket))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trace", type=Path, required=True, help="the trace.jsonl of full_close.py, at any scale")
    parser.add_argument("--stages", type=Path, default=Path(__file__).with_name("stages.csv"))
    parser.add_argument("--machines", choices=MACHINES, default="server")
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--cores", type=int, default=32, help="of each worker")
    parser.add_argument("--scale", type=float, default=800, help="1 is 20 million rows")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for seed in range(arguments.runs):
        simulation = Simulation(arguments, seed)
        simulation.run_close()
        p99_seconds = sorted(simulation.latencies)[len(simulation.latencies) * 99 // 100]
        core_seconds = simulation.now * arguments.workers * arguments.cores
        print(
            f"seconds={simulation.now:.1f} p99={p99_seconds:.1f} cpu_seconds={simulation.cpu_seconds:.0f}"
            f" busy={simulation.cpu_seconds / core_seconds:.0%} core_seconds_per_scale={core_seconds / arguments.scale:.0f}"
        )


if __name__ == "__main__":
    main()
