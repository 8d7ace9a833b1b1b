package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestNoPartOfAVolumeOfUnknownSizeCountsAsNeverUsed(t *testing.T) {
	f := newFixture(t, 2, 2, 0)
	v := f.must(Command{CreateVolume: &CreateVolume{Name: "v", Size: 1 << 20, UnitSize: 1 << 30}}).Volume
	f.volumes[v.ID].SizesUnknown = true
	u := f.UnitsOf(v.ID)[0]
	f.must(Command{Accept: &Accept{Server: f.Name(u.Primary), Units: []Ref{u.Ref()}, Copies: []wire.Holding{{Unit: u.ID}}}})
	if u = f.Unit(cluster.UnitOf(v.ID, 0)); u.LostEnd() != u.Size {
		t.Errorf("only the first %d bytes of %d count as lost", u.LostEnd(), u.Size)
	}
}
