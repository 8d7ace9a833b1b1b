package e2e

import (
	"os"
	"os/exec"
	"slices"
	"testing"

	"causeway/internal/testbed/bench"
)

func TestBenchRollGivesAStallForEachKindOfNode(t *testing.T) {
	build(t)
	r, scratch := &rig{T: t}, t.TempDir()
	cmd := exec.CommandContext(t.Context(), binary, "bench", "roll", "--runs=1", "--rate=50", "--down=200ms", "--json")
	cmd.Env, cmd.Stderr = append(os.Environ(), "TMPDIR="+scratch), t.Output()
	out, err := cmd.Output()
	r.must(err)
	var figures []bench.Figure
	r.decode(out, &figures)
	var rows []string
	for _, f := range figures {
		rows = append(rows, f.Row)
		if len(f.Runs) != 1 || f.Runs[0] <= 0 {
			t.Errorf("%s has the stalls %v, want one", f.Row, f.Runs)
		}
	}
	if want := []string{"quiet", "managers", "servers", "gateways"}; !slices.Equal(rows, want) {
		t.Errorf("got the rows %v, want %v", rows, want)
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}
