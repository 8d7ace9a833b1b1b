#!/usr/bin/python3
"""A drain moves a unit with two sound copies to an empty server whose port is bad. The unit's writers are then held to half of that
port's speed, for as long as the move lasts, and no verdict or time-out gives the target up.
[RATE] is the target's port, 20mbit by default; or [N%] is its packet loss. --control drains to a sound server."""
import random
from bare import *
threading.excepthook = lambda a: None
bad = ([a for a in sys.argv[1:] if a[0] != "-"] + ["20mbit"])[0]
lab = Lab("--servers", "3", "--gateways", "1")
lab("volume", "create", "v", "--size", "128MiB", "--unit-size", "128MiB"); sleep(1)
P, S = lab.unit("v")["copies"]; T, = {"s1", "s2", "s3"} - {P, S}
c = lab.nbd("g1", "v"); data = b"x" * M
for i in range(128): c.send(1, i * M, M, data); need(c.reply() == 0, "the volume was not filled")
sent, done = {}, []
def load():
    "16 writes of 1 MiB in flight, 45 MiB/s at most, to the unit's first 4 MiB."
    for k in range(10**9):
        sent[k] = time.time(); c.s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, k, random.randrange(4) * M, M) + data); sleep(.02)
        if len(sent) == 16: _, e, h = struct.unpack(">IIQ", c.get(16)); done.append((time.time() - sent.pop(h), e))
threading.Thread(target=load, daemon=True).start(); sleep(2)
if "--control" in sys.argv: pass
elif bad[-1] == "%": lab("lab", "cut", T, lab.others(T), "--loss", bad[:-1])
else: lab("lab", "throttle", T, bad)
lab("node", "drain", S, "--no-wait"); worst = 0
for _ in range(16):
    done.clear(); sleep(5); wait = max([w for w, _ in done] + [time.time() - t for t in list(sent.values())]); worst = max(worst, wait)
    say(f"{len(done) / 5:4.1f} MiB/s, longest wait {wait:4.1f} s, {sum(e != 0 for _, e in done)} errors, copies {lab.unit('v')['copies']}")
    if worst > 15 or T in lab.unit("v")["copies"]: break
print(lab("decisions", "--last", "3"), lab("status", check=False))
need(lab.unit("v")["copies"][0] == P, "the primary changed")
verdict(worst > 15, f"with both copies sound, the longest write took {worst:.1f} s")
