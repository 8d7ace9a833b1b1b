#!/usr/bin/python3
"""Two servers on default XFS are 60% full. Each folder is copied while they are stopped; `cp -a` shares the blocks, so it fits.
Plain overwrites then fill the disks, and reads and trims fail. With --bigalloc: no copy, but ext4 with 1 MiB clusters, which the server accepts, and
sparse writes. --control: no copy, or plain ext4. Needs root."""
from bare import *
from baddisk import *
import glob
big, control = "--bigalloc" in sys.argv, "--control" in sys.argv
L = Lab("--managers", "1", "--servers", "2", "--racks", "2", "--gateways", "1")
disks = put_on_disks(L, ["s1", "s2"], fs="ext4" if big else "xfs", size=600 << 20, mkfs=["-O", "bigalloc", "-C", "1048576"] if big and not control else [])
need(L.healthy(), "not healthy"); sleep(1); L("volume", "create", "v", "--size", "4GiB"); c = L.nbd("g1", "v"); c.put(0, "data")
free = lambda: [os.statvfs(d.at).f_bavail * 4096 >> 20 for d in disks.values()]
def burst(offs, n):
    for o in offs: c.send(1, o, n, blk("new") * (n // 4096))
    return [c.reply() for _ in offs]
errs = []
if big: errs = burst([i * M for i in range(1, 1025)], 4096)
else:
    for i in range(1, 300): need(burst([i * M], M) == [0], "no room")
    c.disc(); L("lab", "stop", "servers")
    for d in disks.values():
        if not control: names = glob.glob(d.at + "/*"); os.mkdir(d.at + "/before-upgrade"); sh("cp", "-a", *names, d.at + "/before-upgrade")
    L("lab", "start", "servers"); need(L.healthy(), "not healthy"); c = L.nbd("g1", "v"); say("MiB free:", free())
    for i in range(1, 300):
        errs = burst([i * M + k * 65536 for k in range(16)], 65536)
        if any(errs): break
say("errnos of the last writes:", {e: errs.count(e) for e in errs}, "MiB free:", free()); sleep(5)
got = c.read(0); c.send(4, M, 100 * M); trim = c.reply(); print(L("status", check=False))
if got != "data" or trim:
    L("lab", "kill", "servers"); L("lab", "start", "servers", check=False); sleep(4); say("after a restart:", open(L.dir + "/logs/s1.log").read().splitlines()[-1][:200])
verdict(got != "data" or trim, f"a read gives {got!r}, and a trim errno {trim}")
