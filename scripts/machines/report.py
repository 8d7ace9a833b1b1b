#!/usr/bin/env python3
"""report.py prints, as Markdown, where the time went in the turns that play.py played.

    report.py PLAN RESULTS [TURN...]

RESULTS holds every machine's files, at any depth. Beside them it leaves each turn's scrapes, for phases.py, and its profiles and logs.
"""
import base64
import json
import lzma
import sys
from collections import Counter
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any

from plan import FAULT_OFFSET, Fault, Plan, Turn

Json = dict[str, Any]
TICKS = 100  # in a second
STEAL, IDLE, IOWAIT, IRQ, SOFTIRQ = 7, 3, 4, 5, 6  # /proc/stat's columns


def digits(x: float) -> str:
    return f"{x:,.0f}" if x >= 10 else f"{x:.1f}" if x >= 1 else f"{x:.2f}"


def quantiles(values: Iterable[float], shares: tuple[float, ...] = (.5, .9, 1)) -> str:
    ranked = sorted(values)
    return "; ".join(digits(ranked[min(int(share * len(ranked)), len(ranked) - 1)]) for share in shares) if ranked else ""


def counted_quantile(counts: Counter[int], share: float) -> float:
    below, wanted = 0, share * counts.total()
    return next((value for value in sorted(counts) if (below := below + counts[value]) >= wanted), 0)


