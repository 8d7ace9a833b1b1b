package replica_test

import (
	"fmt"
	"slices"
	"testing"

	"causeway/internal/cluster"
)

// TestSeedsWithShortTerms is TestSeedsWithDeputies where each primary is soon cut off with writes in flight, and gateways are slow to repeat those.
func TestSeedsWithShortTerms(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRun(t, 2, uint64(seed))
			r.verbose, r.logLimit = testing.Verbose(), 1000
			defer func() {
				if testing.Verbose() {
					t.Log(r.out.String())
				}
			}()
			r.settle()
			for range *steps / 200 {
				r.cutPrimaryShort()
			}
			r.recover()
		})
	}
}

func (r *run) cutPrimaryShort() {
	rec := r.log.record
	primary, partner := r.servers[rec.Primary], r.servers[slices.Concat(rec.InSync[1:], rec.Stale)[0]]
	for other := cluster.NodeID(1); other <= theLog; other++ {
		if other != gateway {
			r.cut(primary.id, other)
		}
	}
	for range r.rand.IntN(4) {
		r.write(r.rand.IntN(blocks), rec)
	}
	for range 30 + r.rand.IntN(200) {
		switch n := r.rand.IntN(100); {
		case n < 5 && partner.process != nil:
			r.hint(partner.process, false)
		case n < 40:
			r.deliver(r.rand.IntN(len(r.messages) + 1))
		case n < 60:
			r.anyServer().sync()
		case n < 61 && r.rand.IntN(8) == 0 && partner.process != nil:
			partner.crash()
			partner.start()
		default:
			r.step()
		}
		r.checkCopies()
	}
	r.heal()
	for range r.rand.IntN(1 << r.rand.IntN(9)) {
		r.step()
		r.checkCopies()
	}
}
