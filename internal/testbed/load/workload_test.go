package load

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestZipfFollowsItsLaw(t *testing.T) {
	const places, draws = 1000, 400_000
	for _, s := range []float64{0.99, 1.2} {
		g := newGenerator(nil, 0, rand.New(rand.NewPCG(1, 2)))
		var counts [places]float64
		for range draws {
			counts[g.zipf(s, places)]++
		}
		total := 0.0
		for rank := range places {
			total += math.Pow(float64(rank+1), -s)
		}
		for _, rank := range []int{0, 1, 9, 49} {
			if ratio := counts[rank] / draws / (math.Pow(float64(rank+1), -s) / total); ratio < 0.9 || ratio > 1.11 {
				t.Errorf("exponent %v: rank %d is drawn %.2f times as often as it should be", s, rank, ratio)
			}
		}
	}
}
