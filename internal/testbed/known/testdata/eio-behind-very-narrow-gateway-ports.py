#!/usr/bin/python3
"""All three gateways' ports drop to 1 MiB/s (or a rate given; `g1` narrows only the one in use), while nine workstations each read or write one 8 MiB frame at a time.
Nothing is cut, so requests should only queue. --control sends the same load as plain NBD clients."""
import sys
from bare import *
import collections
rate, N = next((a for a in sys.argv[1:] if a[0].isdigit()), "1MiB/s"), 9; L = Lab(); W, done, frame = [], [], os.urandom(M) * 8
for i in range(N):
    L("volume", "create", f"v{i}", "--size", "16MiB", "--unit-size", "16MiB"); g = f"g{i % 3 + 1}"
    c = L.nbd(g, f"v{i}") if "--control" in sys.argv else NBD(L.attach(f"v{i}", f"a{i}", "--gateway", g)[1], f"v{i}")
    c.send(1, 0, 8 * M, frame); need(c.reply() == 0, "no first write"); W.append(c)
L("lab", "throttle", "g1" if "g1" in sys.argv else "gateways", rate)
def work(i, c):
    f = c.s.makefile("rb")
    try:
        while True:
            t = time.time(); c.send(1, 0, 8 * M, frame) if i % 2 else c.send(0, 0, 8 * M); e = struct.unpack(">IIQ", f.read(16))[1]
            if not e and not i % 2: f.read(8 * M)
            done.append((e, round(time.time() - t), "write" if i % 2 else "read")); sleep(max(0, 2 - (time.time() - t)))
    except (OSError, struct.error): pass
for a in enumerate(W): threading.Thread(target=work, args=a, daemon=True).start()
L.until(lambda: any(d[0] for d in done), 125); sleep(1); done = list(done)
say(dict(collections.Counter(d["action"] for d in L.js("decisions"))))
failed = [d[1:] for d in done if d[0]]
verdict(failed, f"{len(done) - len(failed)} requests were served (longest wait {max((d[1] for d in done if not d[0]), default=0)} s), and these got EIO: {failed}")
