"""24 workstations each wait with 48 reads of 1 MiB that have a bad block in the middle, whose other copy is away. They should get EIO at the deadline.
--control: the bad block is the first of the range."""
from rot import *
threading.excepthook = lambda _: None
L = Lab("--servers", "2", "--racks", "2", "--gateways", "1"); L("volume", "create", "v", "--size", "64MiB"); P, S = L.unit("v")["copies"]
c = rot_second_block(L, P)
L("lab", "kill", S); write_alone(L, c)
W = [NBD(L.attach("v", f"a{i}")[1], "v") for i in range(24)]; got = []; off = 4096 * ("--control" in sys.argv)
def run(w):
    for _ in range(48): w.send(0, off, M - off)
    for _ in range(48): e = w.reply(); got.append(e); e or w.get(M - off)
for w in W: threading.Thread(target=run, args=(w,), daemon=True).start()
verdict(not L.until(lambda: len(got) == 1152, 45), f"{1152-len(got)} of 1152 reads still wait")
