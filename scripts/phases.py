#!/usr/bin/env python3
"""phases.py says where requests' time went between two scrapes of many nodes' metrics.

    phases.py scrape FOLDER HOST:PORT...   saves each node's /metrics in a file
    phases.py table BEFORE AFTER           prints Markdown from two such folders

Any files will do that hold one node's metrics each, at any depth. Nodes are matched by their names in them.
A node that has restarted in between, or has no earlier file, is counted from its start.
"""
import math
import re
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

Labels = frozenset[tuple[str, str]]
Series = dict[str, dict[Labels, float]]
PHASES = {"gateway": ["queue", "managers", "network", "server", "confirm", "reply"],
          "server": ["queue", "disk", "copies", "managers"]}
KINDS = [(op, size) for size in ("small", "large") for op in ("read", "write")]
LINE = re.compile(r"^([a-z_]\w*)(?:\{(.*)\})? (\S+)$", re.MULTILINE)


def scrape(folder: Path, addresses: list[str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for address in addresses:
        with urllib.request.urlopen(f"http://{address}/metrics", timeout=10) as answer:
            (folder / address.replace(":", "-")).write_bytes(answer.read() + f"scraped_at {time.time()}\n".encode())


@dataclass
class Node:
    name: str
    role: str
    series: Series

    def total(self, metric: str) -> float:
        return sum(self.series.get(metric, {}).values())

    def where(self, metric: str, **wanted: str) -> Iterator[tuple[dict[str, str], float]]:
        return ((dict(labels), value) for labels, value in self.series.get(metric, {}).items() if labels >= set(wanted.items()))

    def since(self, before: "Node | None") -> "Node":
        started = "process_start_time_seconds"
        earlier: Series = {"scraped_at": self.series[started]}
        if before and abs(before.total(started) - self.total(started)) < 2:
            earlier = before.series
        return Node(self.name, self.role, {metric: {labels: value - earlier.get(metric, {}).get(labels, 0)
                                                    for labels, value in values.items()}
                                           for metric, values in self.series.items()})

    def each_second(self, metric: str) -> float:
        return self.total(metric) / self.total("scraped_at")

    def bound(self, histogram: str, share: float) -> float:
        """The end of the bucket that has this share of a histogram."""
        buckets = sorted((float(labels["le"]), count) for labels, count in self.where(histogram + "_bucket"))
        return next((end for end, count in buckets if count >= share * buckets[-1][1]), 0)


def load(folder: Path) -> dict[str, Node]:
    nodes = {}
    for path in (p for p in folder.rglob("*") if p.is_file()):
        series: Series = defaultdict(dict)
        for metric, labels, value in LINE.findall(path.read_text(errors="replace")):
            series[metric][frozenset(re.findall(r'(\w+)="([^"]*)"', labels))] = float(value)
        series.setdefault("scraped_at", {frozenset(): path.stat().st_mtime})
        for info in map(dict, series.get("causeway_node_info", {})):
            nodes[info["node"]] = Node(info["node"], info["role"], series)
    return nodes


@dataclass
class Band:
    requests: float = 0
    seconds: Counter[str] = field(default_factory=Counter)


def bands(nodes: list[Node], **kind: str) -> list[Band]:
    """The traced requests, from the quickest to the slowest."""
    within: Counter[float] = Counter()
    found: dict[float, Band] = defaultdict(Band)
    for node in nodes:
        for labels, count in node.where(f"causeway_{node.role}_traced_seconds_bucket", **kind):
            within[float(labels["le"])] += count
        for labels, seconds in node.where(f"causeway_{node.role}_phase_seconds_total", **kind):
            found[float(labels["bucket"])].seconds[labels["phase"]] += seconds
    below = 0
    for end in sorted(within):
        found[end].requests, below = within[end] - below, within[end]
    return [found[end] for end in sorted(found) if found[end].requests > 0]


def mean_between(all_bands: list[Band], low: float, high: float) -> Counter[str]:
    """The phases, in ms, of the mean request between two quantiles. Part of a band counts as like the whole of it."""
    requests, below = sum(band.requests for band in all_bands), 0.0
    mean: Counter[str] = Counter()
    for band in all_bands:
        share = max(min(below + band.requests, high * requests) - max(below, low * requests), 0) / ((high - low) * requests)
        for phase, seconds in band.seconds.items():
            mean[phase] += 1000 * share * seconds / band.requests
        below += band.requests
    return mean


def row(*cells: object) -> None:
    def digits(x: float) -> str:
        return f"{x:,.0f}" if x >= 100 else f"{x:.1f}" if x >= 10 else f"{x:.2f}"
    print("|", " | ".join(digits(c) if isinstance(c, float) else str(c) for c in cells), "|")


def heading(*cells: str) -> None:
    print()
    row(*cells)
    row(*["---"] * len(cells))


def requests_table(role: str, nodes: list[Node]) -> None:
    heading(f"at {len(nodes)} {role}s, ms", "traced", "in all", *PHASES[role])
    for op, size in KINDS:
        found = bands(nodes, op=op, size=size)
        shares = [("the middle half", .25, .75), ("the slowest 1%", .99, 1), ("the slowest 0.1%", .999, 1)]
        for name, low, high in shares if found else []:
            mean = mean_between(found, low, high)
            row(f"{size} {op}s, {name}", round(sum(b.requests for b in found) * (high - low)), float(mean.total()),
                *[float(mean[phase]) for phase in PHASES[role]])


def nodes_table(role: str, nodes: list[Node]) -> None:
    """Ranks nodes by their mean small request, or managers by their use of processors."""
    means = {node.name: mean_between(bands([node], size="small"), 0, 1) for node in nodes}
    ranked = sorted(nodes, key=lambda node: (means[node.name].total(), node.total("process_cpu_seconds_total")))
    heading(f"{role}s, by their mean", "mean ms", "most of it", "requests a second", "cores used", "cores waited for",
            "goroutines' wait, p99 ms", "collector's pauses, ms a second", "longest of those, ms")
    places = {len(ranked) - back: f"last but {back - 1}" for back in (3, 2) if len(ranked) > 10 * back}
    places |= {math.ceil(len(ranked) * .5) - 1: "half", math.ceil(len(ranked) * .9) - 1: "90%", len(ranked) - 1: "last"}
    for at in sorted(places):
        node, mean = ranked[at], means[ranked[at].name]
        most = [f"{phase}, {ms / mean.total():.0%}" for phase, ms in mean.most_common(1)]
        row(f"{places[at]}: {node.name}", float(mean.total()), "".join(most),
            round(8 * node.each_second(f"causeway_{role}_traced_seconds_count")),
            node.each_second("process_cpu_seconds_total"), node.each_second("causeway_node_cpu_wait_seconds_total"),
            1000. * node.bound("go_sched_latencies_seconds", .99), 1000 * node.each_second("go_gc_duration_seconds_sum"),
            1000. * node.bound("go_sched_pauses_total_gc_seconds", 1))


def table(before: dict[str, Node], after: dict[str, Node]) -> None:
    for role in ("gateway", "server", "manager"):
        nodes = [node.since(before.get(name)) for name, node in after.items() if node.role == role]
        if nodes and role in PHASES:
            requests_table(role, nodes)
        if nodes:
            nodes_table(role, nodes)


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["scrape", folder, *addresses]:
            scrape(Path(folder), addresses)
        case ["table", before, after]:
            table(load(Path(before)), load(Path(after)))
        case _:
            sys.exit(__doc__)
