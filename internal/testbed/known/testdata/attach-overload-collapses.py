#!/usr/bin/python3
"""50 workstations each keep 64 MiB of writes in flight through `attach`, to servers whose ports are narrow but healthy. The writes only have to queue, yet they are sent
again through other gateways, which grow without bound, until nothing is served or they get EIO. --control sends them straight to the gateways."""
import collections, urllib.request
from bare import *
CLIENTS, DEPTH, LASTS, MOST, STILL = 50, 64, 70, 2560, 20 # MOST is in MiB: a gateway's limit is 1,024
lab = Lab(); conns = []
for i in range(CLIENTS):
    lab("volume", "create", f"v{i}", "--size", "256MiB")
    conns.append(lab.nbd(f"g{i % 3 + 1}", f"v{i}") if "--control" in sys.argv else NBD(lab.attach(f"v{i}", f"a{i}")[1], f"v{i}"))
    conns[-1].put(0, "mine")
lab("lab", "throttle", "servers", "20MiB/s"); sleep(1)
seen, data = [collections.Counter() for _ in conns], os.urandom(M)
def quietly(f, *a):
    def run():
        try: f(*a)
        except (OSError, EOFError): pass
    threading.Thread(target=run, daemon=True).start()
def write(i, room):
    sleep(i * .1)
    for n in range(1 << 30): room.acquire(); conns[i].send(1, n % 16 * 16 * M + n // 16 % 4 * M, M, data)
def read(i, room):
    while True: seen[i][conns[i].reply()] += 1; room.release()
for i in range(CLIENTS): room = threading.Semaphore(DEPTH); quietly(write, i, room); quietly(read, i, room)
def count(): return sum(s[0] for s in seen), sum(n for s in seen for e, n in list(s.items()) if e)
def memory(): return [next(int(l.split()[1]) >> 10 for l in open(f"/proc/{lab.nodes[g]['pid']}/status") if l.startswith("VmHWM")) for g in ("g1", "g2", "g3")]
began = moved = time.time(); shown = served = failed = still = most = 0
while time.time() - began < LASTS and not failed and most < MOST and still < STILL:
    sleep(.2); before, (served, failed), most = served, count(), max(memory())
    if served > before: moved = time.time()
    still = max(still, time.time() - moved)
    if time.time() - began > shown + 10: shown += 10; say(f"{served} served, {failed} failed; the gateways' MiB:", memory())
took = time.time() - began
say("verdicts and degraded writes:", sum(w in l for l in lab("decisions").split("\n") for w in ("degrade", "mark-down", "fence", "slow")))
metric = lambda n, name: float(next(l for l in urllib.request.urlopen(f"http://{lab.nodes[n]['health']}/metrics").read().decode().split("\n") if l.startswith(name)).split()[1])
say("the servers took %d writes, of which %d were duplicates;" % tuple(sum(metric(f"s{i}", f"causeway_server_{k}_total") for i in range(1, 7)) for k in ("writes", "duplicate_writes")),
    "`attach` sent the gateways %d" % sum(metric(f"g{i}", "causeway_gateway_forwarded_total") for i in range(1, 4)))
lab("lab", "kill", "all")
verdict(failed or most >= MOST or still >= STILL, f"in {took:.0f} s with every link up, {served} writes were served and {failed} got EIO; for {still:.0f} s none was served; a gateway took {most} MiB")
