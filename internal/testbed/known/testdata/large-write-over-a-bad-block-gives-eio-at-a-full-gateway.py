"""A unit is on one copy, whose second block has rotted. Nine clients fill the gateway's shared pool with 32 MiB reads of a unit with no route.
An 8 MiB write that begins at the bad block has a route, and would mend it. --control: it begins one block earlier."""
from rot import *
L = Lab("--servers", "4", "--racks", "2", "--gateways", "1"); L("volume", "create", "v", "--size", "64MiB"); P, S = L.unit("v")["copies"]
L("volume", "create", "d", "--size", "2GiB", "--unit-size", "64MiB"); us = L.js("placement", "--all", "--volume", "d")
dead = next((i for i, u in enumerate(us) if S in u["copies"] and P not in u["copies"]), None)
if dead is None: verdict(False, "this placement has no unit that can lose its route while the primary runs")
c = rot_second_block(L, P)
L("lab", "kill", ",".join(us[dead]["copies"])); write_alone(L, c)
def hoard(h):
    try:
        while True: h.send(0, dead * 64 * M, 32 * M); sleep(4)
    except OSError: pass
for i in range(9): threading.Thread(target=hoard, args=(L.nbd("g1", f"d/r{i}"),), daemon=True).start()
sleep(2); t = time.time(); c.send(1, 0 if "--control" in sys.argv else 4096, 8 * M, b"n" * (8 * M)); e = c.reply(); t = time.time() - t
verdict(e, f"the 8 MiB write gave errno {e} after {t:.1f} s")
