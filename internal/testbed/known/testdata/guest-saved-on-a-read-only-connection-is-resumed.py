#!/usr/bin/python3
"""A guest with a start loses its connection. Its volume is released, and another client writes. The guest reconnects, gets a read-only export, and is saved, with DISC.
Resumed under a new start, it writes over the other's block. With --control it keeps its first connection until it is saved."""
from bare import *
L = Lab("--servers", "2", "--racks", "2", "--gateways", "2"); L("volume", "create", "v", "--size", "16MiB")
a = L.nbd("g1", "v/guest/own/first"); a.put(0, "guest"); L("volume", "release", "v", "--no-bar", "--yes")
o = L.nbd("g2", "v/other", "127.0.0.9"); o.put(0, "other"); o.disc()
if "--control" not in sys.argv: a.close(); sleep(.5); a = L.nbd("g1", "v/guest/own/first"); need(a.ro, "the outdated guest may write")
a.disc(); sleep(1); b = L.nbd("g1", "v/guest/own/second"); e = b.tried(0, "old cache"); got = L.nbd("g2", "v/reader", "127.0.0.9").read(0)
verdict(got != "other", f"the resumed guest's write gave {e}, and the block reads {got!r}")
