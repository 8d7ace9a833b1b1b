#!/usr/bin/python3
"""Every node of a fleet that is short of CPU is killed, and all start at once while clients reconnect. The fleet serves
that load with CPU to spare before the cut, but afterwards its surveys and dials feed each other and it never recovers.
--control leaves the cut out."""
import asyncio, collections, os, random, struct, subprocess, sys, time
from concurrent.futures import ThreadPoolExecutor
from bare import *
env = lambda k, d: type(d)(os.environ.get(k, d))
SERVERS, GATEWAYS, CORES, VOLUMES, CLIENTS, WATCH = env("SERVERS", 120), env("GATEWAYS", 36), env("CORES", 3), 60, env("CLIENTS", 720), env("WATCH", 90)
CONTROL, UNITS = "--control" in sys.argv, 128
cores = sorted(os.sched_getaffinity(0)); need(len(cores) > CORES, f"it needs {CORES + 1} cores")
os.sched_setaffinity(0, cores[:CORES])
lab = Lab("--racks", "6", "--servers", str(SERVERS), "--gateways", str(GATEWAYS))
os.sched_setaffinity(0, cores[CORES:])
with ThreadPoolExecutor(8) as p: list(p.map(lambda i: lab("volume", "create", f"v{i}", "--size", f"{UNITS * 16}MiB", "--unit-size", "16MiB"), range(VOLUMES)))
gateways = [n for n in lab.nodes if n[0] == "g"]
seen = collections.Counter()

async def client(i):
    "Reads one block every 2 s, and reconnects when it must."
    host, port = lab.nodes[gateways[i % GATEWAYS]]["nbd"].split(":"); name = f"v{i % VOLUMES}/c{i}".encode()
    while True:
        w = None
        try:
            r, w = await asyncio.open_connection(host, port); await r.readexactly(18)
            w.write(struct.pack(">I8sIII", 3, b"IHAVEOPT", 7, len(name) + 6, len(name)) + name + b"\0\0")
            while True:
                _, _, t, n = struct.unpack(">QIII", await r.readexactly(20)); await r.readexactly(n)
                if t == 1: break
                if t >> 31: raise OSError
            while True:
                await asyncio.sleep(random.expovariate(.5)); began = time.time()
                w.write(struct.pack(">IHHQQI", 0x25609513, 0, 0, 1, random.randrange(UNITS) * 16 * M, 4096))
                e = struct.unpack(">IIQ", await r.readexactly(16))[1]
                if not e: await r.readexactly(4096)
                seen["EIO" if e else "prompt" if time.time() - began < 1 else "late"] += 1
        except (OSError, EOFError): await asyncio.sleep(.5 + random.random())
        finally:
            if w: w.close()

def idle(): return sum(int(l.split()[4]) for l in open("/proc/stat") if l.split()[0] in [f"cpu{c}" for c in cores[:CORES]]) / 100
def memory():
    try: return sum(int(l.split()[1]) for n in lab.js("lab", "nodes") if n.get("pid") for l in open(f"/proc/{n['pid']}/status") if l.startswith("RssAnon")) / M
    except OSError: return 0
async def look(what, t=5):
    seen.clear(); before = idle(); await asyncio.sleep(t); got = dict(seen); busy = CORES - (idle() - before) / t
    gib = await asyncio.to_thread(memory)
    say(f"{what}: in {t} s {got}, {busy:.1f} of {CORES} cores busy, {gib:.1f} GiB")
    return got.get("prompt", 0) >= .8 * CLIENTS / 2 * t, got, gib
async def main():
    tasks = [asyncio.create_task(client(i)) for i in range(CLIENTS)]
    await asyncio.sleep(3)
    need((await look("before the cut"))[0] or (await look("before the cut"))[0], "the fleet does not carry the load even before the cut")
    if not CONTROL:
        for step in "kill", "start": await asyncio.to_thread(lab, "lab", step, "all")
    back = time.time(); say("every node is running again")
    good = 0
    while time.time() - back < WATCH:
        ok, got, gib = await look("after the cut"); good = good + 1 if ok else 0
        if good == 2: return False, f"service was whole again {time.time() - back - 10:.0f} s after the last node started"
        if gib > env("MOST_GIB", 12.): break
    print(await asyncio.to_thread(lambda: "\n".join(l[:170] for l in lab("status", check=False).split("\n")[:9])))
    return True, f"{time.time() - back:.0f} s after the last node started, with no fault in the network, {got.get('prompt', 0)} of {CLIENTS * 5 // 2} reads in 5 s were answered within 1 s, and the nodes took {gib:.1f} GiB"
bad, text = asyncio.run(main())
lab("lab", "kill", "all"); verdict(bad, text)
