#!/usr/bin/env python3
"""stripes.py BINARY [FLAG...] measures volumes that are created with these flags, such as `--stripe 4MiB`.

It runs a lab of twelve servers under $TMPDIR, and needs fio, which checks every block that it reads. It prints one line:
the MiB/s of streams on open ports and on ports of 10 MiB/s, and then the stalls of paced streams while servers pause or are cut off.
"""
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

FRAME_MS = 42


class Lab:
    def __init__(self, binary: str, folder: str) -> None:
        self.binary, self.folder = binary, folder

    def do(self, *args: str) -> str:
        return subprocess.run([self.binary, "--dir", self.folder + "/lab", *args], check=True, stdout=subprocess.PIPE, text=True).stdout

    def ask(self, *args: str) -> Any:
        return json.loads(self.do(*args, "--json"))

    def start_fio(self, jobs: list[tuple[str, str]], *options: str) -> "subprocess.Popen[bytes]":
        """Each job is a volume, and "read" or "write"."""
        gateways = [n["nbd"] for n in self.ask("lab", "nodes") if n["role"] == "gateway"]
        command = ["fio", "--output-format=json", "--output=fio.json", "--ioengine=nbd", "--bs=1M", "--group_reporting",
                   "--verify=crc32c", "--verify_state_save=0", *options]
        for i, (volume, way) in enumerate(jobs):
            command += [f"--name={i}", f"--uri=nbd://{gateways[i % len(gateways)]}/{volume}/{way}{i}",
                        f"--rw={way}", f"--do_verify={int(way == 'read')}", f"--write_lat_log={way}"]
        for old in Path(self.folder).glob("*.log"):
            old.unlink()
        return subprocess.Popen(command, cwd=self.folder, stdout=subprocess.DEVNULL)

    def finish(self, fio: "subprocess.Popen[bytes]") -> Any:
        failed = fio.wait() != 0
        text = Path(self.folder, "fio.json").read_text()
        if failed:
            sys.exit(f"{fio.args!r} failed: {text[:1000]}")
        return json.loads(text[text.index("{"):])["jobs"][0]

    def rate(self, way: str, streams: int, depth: int, *options: str) -> str:
        result = self.finish(self.start_fio([("clip", way)] * streams, "--size=1G", f"--iodepth={depth}", *options))
        return f"{result[way]['bw_bytes'] / 2**20:.0f}"

    def await_whole(self) -> None:
        while self.ask("status")["units"]["degraded"]:
            time.sleep(0.1)


def throughput(lab: Lab) -> str:
    text = f"open: write {lab.rate('write', 1, 16)}, read {lab.rate('read', 1, 16, '--loops=2')}"
    lab.do("lab", "throttle", "servers", "10MiB/s")
    timed = ["--time_based", "--runtime=4", "--ramp_time=1"]
    text += f"; capped: read {lab.rate('read', 1, 16, *timed)}, 48 deep {lab.rate('read', 1, 48, *timed)}"
    text += f", ten readers {lab.rate('read', 10, 4, *timed)}, write {lab.rate('write', 1, 24, *timed)}"
    lab.do("lab", "throttle", "all", "off")
    lab.await_whole()
    return text


def stalls(lab: Lab, volumes: list[str]) -> str:
    """Half the volumes are played, and half recorded, at 24 frames of 1 MiB a second. Every server has one fault."""
    half = len(volumes) // 2
    lab.finish(lab.start_fio([(v, "write") for v in volumes[:half]], "--size=96M", "--iodepth=8"))
    jobs = [(v, "read" if i < half else "write") for i, v in enumerate(volumes)]
    fio = lab.start_fio(jobs, "--size=96M", "--rate_iops=24", "--time_based", "--runtime=26")
    began = time.monotonic()
    for i in range(1, 13):
        time.sleep(max(0, began + 2 * i - time.monotonic()))
        lab.await_whole()
        fault, mend = (["pause", f"s{i}"], ["resume", f"s{i}"]) if i % 2 else (["cut", f"s{i}", "gateways"], ["heal"])
        lab.do("lab", *fault)
        time.sleep(1)
        lab.do("lab", *mend)
    lab.finish(fio)
    texts = []
    for way in "read", "write":
        lines = [line for log in Path(lab.folder).glob(way + "_lat.*.log") for line in log.read_text().splitlines()]
        waits = [int(line.split(",")[1]) / 1e6 for line in lines]
        texts.append(f"{sum(ms > FRAME_MS for ms in waits)} late {way}s, worst {max(waits):.0f} ms")
    return ", ".join(texts)


def in_lab(volumes: list[str], measure: Any) -> str:
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(sys.argv[1], folder)
        try:
            lab.do("up", "--detach", "--servers", "12")
            for name in volumes:
                lab.do("volume", "create", name, "--size", "2TB", *sys.argv[2:])
            return str(measure(lab))
        finally:
            lab.do("down")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    paced = [f"paced{i}" for i in range(8)]
    print(*sys.argv[2:], "|", in_lab(["clip"], throughput), "|", in_lab(paced, lambda lab: stalls(lab, paced)))
