package e2e

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"
)

// Nobody uses the volume, so for a while nothing but a question shows that the server has gone.
func TestMaintenanceDoesNotEndWhileTheServerIsDown(t *testing.T) {
	for name, which := range map[string][]string{"one server": {"s1"}, "the cluster": nil} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.do("volume create v --size 12MiB --unit-size 1MiB")
			r.calm()
			r.causeway(append([]string{"maintenance", "on"}, which...)...)
			r.do("lab stop s1")
			ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
			defer cancel()
			off := append([]string{"maintenance", "off", "--dir", r.Lab.Dir()}, which...)
			if out, err := exec.CommandContext(ctx, binary, off...).CombinedOutput(); ctx.Err() == nil {
				t.Fatalf("it ended with %v and %q", err, out)
			}
			r.do("lab start s1")
			r.causeway(append([]string{"maintenance", "off"}, which...)...)
		})
	}
}

func TestEndingTheClustersMaintenanceNamesAServersOwn(t *testing.T) {
	r := newRig(t)
	r.do("maintenance on s2")
	if out := r.do("maintenance off"); !strings.Contains(out, "stays on for s2") {
		t.Errorf("it said only %q", out)
	}
}

func TestMaintenanceTakesOneRackAtATime(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 48MiB --unit-size 1MiB")
	r.refused("maintenance on --rack r9", "no server is in a rack")
	r.refused("maintenance on --rack=", "empty")
	r.refused("maintenance on s1 s2 s3", "may not be in maintenance together")
	r.do("maintenance on --rack r1")
	r.refused("maintenance on --rack r2", "may not be in maintenance together")
	r.do("lab stop s1,s4")
	r.do("lab start s1,s4")
	r.do("maintenance off s1 s4")
	r.do("maintenance on s2 s5")
}

func TestTheLastGatewayIsDrainedOnlyByForce(t *testing.T) {
	r := newRigWith(t, smallLab)
	r.calm()
	r.do("node drain g1")
	r.refused("node drain g2", "no gateway")
	r.do("node drain g2 --force")
}

func TestMaintenanceOffWaitsForARebootThatHasNotBegun(t *testing.T) {
	r := newRigWith(t, smallLab)
	r.do("maintenance on s1 --force")
	off := exec.CommandContext(r.Context(), binary, "maintenance", "off", "s1", "--dir", r.Lab.Dir())
	notes, err := off.StderrPipe()
	r.must(err)
	r.must(off.Start())
	waits := false
	for lines := bufio.NewScanner(notes); !waits && lines.Scan(); {
		waits = strings.Contains(lines.Text(), "no restart of s1")
	}
	if !waits {
		t.Fatalf("it ended before the restart, with %v", off.Wait())
	}
	r.do("lab stop s1")
	r.do("lab start s1")
	r.must(off.Wait())
}
