#!/usr/bin/python3
"""24 clients read and write 32 MiB at a time as fast as they can, so that some wait for the gateway's memory. The gateway is paused for 6 s.
When it resumes it takes its own pause for theirs, and hangs up on clients that never stopped. --control pauses it for 3 s."""
import collections
from bare import *
CLIENTS, SIZE, PAUSE = 24, 32 * M, 3 if "--control" in sys.argv else 6
lab = Lab(); lab("volume", "create", "v", "--size", "256MiB", "--shared")
seen, data = collections.Counter(), os.urandom(SIZE)
def run(i):
    c, space = lab.nbd("g1", f"v/c{i}"), bytearray(SIZE)
    c.s.settimeout(None)
    try:
        while True:
            if i % 2: c.send(1, i % 8 * SIZE, SIZE); c.s.sendall(data)
            else: c.send(0, i % 8 * SIZE, SIZE)
            e = c.reply(); left = memoryview(space)[:0 if e or i % 2 else SIZE]
            while len(left): left = left[c.s.recv_into(left) or c.get(1):]
            seen["errors" if e else "served"] += 1
    except (OSError, EOFError): seen["dropped"] += 1
for i in range(CLIENTS): threading.Thread(target=run, args=(i,), daemon=True).start()
need(lab.until(lambda: seen["served"] > 2 * CLIENTS) and not seen["dropped"], f"the load does not run cleanly: {seen}")
for pauses in range(1, 6):
    lab("lab", "pause", "g1"); sleep(PAUSE); lab("lab", "resume", "g1"); sleep(3)
    if seen["dropped"]: break
got = dict(seen); print("".join([l for l in open(f"{lab.dir}/logs/g1.log") if "hanging up" in l][:2]), end="")
verdict(got.get("dropped"), f"after {pauses} pauses of {PAUSE} s, the gateway had hung up on {got.get('dropped', 0)} of {CLIENTS} clients; {got['served']} requests were served and {got.get('errors', 0)} failed")
