package e2e

import (
	"os/exec"
	"regexp"
	"testing"
)

// passOver has a server write alone and stop, and accepts its partner's stale copy of a volume of one unit.
func (r *rig) passOver(volume string) (newer, older string) {
	r.Helper()
	r.do("settings set deputy-log=off") // or the stale copy takes over with every write, and there is no loss to accept
	newer, older = r.units(volume)[0].Copies[0], r.units(volume)[0].Copies[1]
	r.writeAndLeave(volume, stamp("older", 1))
	r.do("lab stop " + older)
	r.writeAndLeave(volume, stamp("newer", 2))
	r.do("lab stop " + newer)
	r.do("lab start " + older)
	r.until("the acceptance", func() bool { // it is offered only while one server is down and the other is not
		return exec.CommandContext(r.Context(), binary, "node", "accept-loss", older, "--yes", "--dir", r.Lab.Dir()).Run() == nil
	})
	r.do("lab start " + newer)
	r.calm()
	return newer, older
}

func TestUseAsidePrintsTheCommandsThatUndoIt(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	newer, older := r.passOver("v")
	undo := regexp.MustCompile(`causeway (node use-aside .*)`).FindAllStringSubmatch(r.do("node use-aside "+newer+" --volume v --yes"), -1)
	r.expectBlock("v", stamp("newer", 2))
	if want := "node use-aside " + older + " --volume v --units 0"; len(undo) != 1 || undo[0][1] != want {
		t.Fatalf("it printed %q, and not %q", undo, want)
	}
	r.calm()
	r.refused("node use-aside "+older+" --volume v --units 1 --yes", "no such copy")
	r.do(undo[0][1] + " --yes")
	r.expectBlock("v", stamp("older", 1))
}

func TestTheVolumeFlagSparesANamesakeInTheTrash(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	newer, _ := r.passOver("v")
	r.refused("node discard-aside "+newer+" --volume= --yes", "--volume is empty")
	r.do("volume delete v --yes")
	r.do("volume create v --size 1MiB")
	r.refused("node discard-aside "+newer+" --volume v --yes", "no such copy")
	r.refused("node discard-aside "+newer, "v (in the trash)")
}
