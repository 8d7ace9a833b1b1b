"""A unit on one copy, with a block that has rotted."""
from bare import *

def rot_second_block(L, primary):
    "Writes to the volume v and spoils its second block on the primary. Returns the client."
    c = L.nbd("g1", "v/t"); c.put(0, "first"); c.put(4096, "precious"); sleep(12)  # for a checkpoint
    with open(f"{L.dir}/nodes/{primary}/data-0", "r+b", buffering=0) as f:
        need(L.until(lambda: os.pread(f.fileno(), 8, 4096) == b"precious", 180), "the block is not in the first slot")
        os.pwrite(f.fileno(), b"rot", 4200); os.fsync(f.fileno())
    return c

def write_alone(L, c):
    need(L.until(lambda: c.write(20 * M, "alone") == 0, 180), "the primary does not write alone")
