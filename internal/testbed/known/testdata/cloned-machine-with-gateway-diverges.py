#!/usr/bin/python3
"""A machine that runs a server with an only copy and a gateway is cut off, and a clone of its disk is booted afresh (as a hypervisor's failover does).
No disk is put back: the clone has every write made until then. No read may be stale. --control clones the server only. Needs root."""
from island import *
control = "--control" in sys.argv
L = Lab("--servers", "2", "--racks", "2", "--gateways", "2")
L("volume", "create", "v", "--size", "16MiB", "--unit-size", "16MiB")
def put(text): w = L.nbd("g2", "v/writer"); e = w.write(0, text); w.disc(); return e
need(put("zero") == 0, "write"); L("lab", "kill", "s2"); need(put("old") == 0, "write"); sleep(3)
reader = L.nbd("g1", "v/reader"); need(reader.read(0) == "old", "no first read")
clone_island(L, with_gateway=not control)
e = put("new"); say(L("status", check=False))
if e: verdict(False, f"the clone is held back: a write gets errno {e}")
got = reader.read(0)
verdict(got == "old", f"the clone acknowledged 'new', and a later read through the original gateway gives {got!r}")
