"""The plan of a run on many machines, which every machine and the report read."""
import json
from dataclasses import dataclass
from pathlib import Path

LINK_PORT, ADMIN_PORT, ECHO_PORT, HEALTH_PORT, NBD_PORT = 7400, 7410, 7420, 7500, 10809
FAULT_OFFSET = .1  # into its second, so that clocks which differ a little agree on that second


@dataclass(frozen=True)
class Node:
    name: str
    role: str
    host: str
    slot: int = 0  # among its machine's servers
    rack: str = ""


@dataclass(frozen=True)
class Step:
    rate: float  # each client's mean requests a second
    seconds: int


@dataclass(frozen=True)
class Fault:
    at: int  # seconds into the load
    seconds: int
    kind: str  # pause, kill, isolate, or cut: from the gateways
    victim: str  # a server or a rack


@dataclass(frozen=True)
class Turn:
    """A new cluster of one build, from its start to its read-back."""
    name: str
    program: str
    steps: list[Step]
    faults: list[Fault]
    watches: list[tuple[int, int]]  # stretches of the load that get scrapes and profiles
    set_up_seconds: int
    read_back_seconds: int
    never_put_back: bool = False

    @property
    def load_seconds(self) -> int:
        return sum(step.seconds for step in self.steps)

    @property
    def seconds(self) -> int:
        return self.set_up_seconds + self.load_seconds + self.read_back_seconds


@dataclass(frozen=True)
class Plan:
    managers: list[str]  # hosts
    servers: list[str]
    gateways: list[str]
    loaders: list[str]
    servers_on_a_machine: int
    servers_in_a_rack: int
    clients_on_a_loader: int
    thin_volumes_on_a_loader: int  # of 25 TiB each
    load_program: str
    credentials: str  # a directory, as `causeway credential` makes it
    tunnel: str  # the name of a process that carries the machines' traffic, if any does
    turns: list[Turn]

    @staticmethod
    def read(path: Path) -> "Plan":
        fields = json.loads(path.read_text())
        turns = [Turn(**turn | {"steps": [Step(*step) for step in turn["steps"]], "faults": [Fault(*fault) for fault in turn["faults"]]})
                 for turn in fields["turns"]]
        return Plan(**fields | {"turns": turns})

    def nodes(self) -> list[Node]:
        each = self.servers_on_a_machine
        return ([Node(f"m{i + 1}", "manager", host) for i, host in enumerate(self.managers)] +
                [Node(f"s{i + 1}", "server", self.servers[i // each], i % each, f"r{i // self.servers_in_a_rack + 1}")
                 for i in range(each * len(self.servers))] +
                [Node(f"g{i + 1}", "gateway", host) for i, host in enumerate(self.gateways)])

    def victims(self, fault: Fault) -> list[Node]:
        return [node for node in self.nodes() if fault.victim in (node.name, node.rack)]

    def role_of(self, host: str) -> str:
        return next((node.role for node in self.nodes() if node.host == host), "loader")
