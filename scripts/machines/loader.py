"""Makes one machine's share of the volumes, and drives their clients for a turn."""
import http.client
import json
import signal
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from nodes import managers_line
from plan import ADMIN_PORT, NBD_PORT, Plan, Turn
from probe import sleep_until

VIDEO_RATE = 50  # of the editing mix, which moves about 110 KiB a request


class Loader:
    def __init__(self, plan: Plan, turn: Turn, host: str, folder: Path) -> None:
        self.plan, self.turn, self.folder = plan, turn, folder
        self.index = plan.loaders.index(host)
        self.children: list[subprocess.Popen[bytes]] = []
        (folder / "credentials").mkdir()
        for name in ("admin.pem", "client.pem"):
            (folder / "credentials" / name).touch(0o600)
            (folder / "credentials" / name).write_bytes((Path(plan.credentials) / "credentials" / name).read_bytes())
        (folder / "cluster.toml").write_text(managers_line(plan, ADMIN_PORT))
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.tls.check_hostname = False
        self.tls.load_verify_locations(folder / "credentials" / "admin.pem")
        self.tls.load_cert_chain(folder / "credentials" / "admin.pem")

    def run(self, begin: float, end: float) -> dict[str, object]:
        found: dict[str, object] = {}
        self.await_nodes(begin)
        found["nodes_at"] = time.time()
        with ThreadPoolExecutor(8) as pool:
            found["thin_errors"] = [error for error in pool.map(self.make_thin_volume, range(self.plan.thin_volumes_on_a_loader)) if error]
        found["thin_at"] = time.time()
        steps = self.turn.steps
        self.start("small", begin, "--volumes", self.plan.clients_on_a_loader, "--size", "2MiB", "--client-skew", .25, "--by-volume",
                   "--rate", ",".join(str(step.rate) for step in steps), "--duration", ",".join(f"{step.seconds}s" for step in steps))
        self.start("video", begin, "--volumes", 1, "--size", "16MiB", "--mix", "editing", "--rate", VIDEO_RATE, "--duration", f"{self.turn.load_seconds}s")
        sleep_until(begin + self.turn.load_seconds)
        found["copies"] = self.copies()
        for name, child in zip(("small", "video"), self.children):
            try:
                child.wait(max(0, end - time.time()))
            except subprocess.TimeoutExpired:
                child.send_signal(signal.SIGKILL)
            output = (self.folder / f"{name}.json").read_text()
            notes = [line for line in (self.folder / f"{name}.log").read_text().splitlines() if child.wait() or "IOPS" not in line]
            found[name] = {"exited": child.wait(), "ended_at": time.time(), "result": json.loads(output or "null"), "notes": notes}
        return found

    def ask(self, question: str) -> Any:
        """Returns None if the manager gives no answer."""
        connection = http.client.HTTPSConnection(self.plan.managers[self.index % len(self.plan.managers)], ADMIN_PORT, context=self.tls, timeout=30)
        try:
            connection.request("POST", f"/v1/{question}", "{}", {"Content-Type": "application/json"})
            return json.load(connection.getresponse()).get("result")
        except (OSError, http.client.HTTPException):
            return None

    def await_nodes(self, deadline: float) -> None:
        wanted = len(self.plan.nodes()) - len(self.plan.managers)
        while time.time() < deadline:
            time.sleep(1)
            status = self.ask("status")
            if status and status["servers"]["reporting"] + status["gateways"]["reporting"] >= wanted:
                return

    def make_thin_volume(self, number: int) -> str:
        """Returns the error, if there was one."""
        made = subprocess.run([self.turn.program, "volume", "create", f"thin{self.index}-{number}", "--size", "25TiB", "--unit-size", "32GiB", "--open",
                               "--dir", self.folder], capture_output=True, text=True)
        return made.stderr if made.returncode else ""

    def start(self, name: str, begin: float, *options: object) -> None:
        gateways = self.plan.gateways[self.index::len(self.plan.loaders)]
        command = [self.plan.load_program, "bench", "load", "--dir", self.folder, "--json", "--keep", "--check", "light", "--prefix", f"{name}{self.index}",
                   "--credential", self.folder / "credentials" / "client.pem", "--gateways", ",".join(f"{host}:{NBD_PORT}" for host in gateways),
                   "--seed", self.index + 1, "--begin", datetime.fromtimestamp(begin - 1, UTC).isoformat(), *options]  # it starts on the next second
        with (self.folder / f"{name}.json").open("wb") as output, (self.folder / f"{name}.log").open("wb") as log:
            self.children.append(subprocess.Popen([str(word) for word in command], stdout=output, stderr=log))

    def copies(self) -> dict[str, list[str]]:
        """Each volume's servers, from which the report knows whom a fault touched. One machine asks once for all, after the load."""
        units = self.ask("placement") or [] if self.index == 0 else []
        return {unit["volume"]: unit["copies"] for unit in units if unit["volume"].startswith("small")}
