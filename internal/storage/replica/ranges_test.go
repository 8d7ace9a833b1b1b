package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// queue plays a primary to ranges. Each turn is one sync: it ends what had started, and starts what then may.
type queue struct {
	ranges
	started []*Hold
}

func (q *queue) add(kind holdKind, from, to int64) *Hold {
	h := &Hold{from: from, to: to, kind: kind}
	q.acquire(h)
	q.start()
	return h
}

func (q *queue) start() {
	for h := q.grant(); h != nil; h = q.grant() {
		if q.started = append(q.started, h); h.kind != reading {
			q.order(h)
		}
	}
}

func (q *queue) turn() {
	for _, h := range q.started {
		q.release(h)
	}
	q.started = nil
	q.start()
}

func TestQueuedWorkOnOneBlockGoesInBatches(t *testing.T) {
	var q queue
	for range 100 {
		q.add(writing, 0, 1)
		q.add(reading, 0, 1)
	}
	var batches []int
	for ; len(q.started) > 0; q.turn() {
		batches = append(batches, len(q.started))
	}
	if want := []int{1, 100, 99}; !slices.Equal(batches, want) {
		t.Errorf("the batches are %v, want %v", batches, want)
	}
}

func TestReadsThatKeepComingStarveNoWrite(t *testing.T) {
	var q queue
	q.add(reading, 0, 1)
	write := q.add(writing, 0, 1)
	if late := q.add(reading, 0, 1); late.state == granted {
		t.Error("a read passed a write by joining one that had started")
	}
	if q.turn(); write.kind != ordered {
		t.Error("the write still waits")
	}
}

// No read overlaps a write that has started, overlapping writes start as they came, and everything ends.
func TestRandomHolds(t *testing.T) {
	for seed := range uint64(300) {
		var q queue
		var all []*Hold
		random := rand.New(rand.NewPCG(seed, 0))
		for step := 0; step < 200 || len(q.started) > 0; step++ {
			switch from := random.Int64N(3); {
			case step < 200 && random.IntN(3) > 0:
				all = append(all, q.add([]holdKind{reading, reading, writing, merging}[random.IntN(4)], from, from+1+random.Int64N(2)))
			case len(q.started) > 0:
				q.release(q.started[0])
				q.started = q.started[1:]
				q.start()
			}
			if h := q.holds; len(h) > 0 && random.IntN(20) == 0 && h[len(h)-1].state == waiting {
				q.release(h[len(h)-1])
			}
			for _, h := range q.started {
				for _, o := range q.holds {
					switch {
					case h.kind != ordered || h.to <= o.from || o.to <= h.from:
					case o.kind == reading && o.state == granted:
						t.Fatalf("seed %d: a read runs beside a write to its blocks", seed)
					case o.kind != reading && o.state == waiting && slices.Index(all, o) < slices.Index(all, h):
						t.Fatalf("seed %d: a write passed another", seed)
					}
				}
			}
		}
		if len(q.holds) > 0 {
			t.Fatalf("seed %d: %d holds never ended", seed, len(q.holds))
		}
	}
}
