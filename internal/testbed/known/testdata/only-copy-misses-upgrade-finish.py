#!/usr/bin/python3
"""The last release makes a cluster, and every node restarts on this one. An only copy and one gateway of three are cut off, their clones
boot, and the upgrade is finished. The originals must give no old data, and acknowledge no write. --control finishes before the cut.
CAUSEWAY_LAST names the last release's program; by default it is built. Needs root."""
import bare
from island import *
programs = tempfile.mkdtemp(prefix="programs"); atexit.register(shutil.rmtree, programs)
def build_last_release():
    source = os.path.join(os.path.dirname(os.path.realpath(__file__)), "../../e2e/testdata/dae66154-source.tar.gz")
    subprocess.run(["tar", "-xzf", source, "--no-same-owner", "-C", programs], check=True)
    subprocess.run(["go", "-C", programs, "build", "-trimpath", "./cmd/causeway"], check=True)
    return programs + "/causeway"
def install(program): shutil.copy(program, bare.BIN + ".new"); os.rename(bare.BIN + ".new", bare.BIN)
def finish():
    def done(): L("upgrade", "finish", "--yes", check=False); return L.js("upgrade", "status")["level"] > level
    need(L.until(done), "the upgrade does not finish")
control = "--control" in sys.argv
bare.BIN = programs + "/installed"; install(os.environ.get("CAUSEWAY_LAST") or build_last_release())
L = Lab("--servers", "2", "--racks", "2", "--gateways", "3")
L("volume", "create", "v", "--size", "16MiB", "--unit-size", "16MiB", "--shared"); level = L.js("upgrade", "status")["level"]
L("lab", "stop", "all"); install(BIN); L("lab", "start", "all"); L.nodes = {n["name"]: n for n in L.js("lab", "nodes")}
need(L.until(lambda: "upgrade finish" in L("upgrade", "status", check=False)) and L.healthy(), "the nodes do not return")
outside, writer, reader = L.nbd("g2", "v/outside"), L.nbd("g1", "v/writer"), L.nbd("g1", "v/reader")
outside.put(0, "zero"); L("lab", "kill", "s2"); outside.put(0, "old"); writer.put(4096, "old"); sleep(3)
need(reader.read(0) == "old", "no first read")
if control: finish(); sleep(3)
clone_island(L); finish()
need(L.until(lambda: outside.write(0, "new") == 0), "the clone does not serve")
got, errno = reader.read(0), writer.write(4096, "lost")
verdict(got == "old" or errno == 0, f"the clone acknowledged 'new'. A later read of the original gives {got!r}. "
        f"A write of 'lost' to it gets errno {errno}, and the clone has {outside.read(4096)!r} there")
