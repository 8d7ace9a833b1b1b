#!/usr/bin/python3
"""A client streams reads through a gateway, whose port then narrows to 256 KiB/s. That makes a queue of about 30 s.
Nothing is cut, so another client's read of one block must wait for that queue, and not get EIO at the bare deadline."""
from bare import *

STREAMED = 8 * M


def stream(player: NBD) -> None:
    try:
        while True:
            player.send(0, 0, STREAMED)
            if player.reply() == 0:
                player.get(STREAMED)
    except (OSError, EOFError):
        pass


lab = Lab("--servers", "3")
for volume in "v", "film":
    lab("volume", "create", volume, "--size", "64MiB")
player, editor = lab.nbd("g1", "film/player"), lab.nbd("g1", "v/editor")
editor.put(0, "data")
player.send(1, 0, STREAMED, blk("film", STREAMED))
need(player.reply() == 0, "cannot fill the volume")
threading.Thread(target=stream, args=(player,), daemon=True).start()
sleep(1)
lab("lab", "throttle", "g1", "256KiB/s")
end = time.time() + 25
while time.time() < end:
    sleep(0.5)
    if (got := editor.read(0)) != "data":
        need(got == "errno 5", f"the read gave {got!r}")  # wrong data is not this bug
        verdict(True, "a read in the queue gave EIO")
    if error := editor.write(0, "data"):
        verdict(True, f"a write in the queue gave errno {error}")
verdict(False, "every request was served")
