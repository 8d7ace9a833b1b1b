#!/usr/bin/python3
"""Three workstations with attach and one plain client run the same large reads and writes, on a lab that has one core.
They should get like shares. It fails if the plain client gets over five times a workstation's. Needs fio."""
from bare import *

os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
lab = Lab("--servers", "4", "--gateways", "2")
for i in range(4):
    lab("volume", "create", f"v{i}", "--size", "64MiB")
uris = [f"nbd+unix:///v{i}?socket={lab.attach(f'v{i}', f'edit{i}')[1]}" for i in range(3)]
uris.append(f"nbd://{lab.nodes['g2']['nbd']}/v3/plain")
load = "--ioengine=nbd --rw=randrw --rwmixread=70 --bsrange=256k-4m --iodepth=8 --size=64m --time_based --runtime=30"
jobs = [flag for uri in uris for flag in ("--name=client", "--uri=" + uri)]
report = lab.dir + "/report"
fio = subprocess.run(["fio", "--output-format=json", "--output=" + report, *load.split(), *jobs], capture_output=True)
need(fio.returncode == 0, fio.stderr)
text = open(report).read()
results = json.loads(text[text.index("{"):])["jobs"]
moved = [(job["read"]["io_bytes"] + job["write"]["io_bytes"]) // M for job in results]
longest = max(job[op]["clat_ns"]["max"] for job in results for op in ("read", "write")) / 1e9
verdict(moved[3] > 5 * min(moved), f"the workstations moved {moved[:3]} MiB and the plain client {moved[3]}; one waited {longest:.0f} s")
