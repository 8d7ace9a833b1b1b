package overload_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/bench/overload"
	"causeway/internal/testbed/lab"
)

// The simulation's TestTable plays a flood.
func TestMeasureRunsTwoBuildsOnLabsAndRemovesThem(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out the tests on labs")
	}
	binary, scratch := filepath.Join(t.TempDir(), "causeway"), t.TempDir()
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "causeway/cmd/causeway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	figures, err := overload.Measure(t.Context(), overload.Config{
		Lab: lab.Options{Dir: scratch, Binary: binary}, Against: binary, Rows: []string{"idle"}, Runs: 1, Duration: time.Second,
	})
	if err != nil || len(figures) != 2 {
		t.Fatalf("got %+v, %v", figures, err)
	}
	for _, f := range figures {
		if len(f.Runs) != 1 || len(f.Against) != 1 || f.Runs[0] <= 0 || f.Against[0] <= 0 {
			t.Errorf("a figure is %+v", f)
		}
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("it left %v, %v", left, err)
	}
}

func TestBadConfigsAreRefusedBeforeAnyLabStarts(t *testing.T) {
	for want, c := range map[string]overload.Config{
		"there is no row":  {Rows: []string{"flod"}, Runs: 1, Duration: time.Second},
		"at least one run": {Duration: time.Second},
		"at least 1s":      {Runs: 1},
	} {
		if _, err := overload.Measure(t.Context(), c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
