package e2e

import (
	"os/exec"
	"strings"
	"testing"
)

func TestAcceptLossDoesNotClaimThatCopiesWereSetAside(t *testing.T) {
	r := newRig(t)
	r.do("settings set deputy-log=off") // or the stale copy takes over with every write, and there is no loss to accept
	r.do("volume create v --size 1MiB")
	newer, older := r.units("v")[0].Copies[0], r.units("v")[0].Copies[1]
	r.writeAndLeave("v", stamp("older", 1))
	r.do("lab stop " + older)
	r.writeAndLeave("v", stamp("newer", 2))
	r.do("lab stop " + newer)
	r.do("lab start " + older)
	var said []byte
	r.until("the acceptance", func() bool {
		var err error
		said, err = exec.CommandContext(r.Context(), binary, "node", "accept-loss", older, "--yes", "--dir", r.Lab.Dir()).Output()
		return err == nil
	})
	// The command does not know whether there were any, so it may only say where to look.
	if text := string(said); strings.Contains(text, "copies are quarantined") || !strings.Contains(text, "If other copies were quarantined, `causeway status` names them") {
		t.Errorf("it says %q", text)
	}
}
