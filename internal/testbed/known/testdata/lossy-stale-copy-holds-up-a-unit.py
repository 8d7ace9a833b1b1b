#!/usr/bin/python3
"""Rack r1 is cut off until its units are on one copy in clean racks. It then loses half of its packets for 70 s.
Right: no write fails or takes 10 s."""
from bare import *
N, L, slow, began = 6, Lab(), [], 0
def work(c, u, at):
    try:
        while True:
            t = time.time(); c.send(1, at, 65536, b"x" * 65536); e = c.reply()
            if began and t > began and (e or time.time() - t >= 10): slow.append((u, round(time.time() - t), e))
            sleep(.1)
    except (OSError, EOFError): pass
L("volume", "create", "v", "--size", f"{N}MiB", "--unit-size", "1MiB", "--shared")
for g in 1, 2, 3:
    for u in range(N): threading.Thread(target=work, args=(L.nbd(f"g{g}", "v", f"127.0.{u + 1}.{g}"), u, u * M + g * 65536), daemon=True).start()
sleep(3); need(L.until(L.healthy, 60), "not healthy")
L("lab", "cut", "r1", "all"); sleep(5)
L("lab", "heal"); L("lab", "cut", "r1", "all", "--loss", "50")
began = time.time(); sleep(70)
verdict(slow, f"writes that failed or took 10 s (unit, seconds, errno): {sorted(set(slow))}")
