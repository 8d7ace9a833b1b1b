package median

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOutliersHardlyMoveTheEstimate(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var r Running
	for _, usual := range []time.Duration{40 * time.Millisecond, 3 * time.Millisecond} {
		for range 500 {
			sample := usual*3/4 + time.Duration(random.Int64N(int64(usual/2)))
			if random.IntN(10) == 0 {
				sample = time.Hour
			}
			r.Add(sample)
		}
		if got := r.Value(); got < usual*3/4 || got > usual*5/4 {
			t.Errorf("the estimate is %v, want about %v", got, usual)
		}
	}
}

// The writes of one sync are answered together, and so are all alike.
func TestASteadyEstimateIgnoresBatchesAndFollowsAnOverload(t *testing.T) {
	const usual, batch = 2 * time.Millisecond, 32
	random := rand.New(rand.NewPCG(1, 1))
	var s Steady
	for range 1000 {
		sample := usual/2 + time.Duration(random.Int64N(int64(usual)))
		for range batch {
			s.Add(sample)
		}
		if got := s.Value(); got > usual*3/2 {
			t.Fatalf("the estimate is %v, want about %v", got, usual)
		}
	}
	for range 100 {
		s.Add(100 * usual)
	}
	if got := s.Value(); got < 10*usual {
		t.Errorf("in an overload, the estimate is still %v", got)
	}
}
