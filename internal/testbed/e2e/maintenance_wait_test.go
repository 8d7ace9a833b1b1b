package e2e

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
)

func TestMaintenanceDoesNotBeginWhileTheServerHasAnOnlyCopy(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 12MiB --unit-size 1MiB")
	r.calm()
	units, err := r.Admin.Placement(r.Context(), "v")
	r.must(err)
	stays, goes := units[0].Copies[0], units[0].Copies[1]
	r.do("lab stop " + goes)
	r.awaitVerdict(cluster.VerdictDown)
	r.writeBlock("v", make([]byte, 4096))
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
	defer cancel()
	out, err := exec.CommandContext(ctx, binary, "maintenance", "on", stays, "--dir", r.Lab.Dir()).CombinedOutput()
	if ctx.Err() == nil || !strings.Contains(string(out), "only current copy") {
		t.Fatalf("it ended with %v and %q", err, out)
	}
	r.do("lab start " + goes)
	r.do("maintenance on " + stays)
}
