#!/usr/bin/python3
"""48 clients each send one burst of 16,000 small reads, spread over 64 units, through one gateway.
Nothing has failed, so the reads must only wait, and not get EIO."""
from bare import *

CLIENTS, READS, UNITS, SIZE = 48, 16000, 64, 512
served: list[int] = [0] * CLIENTS
errors: list[float] = []


def burst(index: int, client: NBD) -> None:
    offsets = (n % UNITS * 16 * M + n // UNITS * 4096 for n in range(READS))
    requests = b"".join(struct.pack(">IHHQQI", 0x25609513, 0, 0, n, at, SIZE) for n, at in enumerate(offsets))
    threading.Thread(target=client.s.sendall, args=(requests,), daemon=True).start()
    replies = client.s.makefile("rb", 1 << 18)
    try:
        for _ in range(READS):
            if struct.unpack(">IIQ", replies.read(16))[1]:
                errors.append(time.time())
            else:
                replies.read(SIZE)
                served[index] += 1
    except (OSError, struct.error):
        pass


lab = Lab()
for i in range(CLIENTS):
    lab("volume", "create", f"v{i}", "--size", "1GiB", "--unit-size", "16MiB")
clients = [lab.nbd("g1", f"v{i}") for i in range(CLIENTS)]
began = time.time()
for i, client in enumerate(clients):
    threading.Thread(target=burst, args=(i, client), daemon=True).start()
lab.until(lambda: errors or sum(served) == CLIENTS * READS, 120)
outcome = f"after {time.time() - began:.0f} s, {sum(served)} of {CLIENTS * READS} reads were served, and {len(errors)} got EIO"
failed = sum(served) < CLIENTS * READS
lab("lab", "kill", "all")
verdict(failed, outcome)
