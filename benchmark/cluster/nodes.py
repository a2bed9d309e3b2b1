"""Starts and stops this host's nodes of a large test cluster. See docs/operations/profiling.md."""

from __future__ import annotations

import argparse
import os
import signal
import socket
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

SAMPLER = Path(__file__).resolve().parents[1] / "profile" / "sample_host.py"
FIRST_PORTS = {"manager": 5435, "coordinator": 5436, "worker": 5440}
POLL_SECONDS = 0.2


def start_process(directory: Path, name: str, log_name: str, command: list[str | Path]) -> None:
    (directory / "logs").mkdir(parents=True, exist_ok=True)
    with (directory / "logs" / log_name).open("ab") as log:
        process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    (directory / f"{name}.pid").write_text(str(process.pid))


def start_nodes(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory
    if any(directory.glob("*.pid")):
        sys.exit(f"{directory} has .pid files; run the command 'stop' first")
    sampler_options = ["--interface", arguments.interface, "--host", arguments.host]
    start_process(directory, "sampler", "host.jsonl", [sys.executable, SAMPLER, *sampler_options])
    for index in range(arguments.count):
        name = f"{arguments.role}-{arguments.host}-{index}"
        command = [
            *(arguments.release / "bin" / "gangway", arguments.role, "--name", name),
            *("--data-directory", directory / name, "--advertise", arguments.host),
            *("--port", str(FIRST_PORTS[arguments.role] + index), *arguments.node_options),
        ]
        start_process(directory, name, f"{name}.log", command)


def is_running(process_id: int) -> bool:
    try:
        return Path(f"/proc/{process_id}/cmdline").read_bytes() != b""
    except (FileNotFoundError, ProcessLookupError):
        return False


def stop_nodes(arguments: argparse.Namespace) -> None:
    """The sampler stops last, so that it records the nodes' last queries."""
    for pattern in ("*-*.pid", "sampler.pid"):
        process_ids = {path: int(path.read_text()) for path in arguments.directory.glob(pattern)}
        for process_id in process_ids.values():
            with suppress(ProcessLookupError):
                os.kill(process_id, signal.SIGKILL if arguments.kill else signal.SIGTERM)
        for path, process_id in process_ids.items():
            while is_running(process_id):
                time.sleep(POLL_SECONDS)
            path.unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="has this host's data directories and logs/")
    commands = parser.add_subparsers(required=True)
    start = commands.add_parser("start", help="starts nodes of one role, and sample_host.py")
    start.set_defaults(run=start_nodes)
    start.add_argument("--release", type=Path, required=True, help="an unpacked release archive")
    start.add_argument("--role", choices=FIRST_PORTS, required=True)
    start.add_argument("--count", type=int, default=1, help="the number of workers; default: 1")
    start.add_argument("--host", default=socket.gethostname(), help="the advertised name; default: the host name")
    start.add_argument("--interface", required=True, help="the network interface of the cluster's traffic")
    start.add_argument("node_options", nargs="*", help="options of each node, after --")
    stop = commands.add_parser("stop", help="stops the nodes, and waits for their exit")
    stop.set_defaults(run=stop_nodes)
    stop.add_argument("--kill", action="store_true", help="sends SIGKILL instead of SIGTERM")
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
