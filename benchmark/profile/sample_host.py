"""Prints a Linux host's cumulative counters as one JSON line per interval. See docs/operations/profiling.md."""

from __future__ import annotations

import argparse
import json
import os
import re
import socket
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

MILLIS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512
CPU_FIELDS = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
THREAD_KINDS = re.compile(
    r"(?P<driver>(fore|back)ground-)|(?P<io>io-)|(?P<jit>C[12] Compiler)|(?P<gc>GC Thread|G1 |VM Thread)|(?P<other>)"
)


class ProcessSampler:
    """Accumulates CPU milliseconds by process and kind of thread, so a thread's time outlasts the thread."""

    def __init__(self) -> None:
        self._previous_ticks: dict[str, tuple[int, int]] = {}
        self._millis: defaultdict[str, Counter[str]] = defaultdict(Counter)

    def read_processes(self) -> dict[str, Counter[str]]:
        """A node's key is its --name. Other processes are summed by command, after a colon."""
        names = set()
        for process_id in filter(str.isdigit, os.listdir("/proc")):
            with suppress(FileNotFoundError, ProcessLookupError):
                names.add(self._add_process(f"/proc/{process_id}"))
        return {name: self._millis[name] for name in names if self._millis[name].total()}

    def _add_process(self, directory: str) -> str:
        words = read_file(f"{directory}/cmdline").split("\0")
        if "--name" not in words[:-1] or not words[0].endswith("java"):
            name = ":" + re.split("[/:]", read_file(f"{directory}/comm").strip())[0]
            self._add_ticks(name, f"{directory}/stat")
            return name
        name = words[words.index("--name") + 1]
        for thread_id in os.listdir(f"{directory}/task"):
            with suppress(FileNotFoundError, ProcessLookupError):
                self._add_ticks(name, f"{directory}/task/{thread_id}/stat")
        return name

    def _add_ticks(self, name: str, stat_file: str) -> None:
        head, _, tail = read_file(stat_file).rpartition(")")
        user_ticks, system_ticks = map(int, tail.split()[11:13])
        previous_user_ticks, previous_system_ticks = self._previous_ticks.get(stat_file, (0, 0))
        self._previous_ticks[stat_file] = (user_ticks, system_ticks)
        kind = THREAD_KINDS.match(head.partition("(")[2]).lastgroup
        self._millis[name][kind] += max(0, user_ticks - previous_user_ticks) * MILLIS_PER_TICK
        self._millis[name]["kernel"] += max(0, system_ticks - previous_system_ticks) * MILLIS_PER_TICK


def read_file(path: str) -> str:
    with open(path, "rb", buffering=0) as file:
        return file.read().decode(errors="replace")


def read_host_counters(interface: str) -> dict[str, int]:
    cpu_ticks = read_file("/proc/stat").split()[1:]
    counters = {f"{name}_ms": int(ticks) * MILLIS_PER_TICK for name, ticks in zip(CPU_FIELDS, cpu_ticks, strict=False)}
    for name in ("rx_bytes", "tx_bytes", "tx_packets", "tx_dropped"):
        counters[name] = int(read_file(f"/sys/class/net/{interface}/statistics/{name}"))
    names, values = (line.split() for line in read_file("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    counters["retransmits"] = int(values[names.index("RetransSegs")])
    disks = [(device.parent / "stat").read_text().split() for device in Path("/sys/block").glob("*/device")]
    counters["disk_read_bytes"] = sum(int(disk[2]) for disk in disks) * SECTOR_BYTES
    counters["disk_written_bytes"] = sum(int(disk[6]) for disk in disks) * SECTOR_BYTES
    counters["available_kib"] = int(read_file("/proc/meminfo").partition("MemAvailable:")[2].split()[0])
    return counters


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="the network interface of the cluster's traffic")
    parser.add_argument("--host", default=socket.gethostname(), help="default: the host name")
    parser.add_argument("--interval-seconds", type=float, default=0.5, help="default: 0.5")
    arguments = parser.parse_args()
    sampler = ProcessSampler()
    while True:
        sample = {
            "time": round(time.time(), 3),
            "host": arguments.host,
            "counters": read_host_counters(arguments.interface),
            "processes": sampler.read_processes(),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(arguments.interval_seconds - time.time() % arguments.interval_seconds)


if __name__ == "__main__":
    main()
