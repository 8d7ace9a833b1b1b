"""Measures the machine itself beside the load: its pauses, processor, disk and bare round trips."""
import os
import random
import socket
import socketserver
import threading
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from plan import ECHO_PORT

BLOCK = bytes(4096)
PEERS_OF_A_ROLE = 8


def in_background(work: Callable[..., object], *args: object) -> threading.Thread:
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


def process_ticks(pid: int) -> tuple[int, int]:
    """A process's user and system time, or none once it has gone."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return 0, 0
    return int(fields[11]), int(fields[12])


def pids_named(name: str) -> list[int]:
    found = []
    for comm in Path("/proc").glob("[0-9]*/comm"):
        try:
            if comm.read_text().strip() == name:
                found.append(int(comm.parent.name))
        except OSError:
            continue
    return found


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while self.request.recv(len(BLOCK), socket.MSG_WAITALL):
            self.request.sendall(BLOCK)


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = daemon_threads = True
    request_queue_size = 256


class Probe:
    """Keeps, for each second of the clock, lists of figures by name. Times are in ms, and counters are totals so far."""

    def __init__(self, host: str, peers: dict[str, list[str]], disk: Path | None, tunnel: str, pids: Callable[[], list[int]]) -> None:
        self.seconds: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        in_background(EchoServer((host, ECHO_PORT), Echo).serve_forever)
        in_background(self.watch_pauses)
        in_background(self.count, pids_named(tunnel), pids)
        for role, hosts in peers.items():
            in_background(self.time_round_trips, role, random.sample(hosts, min(len(hosts), PEERS_OF_A_ROLE)))
        if disk:
            in_background(self.time_syncs, disk)

    def between(self, start: float, end: float) -> dict[int, dict[str, list[float]]]:
        return {second: dict(self.seconds[second]) for second in range(int(start), int(end))}

    def note(self, name: str, began: float) -> None:
        self.seconds[int(began)][name].append(round(1000 * (time.time() - began), 2))

    def watch_pauses(self) -> None:
        while True:
            began = time.time()
            time.sleep(.005)
            if time.time() - began > .015:
                self.note("pause", began + .005)

    def count(self, tunnels: list[int], pids: Callable[[], list[int]]) -> None:
        while True:
            second = int(time.time()) + 1
            sleep_until(second)
            figures = self.seconds[second]
            figures["machine"] = [int(ticks) for ticks in Path("/proc/stat").read_text().split()[1:9]]
            figures["nodes"] = [sum(ticks) for ticks in zip((0, 0), *map(process_ticks, pids()))]
            figures["tunnel"] = [sum(sum(process_ticks(pid)) for pid in tunnels)]
            figures["disk"] = [max(int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines())]

    def time_round_trips(self, role: str, hosts: list[str]) -> None:
        connections: dict[str, socket.socket] = {}
        while True:
            time.sleep(random.uniform(0, 1 if role == "manager" else .2))
            host = random.choice(hosts)
            try:
                if host not in connections:
                    connections[host] = socket.create_connection((host, ECHO_PORT))
                    connections[host].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                began = time.time()
                connections[host].sendall(BLOCK)
                if connections[host].recv(len(BLOCK), socket.MSG_WAITALL):
                    self.note("to " + role, began)
            except OSError:
                connections.pop(host, None)

    def time_syncs(self, disk: Path) -> None:
        file = os.open(disk / "probe", os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
        while True:
            time.sleep(.5)
            began = time.time()
            os.pwrite(file, BLOCK, 0)
            self.note("sync", began)
