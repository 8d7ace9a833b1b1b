#!/usr/bin/env python3
"""film.py BINARY plays a film from disk through each fault, while another client records, and counts the late frames.

It runs a lab under $TMPDIR. The player is fio, which reads 24 frames of 4 MiB a second, with none read ahead, and checks
each. A frame is late if it takes longer than it lasts.
"""
import os
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from stripes import Lab

FRAME_MS = 1000 / 24
FILM = ["--bs=4M", "--size=768M"]
HOLD_SECONDS = 3

Fault = Callable[[Lab], None]


def between(begin: str, end: str, seconds: float = HOLD_SECONDS) -> Fault:
    def inflict(lab: Lab) -> None:
        lab.do("lab", *begin.split())
        time.sleep(seconds)
        lab.do("lab", *end.split())
    return inflict


def stutter(lab: Lab) -> None:
    for _ in range(5):
        between("pause s4", "resume s4", 0.1)(lab)
        time.sleep(0.6)


FAULTS: dict[str, Fault] = {
    "none": lambda lab: None,
    "link": between("cut s1 g1", "heal"),
    "server": between("cut s2 gateways", "heal"),
    "gateway": between("cut r1,r2 g1", "heal"),
    "many-to-many": between("cut r2,r3 g1,g2", "heal"),
    "server-to-server": between("cut s3 servers", "heal"),
    "killed": between("kill s1", "start s1"),
    "isolated": between("cut s2 all", "heal"),
    "paused": between("pause s3", "resume s3"),
    "stutters": stutter,
    "rack-paused": between("pause r2", "resume r2"),
    "tenth-port": between("throttle s6 2MiB/s", "throttle s6 off"),
}


def drop_caches(lab: Lab) -> None:
    for node in lab.ask("lab", "nodes"):
        for path in Path(node["dir"]).glob("data-*"):
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def await_calm(lab: Lab) -> None:
    lab.await_whole()
    while lab.ask("status")["verdicts"]:
        time.sleep(0.1)


def play(lab: Lab, fault: Fault) -> list[float]:
    """Returns how many milliseconds each frame took."""
    await_calm(lab)
    drop_caches(lab)
    fio = lab.start_fio([("film", "read"), ("take", "write")], *FILM, "--rate_iops=24,2", "--runtime=6")
    time.sleep(1)
    fault(lab)
    lab.finish(fio)
    log = next(Path(lab.folder).glob("read_lat.*.log"))
    return [int(line.split(",")[1]) / 1e6 for line in log.read_text().splitlines()]


def main(binary: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        lab = Lab(binary, folder)
        try:
            lab.do("up", "--detach")
            for name in "film", "take":  # each frame is on other servers than the last, so the film meets every fault
                lab.do("volume", "create", name, "--size", "768MiB", "--unit-size", "64MiB", "--stripe", "4MiB")
            lab.finish(lab.start_fio([("film", "write")], *FILM, "--iodepth=2"))
            for name, fault in FAULTS.items():
                frames = play(lab, fault)
                print(f"{name}: {sum(ms > FRAME_MS for ms in frames)} of {len(frames)} late, slowest {max(frames):.0f} ms", flush=True)
        finally:
            lab.do("down")


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
