#!/usr/bin/python3
"""Three servers, and a unit that fills 51% of a disk. One server is away until its copy is rebuilt on the third. That one dies, and the first returns.
Its old copy is deleted only once the unit has two copies, and no second copy is made because the old one takes the room. The unit stays on one copy.
With --many there are 13 units of 32 MiB, which fill 81%. With --control the first server returns before the third dies, so that its old copy has gone."""
from bare import *
many, control = "--many" in sys.argv, "--control" in sys.argv
L = Lab("--servers", "3", "--racks", "3", "--gateways", "1", "--capacity", "512MiB")
L("settings", "set", "rebuild-after=10s", "cooldown=1s")  # only to save time
L("lab", "stop", "s3"); sleep(4)
L("volume", "create", "v", "--size", "416MiB", "--unit-size", "32MiB" if many else "512MiB"); L("lab", "start", "s3")
def on(*pair): return all(set(u["copies"]) == set(pair) for u in L.js("placement", "--all")) and L.healthy(.1)
need(L.until(lambda: on("s1", "s2")), "not on s1 and s2"); c = L.nbd("g1", "v")
for i in range(0, 416 if many else 260, 4): c.send(1, i * M, 4 * M, blk("data", 4 * M)); need(c.reply() == 0, "no room for the data")
c.disc(); sleep(2); L("lab", "stop", "s2"); need(L.until(lambda: on("s1", "s3"), 90), "no rebuild")
if control: L("lab", "start", "s2"); sleep(8)
L("lab", "kill", "s3"); sleep(4)
if not control: L("lab", "start", "s2")
ok = L.until(lambda: on("s1", "s2"), 45); print(L("status", check=False), L("node", "list"))
if not ok:
    for command in ("node", "discard-aside", "s2", "--yes"), ("node", "disk-lost", "s3", "--yes"), ("lab", "stop", "s2"), ("lab", "start", "s2"):
        say(*command, "->", L(*command, check=False).strip())
    ok = L.until(lambda: on("s1", "s2"), 15); say("node remove s3 ->", L("node", "remove", "s3", "--yes", check=False).strip())
if not ok:
    L("settings", "set", "full-percent=100"); say("full-percent=100 gets it out:", L.until(lambda: on("s1", "s2"), 15))
verdict(not ok, "the data has two copies" if ok else "the data stayed on one copy, though s2 is up and holds only its own old copy")