def row(*cells: object) -> None:
    print("|", " | ".join(digits(cell) if isinstance(cell, float) else str(cell) for cell in cells), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


class Run:
    """One turn's results. Its seconds count from the start of the load."""

    def __init__(self, plan: Plan, turn: Turn, results: Path) -> None:
        self.plan, self.turn = plan, turn
        self.machines: list[Json] = [json.loads(lzma.decompress(path.read_bytes())) for path in results.rglob(f"{turn.name}-*.json.xz")]
        self.start, self.begin = self.machines[0]["start"], self.machines[0]["begin"]
        self.nodes: dict[str, Json] = {name: node for machine in self.machines for name, node in machine.get("nodes", {}).items()}
        self.loaders = [machine for machine in self.of("loader") if (machine["small"]["result"] or {}).get("steps")]
        self.copies: dict[str, list[str]] = {name: servers for loader in self.loaders for name, servers in loader["copies"].items()}
        self.periods: dict[int, list[Json]] = {}
        self.stalls: dict[str, dict[int, int]] = {}
        for step in (step for loader in self.loaders for step in loader["small"]["result"]["steps"]):
            first = round(datetime.fromisoformat(step["timeline"][0]["start"]).timestamp() - self.begin)
            for second, period in enumerate(step["timeline"], first):
                self.periods.setdefault(second, []).append(period)
            for volume, stalls in step["longest_ms_by_volume"].items():
                self.stalls.setdefault(volume, {}).update(enumerate(stalls, first))

    def of(self, role: str) -> list[Json]:
        return [machine for machine in self.machines if machine["role"] == role]

    def figures(self, machine: Json, name: str, first: int, last: int) -> list[float]:
        return [x for second in range(first, last) for x in machine["seconds"].get(str(self.begin + second), {}).get(name, [])]

    def cores(self, machine: Json, name: str, first: int, last: int, *columns: int) -> float:
        before, after = self.figures(machine, name, first, first + 1), self.figures(machine, name, last, last + 1)
        return sum(after[column] - before[column] for column in columns) / TICKS / (last - first) if before and after else 0.

    def weather(self, first: int, last: int) -> tuple[str, str]:
        """The machines' longest pauses, and the cores that their hosts took."""
        return (quantiles((max(self.figures(machine, "pause", first, last), default=0) for machine in self.machines), (.9, 1)),
                quantiles(self.cores(machine, "machine", first, last, STEAL) for machine in self.machines))

    def longest(self, volumes: Iterable[str], first: int, last: int) -> list[int]:
        return [max(self.stalls[volume].get(second, 0) for second in range(first, last)) for volume in volumes]

    def stretches(self) -> list[tuple[int, int]]:
        """The end of each step's time before its first fault. The first leaves out the clients' first writes, which make them owners."""
        found, start = [], 0
        for step in self.turn.steps:
            end = min([start + step.seconds] + [fault.at for fault in self.turn.faults if fault.at >= start])
            found.append((max(start + 2, end - 8, min(8, end - 4)), end))
            start += step.seconds
        return found


def summary(run: Run) -> None:
    loads = [loader[name] for loader in run.of("loader") for name in ("small", "video")]
    totals = [step["total"] for load in loads for step in (load["result"] or {}).get("steps") or []]
    print(f"\n## {run.turn.name}\n\n{len(run.machines)} machines: {dict(Counter(machine['processor'] for machine in run.machines))}.")
    print(f"{sum(total['reads'] + total['writes'] for total in totals):,} requests, {sum(total['errors'] for total in totals)} errors "
          f"and {sum(total['hangs'] for total in totals)} hangs. {sum(bool((load['result'] or {}).get('verified')) for load in loads)} of {len(loads)} loads "
          f"were read back and right. Nodes that ended by themselves: {[name for name, node in run.nodes.items() if node['exited'] is not None]}.")
    for complaint, count in Counter([load["notes"][-1][:200] for load in loads if load["exited"] and load["notes"]] +
                                    [total["last_error"][:200] for total in totals if total["errors"]] +
                                    [error[:200] for loader in run.of("loader") for error in loader["thin_errors"]]).most_common(5):
        print(f"- {count} times: {complaint}")


def phases(run: Run) -> None:
    heading("phase", "seconds: half; 90%; last")
    row("Nodes healthy", quantiles(node["healthy_at"] - run.start for node in run.nodes.values()))
    row("Thin volumes", quantiles(loader["thin_at"] - loader["nodes_at"] for loader in run.loaders))
    results = [loader["small"]["result"] for loader in run.loaders]
    row("A load machine's volumes", quantiles(result["create_seconds"] for result in results))
    row("Filling them", quantiles(result["fill_seconds"] for result in results))
    row("Connecting them", quantiles(result["steps"][0]["connect_seconds"] for result in results))
    row("Their first writes", quantiles(stall / 1000 for stall in run.longest(run.stalls, 0, run.stretches()[0][0])))
    row("Stopping, and reading back", quantiles(loader["small"]["ended_at"] - run.begin - run.turn.load_seconds for loader in run.loaders))


def requests(run: Run) -> None:
    trips = [("loader", "gateway"), ("gateway", "server"), ("server", "server"), ("gateway", "manager")]
    heading("IOPS offered", "served", "typical, ms", "slowest 1%", "slowest 0.1%", "volumes 1 s late",
            *[f"bare, {role} to {peer}: median; 1%" for role, peer in trips], "a sync", "pauses, ms: 90%; last", "cores stolen: half; 90%; last")
    for step, (first, last) in zip(run.turn.steps, run.stretches()):
        latencies: Counter[int] = Counter()
        for period in (period for second in range(first, last) for period in run.periods.get(second, [])):
            latencies.update({int(bound): count for bound, count in period["latencies_us"].items()})
        bare = [quantiles((x for machine in run.of(role) for x in run.figures(machine, name, first, last)), (.5, .99))
                for role, name in [(role, "to " + peer) for role, peer in trips] + [("server", "sync")]]
        row(float(step.rate * len(run.stalls)), latencies.total() / (last - first), *[counted_quantile(latencies, share) / 1000 for share in (.5, .99, .999)],
            sum(stall >= 1000 for stall in run.longest(run.stalls, first, last)), *bare, *run.weather(first, last))


def faults(run: Run) -> None:
    heading("fault", "volumes touched", "the second before, ms: half; 90%; last", "its first second", "its end", "the others' median: before; in it",
            "took hold by, ms", "pauses, ms: 90%; last", "cores stolen: half; 90%; last")
    for fault in run.turn.faults:
        victims = {node.name for node in run.plan.victims(fault)}
        touched = {volume for volume, servers in run.copies.items() if victims & set(servers)} & run.stalls.keys()
        others = [quantiles(run.longest(run.stalls.keys() - touched, second, second + 1), (.5,)) for second in (fault.at - 2, fault.at)]
        end = fault.at + fault.seconds
        row(f"{fault.at} s: {fault.kind} {fault.victim}", len(touched), quantiles(run.longest(touched, fault.at - 2, fault.at - 1)),
            quantiles(run.longest(touched, fault.at, fault.at + 1)), quantiles(run.longest(touched, end, end + 2)), "; ".join(others),
            took_hold(run, fault), *run.weather(fault.at, fault.at + 1))


def took_hold(run: Run, fault: Fault) -> float:
    moments = [machine["faults_at"][str(fault.at)] for machine in run.machines if str(fault.at) in machine.get("faults_at", {})]
    return 1000. * (max(moments, default=0) - run.begin - fault.at - FAULT_OFFSET)


def machines(run: Run) -> None:
    heading("% of the cores: median; 90%", "computing", "sending", "the rest", "stolen", "idle", "disk busy", "the tunnel's one core")
    for first, last in run.stretches():
        for role in ("server", "gateway", "manager", "loader"):
            shares = []
            for machine in run.of(role):
                computing, system, tunnel = (run.cores(machine, name, first, last, column) for name, column in (("nodes", 0), ("nodes", 1), ("tunnel", 0)))
                interrupts, stolen, idle = (run.cores(machine, "machine", first, last, *columns) for columns in ((IRQ, SOFTIRQ), (STEAL,), (IDLE, IOWAIT)))
                used = [computing, system + interrupts + tunnel, 0, stolen, idle]
                used[2] = max(0, machine["cores"] - sum(used))
                shares.append([100 * cores / machine["cores"] for cores in used] + [10 * run.cores(machine, "disk", first, last, 0), 100 * tunnel])
            row(f"{first} to {last} s: {role}s", *[quantiles(column, (.5, .9)) for column in zip(*shares)])


def unpack(run: Run, folder: Path) -> None:
    for name, node in run.nodes.items():
        files = {f"logs/{name}.log": "\n".join(node["log"]).encode()}
        for number, watch in enumerate(node["watches"]):
            files |= {f"{when}-{number}/{name}": watch[when].encode() for when in ("before", "after")}
            if watch.get("profile"):
                files[f"profiles/{name}-{number}.prof"] = base64.b64decode(watch["profile"])
        for path, content in files.items():
            (folder / path).parent.mkdir(parents=True, exist_ok=True)
            (folder / path).write_bytes(content)
    messages = sum((Counter(node["messages"]) for node in run.nodes.values()), Counter[str]())
    (folder / "messages").write_text("".join(f"{count} {message}\n" for message, count in messages.most_common()))


def main(plan: Plan, results: Path, names: list[str]) -> None:
    for turn in (turn for turn in plan.turns if turn.name in names or not names):
        run = Run(plan, turn, results)
        unpack(run, results / turn.name)
        for part in (summary, phases, requests, faults, machines):
            part(run)


if __name__ == "__main__":
    match sys.argv[1:]:
        case [plan_file, results_folder, *turn_names]:
            main(Plan.read(Path(plan_file)), Path(results_folder), turn_names)
        case _:
            sys.exit(__doc__)
