package bench_test

import (
	"os"
	"slices"
	"testing"

	"causeway/internal/testbed/bench"
)

func TestCutsPlaysATrialInARealLabAndRemovesIt(t *testing.T) {
	scratch := t.TempDir()
	result, err := bench.Cuts(t.Context(), bench.CutsConfig{
		Rows: []string{"server-paused"}, Trials: 1, Labs: 1, IOPS: 150,
		TrialOptions: bench.TrialOptions{Shape: bench.Shape{Racks: 3, Servers: 6, Gateways: 3}, Units: 12, Scratch: scratch, Binary: build(t), VolumeSize: 12 << 20},
	})
	if err != nil {
		t.Fatal(err)
	}
	// No drop comes before a ping has been missed, so a shorter stall was not measured.
	got := result.Rows[0].Worst
	if got.Failure != "" || got.Errors > 0 || got.Stall < 4 || got.OneCopy == 0 || got.DegradedWrites > 0 || !slices.Contains(got.Verdicts, "down") {
		t.Errorf("got %+v", got)
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}
