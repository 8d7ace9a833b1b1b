package e2e

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// Everything loses power, and a manager and a server stay away. Status names each step back to service.
func TestPowerCutWithMachinesThatStayAway(t *testing.T) {
	r := newRig(t)
	r.create(admin.NewVolume{Name: "a", Size: 16 << 20, UnitSize: 1 << 20})
	dead := r.units("a")[0].Copies[0]
	r.do("lab kill all")
	r.do("lab start " + r.allBut("m3", dead))

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := nbdclient.Dial(ctx, "tcp", r.node("g1").NBD, "a"); err == nil || !strings.Contains(err.Error(), "leader") {
		t.Fatalf("a gateway with no leader answered %v, want a refusal that says so", err)
	}
	var s admin.Status
	if r.decode(r.causeway("status", "--json"), &s); s.Units.Unavailable == 0 || s.Units.Unknown != s.Units.Unavailable {
		t.Fatalf("with no leader the counts are %+v", s.Units)
	}
	r.do("managers release --yes")

	s = r.await("one way out", func(s admin.Status) bool {
		return len(s.Waits) == 1 && s.Waits[0].For == dead && s.Waits[0].Units == s.Units.Unavailable && len(s.Verdicts) > 0
	})
	if listed := strings.Count(string(r.causeway("placement")), "unavailable"); listed != s.Waits[0].Units {
		t.Errorf("placement lists %d units as unavailable, but %d wait", listed, s.Waits[0].Units)
	}
	r.do(strings.TrimPrefix(s.Waits[0].Command, "causeway ") + " --yes")
	r.must(r.connect(0, "a").Read(make([]byte, 16<<20), 0))
	r.await("two copies of every unit", func(s admin.Status) bool { return !s.Stale && s.Units.Unavailable+s.Units.Degraded == 0 })
}

// The same, with a gateway too, and one command.
func TestRecoverEndsAPowerCut(t *testing.T) {
	r := newRig(t)
	r.create(admin.NewVolume{Name: "a", Size: 16 << 20, UnitSize: 1 << 20})
	written := stamp("before the cut", 16<<20)
	c := r.connect(0, "a")
	r.must(c.Write(written, 0))
	dead := r.units("a")[0].Copies[0]
	r.do("lab kill all")
	r.do("lab start " + r.allBut("m3", "g2", dead))

	var result struct {
		GivenUp []string `json:"given_up"`
	}
	r.decode(r.causeway("recover", "--yes", "--json"), &result)
	if want := []string{"m3", "g2", dead}; !slices.Equal(result.GivenUp, want) {
		t.Errorf("it gave up %v, want %v", result.GivenUp, want)
	}
	got := make([]byte, len(written))
	if r.must(r.connect(0, "a").Read(got, 0)); !bytes.Equal(got, written) {
		t.Error("the volume lacks writes from before the cut")
	}
}
