#!/usr/bin/python3
"""48 clients each send one burst of 16,000 small reads, within the limits of nbd.md, to a cluster with no fault. The gateway then spends
its time looking through the reads that wait, and they get EIO or no answer in 120 s. --control sends the same reads 128 at a time."""
import collections
from bare import *
CLIENTS, READS, UNITS, SIZE, LIMIT = 48, 16000, 64, 512, 135
DEPTH = 128 if "--control" in sys.argv else READS
lab = Lab()
for i in range(CLIENTS): lab("volume", "create", f"v{i}", "--size", "1GiB", "--unit-size", "16MiB")
conns = [lab.nbd("g1", f"v{i}") for i in range(CLIENTS)]
seen = [collections.Counter() for _ in conns]
def run(c, seen):
    c.s.settimeout(None); replies = c.s.makefile("rb", 1 << 18)
    heads = [struct.pack(">IHHQQI", 0x25609513, 0, 0, n, n % UNITS * 16 * M + n // UNITS * 4096, SIZE) for n in range(READS)]
    try:
        for at in range(0, READS, DEPTH):
            threading.Thread(target=c.s.sendall, args=(b"".join(heads[at:at + DEPTH]),), daemon=True).start()
            for _ in heads[at:at + DEPTH]:
                e = struct.unpack(">IIQ", replies.read(16))[1]
                if not e: replies.read(SIZE)
                seen[e] += 1
    except (OSError, struct.error): pass
threads = [threading.Thread(target=run, args=a, daemon=True) for a in zip(conns, seen)]
began = time.time()
for t in threads: t.start()
def count(): return sum(s[0] for s in seen), sum(n for s in seen for e, n in list(s.items()) if e)
shown = 0
while any(t.is_alive() for t in threads) and time.time() - began < LIMIT and not count()[1]:
    sleep(.2)
    if time.time() - began > shown + 15: shown += 15; say("%d served, %d failed" % count())
sleep(.5); served, failed = count(); left = CLIENTS * READS - served - failed
print("\n".join(lab("status", check=False).split("\n")[2:10]))
lab("lab", "kill", "all")
verdict(failed or left, f"after {time.time() - began:.0f} s with no fault, {served} reads were served, {failed} got EIO and {left} had no answer")
