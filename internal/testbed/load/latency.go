package load

import (
	"math"
	"time"

	"github.com/DataDog/sketches-go/ddsketch/mapping"
	"github.com/DataDog/sketches-go/ddsketch/store"
)

// latencyBins makes each bin's top at most 1.6% above its bottom.
var latencyBins, _ = mapping.NewLogarithmicMapping(0.0078) // it fails only outside 0 to 1

// histogram counts latencies in DDSketch's bins. A run has thousands of
// histograms that each use few bins, so the store is the sparse one. The zero value is empty.
type histogram struct{ counts *store.SparseStore }

func (h *histogram) open() *store.SparseStore {
	if h.counts == nil {
		h.counts = store.NewSparseStore()
	}
	return h.counts
}

func (h *histogram) add(latency time.Duration) {
	h.open().Add(latencyBins.Index(float64(max(latency, 1))))
}

func (h *histogram) merge(other histogram) {
	if other.counts != nil {
		h.open().MergeWith(other.counts)
	}
}

func binTop(index int) time.Duration {
	return time.Duration(math.Ceil(latencyBins.LowerBound(index + 1)))
}

// percentile returns a latency that a share of the counted ones do not exceed.
func (h *histogram) percentile(share float64) time.Duration {
	if h.counts == nil {
		return 0
	}
	return binTop(h.counts.KeyAtRank(math.Ceil(share*h.counts.TotalCount()) - 1))
}

// byTop returns the counts, by the top of their bins.
func (h *histogram) byTop() map[time.Duration]int64 {
	tops := map[time.Duration]int64{}
	if h.counts != nil {
		h.counts.ForEach(func(index int, n float64) (stop bool) {
			tops[binTop(index)] += int64(n)
			return false
		})
	}
	return tops
}
