package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/owners"
)

// An owner from before format 5 has no Caller.
func TestANarrowerReaderMayCutOffAnOwnerFromBeforeTheUpgrade(t *testing.T) {
	for _, c := range []struct {
		identity, readers string
		want              bool
	}{
		{"edit1", "edit1", true},
		{"edit1/guest", "10.1.0.0/16", true},
		{"edit1", "viewer 192.168.0.0/16", false},
		{"10.1.0.1", "10.1.0.0/16", true},
		{"10.1.0.1", "10.2.0.0/16", false},
	} {
		v := &volume{Volume: *lists("10.0.0.0/8"), Record: owners.Record{Ownership: owners.Ownership{Owner: &cluster.Writer{Identity: c.identity}}}}
		v.ID = 1
		s := New()
		s.volumes[v.ID] = v
		if cut := s.cutOffBy(v, lists("10.0.0.0/8;"+c.readers)); (len(cut) > 0) != c.want {
			t.Errorf("with the readers %q, the change cuts off %q, and the owner is %s", c.readers, cut, c.identity)
		}
	}
}
