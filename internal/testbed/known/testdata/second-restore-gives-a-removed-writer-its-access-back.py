#!/usr/bin/python3
"""While one of v's servers is down, a is taken off its writers. The managers are restored without the other server, and an unrelated reader is added.
That server returns for the manual's second restore, which should bring back the list that only it knew. But a is a writer again. --control adds no reader."""
from bare import *
A, B, C = "127.0.0.7", "127.0.0.8", "127.0.0.9"
L = Lab("--servers", "4", "--racks", "2", "--gateways", "1")
def restore(*gone):
    L("lab", "stop", "all", check=False); L("lab", "wipe", "managers")
    L("managers", "restore", L.dir + "/b.bak" if gone else L.dir + "/2.bak", "--settings", L.nodes["m1"]["settings"]); L("lab", "start", L.others(*gone), check=False)
    flags, said = ["--gone", ",".join(gone), "--yes"] if gone else [], []
    need(L.until(lambda: said.append(L("managers", "finish-restore", *flags, check=False)) or "was rebuilt" in said[-1], 60), "the restore did not finish"); sleep(5); print(said[-1])
L("volume", "create", "v", "--size", "16MiB", "--writers", f"{A}/32,{B}/32"); L("volume", "set", "v", "--shared"); L("managers", "backup", L.dir + "/b.bak")
first, second = L.unit("v")["copies"]; L("lab", "stop", second); sleep(3)
L("volume", "access", "v", "--remove", f"{A}/32"); b = L.nbd("g1", "v", B); b.put(0, "written after a's removal"); b.disc(); sleep(2)
restore(first)
if "--control" not in sys.argv: L("volume", "access", "v", "--add-reader", f"{C}/32")
sleep(1); L("managers", "backup", L.dir + "/2.bak"); restore()
for w in L.js("status")["waits"]: L(*w["command"].split()[1:], "--yes")
need(L.healthy() and L.nbd("g1", "v", B).read(0) == "written after a's removal", "the returned copy is not served"); print(L("volume", "show", "v"))
try: a = NBD(L.nodes["g1"]["nbd"], "v", A); got = a.read(0), a.tried(0, "a's")
except OSError: got = None
verdict(got, f"the removed client gets (read, errno of a write) {got}" if got else "the removed client is refused")
