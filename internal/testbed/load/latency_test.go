package load

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestPercentilesAreNeverLowAndAtMostALittleHigh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, count := range []int{1, 2, 3, 100, 1001, 20_000} {
		var parts [3]histogram
		latencies := make([]time.Duration, count)
		for i := range latencies {
			latencies[i] = time.Duration(math.Pow(10, 3+9*random.Float64())) // a microsecond to a quarter of an hour
			parts[i%len(parts)].add(latencies[i])
		}
		var all histogram
		for _, part := range parts {
			all.merge(part)
		}
		slices.Sort(latencies)
		for _, share := range []float64{0.5, 0.99, 0.999} {
			exact := latencies[int(math.Ceil(share*float64(count)))-1]
			if got := all.percentile(share); got < exact || float64(got) > 1.016*float64(exact)+1 {
				t.Errorf("of %d latencies, a share of %v is within %v, but got %v", count, share, exact, got)
			}
		}
	}
}
