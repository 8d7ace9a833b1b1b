#!/usr/bin/python3
"""A client keeps 768 reads of 4 KiB in flight over 24 servers, and its gateway's port then narrows to 128 KiB/s.
Nothing is cut, so the reads must wait for that queue, and not get EIO at the bare deadline."""
from bare import *

UNITS, DEPTH = 48, 768
errors: list[float] = []


def stream(player: NBD) -> None:
    try:
        while True:
            for i in range(DEPTH):
                player.send(0, i % UNITS * 4 * M + i // UNITS * 8192, 4096)
            for _ in range(DEPTH):
                if player.reply() == 0:
                    player.get(4096)
                else:
                    errors.append(time.time())
    except (OSError, EOFError):
        pass


lab = Lab("--servers", "24")
lab("volume", "create", "film", "--size", "192MiB", "--unit-size", "4MiB")
player = lab.nbd("g1", "film/player")
for unit in range(UNITS):
    player.send(1, unit * 4 * M, M // 8, blk("film", M // 8))
    need(player.reply() == 0, "cannot fill the volume")
threading.Thread(target=stream, args=(player,), daemon=True).start()
sleep(1)
lab("lab", "throttle", "g1", "128KiB/s")
narrowed = time.time()
if lab.until(lambda: errors, 25):
    verdict(True, f"a read in the queue gave EIO after {errors[0] - narrowed:.0f} s")
verdict(False, "no read failed")
