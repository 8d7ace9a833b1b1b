package bench_test

import (
	"testing"
	"time"

	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

func TestArchiveMeasuresARepair(t *testing.T) {
	figures, err := bench.Archive(t.Context(), bench.ArchiveConfig{
		Lab:  lab.Options{Dir: t.TempDir(), Binary: build(t)},
		Rows: []string{"repair"}, Runs: 1, Duration: time.Second, VolumeSize: 64 << 20,
	})
	if err != nil || len(figures) != 4 || bench.Median(figures[0].Runs) <= 0 {
		t.Fatalf("got %+v, %v", figures, err)
	}
}
