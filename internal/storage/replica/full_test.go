package replica_test

import (
	"fmt"
	"testing"

	"causeway/internal/storage/store"
)

// A change that waits for space may meanwhile be sent again, be overtaken, or lose its session.
func TestSeedsWithDisksThatFill(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRun(t, 2, seed)
			for range *steps {
				switch n := r.rand.IntN(200); {
				case n == 0:
					r.fault()
				case n < 5:
					full := n == 1
					r.anyServer().disk.usage = store.Usage{Full: full, Spent: full}
				default:
					r.step()
				}
				r.checkCopies()
			}
			for _, s := range r.servers[1:] {
				s.disk.usage = store.Usage{}
			}
			r.recover()
		})
	}
}
