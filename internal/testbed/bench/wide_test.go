package bench_test

import (
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

func TestWideMeasuresRealLabsAndRemovesThem(t *testing.T) {
	scratch := t.TempDir()
	results, err := bench.Wide(t.Context(), bench.WideConfig{
		Lab:  lab.Options{Dir: scratch, Binary: build(t)},
		Sets: []string{"unaligned", "thin"}, Duration: time.Second, VolumeSize: 64 << 20,
	})
	if err != nil {
		t.Fatal(err)
	}
	var sizes []int
	for _, r := range results {
		sizes = append(sizes, int(r.MiBps*(1<<20)/r.IOPS+0.5))
	}
	if want := []int{512, 512, 4 << 10, 1 << 20, 4 << 10, 256 << 10, 1 << 20}; !slices.Equal(sizes, want) {
		t.Errorf("the requests' sizes come to %v, want %v", sizes, want)
	}
	if left, err := os.ReadDir(scratch); err != nil || len(left) > 0 {
		t.Errorf("left behind: %v, %v", left, err)
	}
}

func TestEveryPathOfWideCanWrite(t *testing.T) {
	results, err := bench.Wide(t.Context(), bench.WideConfig{
		Lab:  lab.Options{Dir: t.TempDir(), Binary: build(t)},
		Sets: []string{"paths"}, Duration: time.Second, VolumeSize: 64 << 20,
	})
	if err != nil || len(results) != 16 {
		t.Fatalf("got %d results, and %v", len(results), err)
	}
}

func TestWideRefusesBadSettingsBeforeStarting(t *testing.T) {
	for want, config := range map[string]bench.WideConfig{
		"choose from sizes": {Sets: []string{"size"}},
		"at least 1s":       {},
		"from 64MiB":        {Duration: time.Second, VolumeSize: 65 << 20},
	} {
		if _, err := bench.Wide(t.Context(), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
