"""Runs one machine's nodes for a turn, and plays their faults."""
import hashlib
import json
import os
import re
import signal
import socket
import subprocess
import time
import urllib.request
from collections import Counter
from pathlib import Path

from plan import ADMIN_PORT, HEALTH_PORT, LINK_PORT, NBD_PORT, Fault, Node, Plan, Turn
from probe import in_background, sleep_until

KEPT_LINES = 400  # of a server's or a gateway's log


class Process:
    def __init__(self, plan: Plan, turn: Turn, node: Node, folder: Path) -> None:
        self.node, self.turn = node, turn
        self.log, self.settings = folder / f"{node.name}.log", folder / f"{node.name}.toml"
        credential = folder / f"{node.name}.pem"
        credential.touch(0o600)
        credential.write_bytes((Path(plan.credentials) / "credentials" / credential.name).read_bytes())
        (folder / node.name).mkdir()
        self.health = f"127.0.0.1:{HEALTH_PORT + plan.nodes().index(node)}"  # profiles are served only to loopback
        settings: dict[str, object] = {
            "credential": credential.name, "address": f"{node.host}:{LINK_PORT + node.slot}", "source": socket.gethostbyname(node.host),
            "health.listen": self.health, "health.pprof": True, "log.format": "json"}
        settings |= {
            "manager": {"dir": node.name, "admin.listen": f"{node.host}:{ADMIN_PORT}"},
            "server": {"dir": node.name, "rack": node.rack, "machine_id": hashlib.md5(node.host.encode()).hexdigest(), "never_put_back": turn.never_put_back},
            "gateway": {"nbd.listen": f"{node.host}:{NBD_PORT}", "nbd.tls": True}}[node.role]
        self.settings.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in settings.items()) + managers_line(plan, LINK_PORT))
        self.healthy_at = 0.
        self.start()
        in_background(self.await_health)

    def start(self) -> None:
        with self.log.open("ab") as log:
            self.child = subprocess.Popen([self.turn.program, self.node.role, "--settings", self.settings], stdout=log, stderr=log,
                                          env=os.environ | {"GODEBUG": "schedtrace=2147483647"})

    def get(self, path: str) -> bytes:
        """Returns nothing if the node does not answer, as when it is a fault's victim."""
        try:
            with urllib.request.urlopen(f"http://{self.health}/{path}", timeout=30) as answer:
                return answer.read()
        except OSError:
            return b""

    def await_health(self) -> None:
        while self.child.poll() is None and not self.get("healthz"):
            time.sleep(.1)
        self.healthy_at = time.time()

    def scrape(self) -> str:
        lines = self.get("metrics").decode().splitlines()
        return "\n".join([line for line in lines if not line.startswith("#") and not line.endswith(" 0")] + [f"scraped_at {time.time()}\n"])

    def end(self) -> dict[str, object]:
        exited = self.child.poll()
        self.child.kill()
        self.child.wait()
        lines = self.log.read_text(errors="replace").splitlines()
        messages = Counter(found[1] for line in lines if (found := re.search(r'"msg":"(.*?)"', line)))
        lines = [line for line in lines if not re.search(r"a client (opened|closed) a volume|an operator's command", line)]
        if self.node.role != "manager":
            lines = lines[:KEPT_LINES]
        return {"healthy_at": self.healthy_at, "exited": exited, "messages": messages, "log": lines}


def managers_line(plan: Plan, port: int) -> str:
    return "managers = [" + ", ".join(f'{{ name = "m{i + 1}", address = "{host}:{port}" }}' for i, host in enumerate(plan.managers)) + "]\n"


def drop_rules(plan: Plan, fault: Fault, victims: list[Process]) -> str:
    """A cut or an isolation takes the whole machine, but only the nodes' links."""
    own = socket.gethostbyname(victims[0].node.host)
    others = "{" + ", ".join(map(socket.gethostbyname, plan.gateways)) + "}" if fault.kind == "cut" else f"!= {own}"
    ports = f"{LINK_PORT}-{LINK_PORT + plan.servers_on_a_machine - 1}"
    chains = [f"chain {hook} {{\ntype filter hook {hook} priority 0\n" +
              "".join(f"ip {near} {own} ip {far} {others} tcp {port} {ports} drop\n" for port in ("sport", "dport")) + "}\n"
              for hook, near, far in (("input", "daddr", "saddr"), ("output", "saddr", "daddr"))]
    return f"table ip fault_{victims[0].node.name} {{\n{''.join(chains)}}}\n"


def play(plan: Plan, fault: Fault, victims: list[Process], at: float) -> float:
    """Plays a fault and ends it, and returns when it took hold."""
    rules = drop_rules(plan, fault, victims)
    sleep_until(at)
    if fault.kind in ("cut", "isolate"):
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    else:
        for victim in victims:
            victim.child.send_signal({"pause": signal.SIGSTOP, "kill": signal.SIGKILL}[fault.kind])
    began = time.time()
    sleep_until(at + fault.seconds)
    if fault.kind in ("cut", "isolate"):
        subprocess.run(["nft", "delete", "table", "ip", f"fault_{victims[0].node.name}"], check=True)
    for victim in victims:
        if fault.kind == "pause":
            victim.child.send_signal(signal.SIGCONT)
        elif fault.kind == "kill":
            victim.child.wait()
            victim.start()
    return began
