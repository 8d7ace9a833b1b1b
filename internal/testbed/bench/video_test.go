package bench_test

import (
	"testing"
	"time"

	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

func TestVideoMeasuresTwoBuildsInTurn(t *testing.T) {
	binary := build(t)
	figures, err := bench.Video(t.Context(), bench.VideoConfig{
		Lab: lab.Options{Dir: t.TempDir(), Binary: binary}, Against: binary,
		Rows: []string{"disk-1m", "tls-write-1m"}, Runs: 2, Duration: time.Second, VolumeSize: 64 << 20,
	})
	if err != nil || len(figures) != 5 {
		t.Fatalf("got %+v, %v", figures, err)
	}
	if f := figures[0]; f.Row != "disk-1m" || len(f.Runs) != 2 || len(f.Against) != 2 || bench.Median(f.Runs) <= 0 || bench.Median(f.Against) <= 0 {
		t.Errorf("the first figure is %+v", f)
	}
}
