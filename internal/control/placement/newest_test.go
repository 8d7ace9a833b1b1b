package placement

import (
	"fmt"
	"testing"

	"causeway/internal/cluster"
)

// busiestOfNew makes volumes, and returns the most of their copies, and of their leads, that one server has, as parts of the mean.
func (f *fixture) busiestOfNew(volumes int, size int64) (ofCopies, ofLeads float64) {
	copies, leads, units := map[cluster.NodeID]float64{}, map[cluster.NodeID]float64{}, 0.0
	for i := range volumes {
		for _, u := range f.createDefault(fmt.Sprint("new", i), size, 2) {
			units++
			leads[u.Primary]++
			for _, id := range u.Copies() {
				copies[id]++
			}
		}
	}
	each := units / float64(len(f.Nodes()))
	for id := range copies {
		ofCopies, ofLeads = max(ofCopies, copies[id]/2/each), max(ofLeads, leads[id]/each)
	}
	return ofCopies, ofLeads
}

func TestNewVolumesAreSpreadThoughSomeServersAreEmptier(t *testing.T) {
	for name, c := range map[string]struct {
		added, volumes int
		size           int64
	}{
		"tiny volumes after large units": {0, 3000, 2 << 20},
		"small volumes after them":       {0, 250, 1 << 30},
		"a new server":                   {1, 250, 100 << 30},
	} {
		f := newFixture(t, 10, 100, 0)
		for i := range 7 {
			f.createDefault(fmt.Sprint("old", i), 25<<40, 2)
		}
		for i := range c.added {
			f.must(f.start(fmt.Sprint("added", i), "r1"))
		}
		copies, leads := f.busiestOfNew(c.volumes, c.size)
		got := fmt.Sprintf("%s: one server has %.2f times its share of the copies, and %.2f of the leads", name, copies, leads)
		t.Log(got)
		if copies > 1.6 || leads > 1.8 {
			t.Error(got)
		}
	}
}
