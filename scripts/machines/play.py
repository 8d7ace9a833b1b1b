#!/usr/bin/env python3
"""play.py plays one machine's part in a run of the main job on many machines.

    play.py PLAN HOST START DATA RESULTS

Run it on every host of the plan, with the same START in Unix seconds. The machines keep in step by their clocks alone.
It keeps the nodes' disks under DATA, and leaves one file for each turn in RESULTS, which report.py reads.
"""
import base64
import json
import lzma
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import nodes
from loader import Loader
from plan import FAULT_OFFSET, Plan, Turn
from probe import Probe, sleep_until

CLEARING_SECONDS = 4
PROFILED = ("m1", "m2", "m3", "s1", "g1")
LONGEST_PROFILE = 10  # seconds


def watch(process: nodes.Process, start: float, end: float) -> dict[str, str]:
    sleep_until(start)
    found = {"before": process.scrape()}
    if process.node.name in PROFILED and end - start <= LONGEST_PROFILE:
        found["profile"] = base64.b64encode(process.get(f"debug/pprof/profile?seconds={int(end - start)}")).decode()
    sleep_until(end)
    return found | {"after": process.scrape()}


class Machine:
    def __init__(self, plan: Plan, host: str, data: Path) -> None:
        self.plan, self.host, self.data = plan, host, data
        self.role = plan.role_of(host)
        self.processes: list[nodes.Process] = []
        peers = {"loader": {"gateway": plan.gateways}, "gateway": {"server": plan.servers, "manager": plan.managers},
                 "server": {"server": [other for other in plan.servers if other != host]}, "manager": {}}[self.role]
        self.probe = Probe(host, peers, data if self.role == "server" else None, plan.tunnel, lambda: [each.child.pid for each in self.processes])

    def play(self, turn: Turn, start: float) -> dict[str, object]:
        folder = self.data / turn.name
        folder.mkdir()
        begin, end = start + turn.set_up_seconds, start + turn.seconds
        sleep_until(start)
        found = Loader(self.plan, turn, self.host, folder).run(begin, end) if self.role == "loader" else self.serve(turn, folder, begin, end)
        shutil.rmtree(folder)
        processor = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if line.startswith("model name")).partition(": ")[2]
        return found | {"host": self.host, "role": self.role, "start": start, "begin": begin, "processor": processor, "cores": os.cpu_count(),
                        "seconds": self.probe.between(start, min(end, time.time()))}

    def serve(self, turn: Turn, folder: Path, begin: float, end: float) -> dict[str, object]:
        self.processes = [nodes.Process(self.plan, turn, node, folder) for node in self.plan.nodes() if node.host == self.host]
        try:
            with ThreadPoolExecutor(64) as pool:
                watches = {each.node.name: [pool.submit(watch, each, begin + first, begin + last) for first, last in turn.watches] for each in self.processes}
                victims = {fault: [each for each in self.processes if each.node in self.plan.victims(fault)] for fault in turn.faults}
                faults = {fault.at: pool.submit(nodes.play, self.plan, fault, hit, begin + fault.at + FAULT_OFFSET) for fault, hit in victims.items() if hit}
            sleep_until(end)
        finally:
            ended = {each.node.name: each.end() for each in self.processes}
        return {"nodes": {name: found | {"watches": [watched.result() for watched in watches[name]]} for name, found in ended.items()},
                "faults_at": {at: began.result() for at, began in faults.items()}}


def main(plan: Plan, host: str, start: float, data: Path, results: Path) -> None:
    machine = Machine(plan, host, data)
    for turn in plan.turns:
        (results / f"{turn.name}-{host}.json.xz").write_bytes(lzma.compress(json.dumps(machine.play(turn, start)).encode(), preset=2))
        start += turn.seconds + CLEARING_SECONDS


if __name__ == "__main__":
    match sys.argv[1:]:
        case [plan_file, own_host, first_start, data_folder, results_folder]:
            main(Plan.read(Path(plan_file)), own_host, int(first_start), Path(data_folder), Path(results_folder))
        case _:
            sys.exit(__doc__)
