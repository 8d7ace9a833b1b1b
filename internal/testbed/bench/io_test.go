package bench_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

func build(t *testing.T) string {
	if testing.Short() {
		t.Skip("-short leaves out the tests on labs")
	}
	binary := filepath.Join(t.TempDir(), "causeway")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "causeway/cmd/causeway").CombinedOutput(); err != nil {
		t.Fatalf("build: %v\n%s", err, out)
	}
	return binary
}

func TestIOMeasuresARealLabAndRemovesIt(t *testing.T) {
	binary, scratch := build(t), t.TempDir()
	results, err := bench.IO(t.Context(), bench.IOConfig{
		Lab:   lab.Options{Dir: scratch, Binary: binary},
		Loads: []string{"mix-4k", "read-1m"}, Duration: time.Second, VolumeSize: 16 << 20,
	})
	if err != nil {
		t.Fatal(err)
	}
	for i, kib := range []float64{4, 1024} {
		r := results[i]
		if size := r.MiBps * 1024 / r.IOPS; size < kib-0.01 || size > kib+0.01 || r.Cores < r.ServerCores+r.GatewayCores || r.P50 <= 0 || r.P50 > r.P99 {
			t.Errorf("the figures disagree: %+v", r)
		}
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestIORefusesBadSettingsBeforeStarting(t *testing.T) {
	loads := bench.IOLoads()
	for want, config := range map[string]bench.IOConfig{
		"choose from read-4k": {Loads: []string{"read-8k"}},
		"no load was named":   {},
		"at least 1s":         {Loads: loads},
		"at least 16MiB":      {Loads: loads, Duration: time.Second},
	} {
		if _, err := bench.IO(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
