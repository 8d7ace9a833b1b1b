#!/usr/bin/python3
"""One gateway's port drops to 1 MiB/s, and a plain client sends it 64 writes of 1 MiB at once.
The port could pass them in about half of the longest wait. --control leaves the port alone."""
import sys
from bare import *
N, L = 64, Lab()
L("volume", "create", "v", "--size", f"{N}MiB", "--unit-size", "4MiB")
c, data = L.nbd("g1", "v/desk"), os.urandom(M)
c.put(0, "first"); c.s.settimeout(200)
if "--control" not in sys.argv: L("lab", "throttle", "g1", "1MiB/s")
began = time.time()
try:
    for i in range(N): c.send(1, i * M, M, data)
    failed = sum(c.reply() != 0 for _ in range(N))
except (OSError, EOFError) as e: verdict(True, f"the connection failed: {e!r}")
verdict(failed, f"{failed} of {N} writes failed, and the last answer came after {time.time() - began:.0f} s")
