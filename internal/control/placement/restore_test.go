package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// The log lost a volume's creation, and then gave its ID to another. The first one's data must not pass for the second's.
func TestRestoreMixesNoVolumesThatShareAnID(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	lost := f.Epoch() + 1
	f.must(Command{Resume: &Resume{Skip: MinSkip}})
	v := f.must(create("second", 1)).Volume
	f.must(Command{Seen: lost})

	first := cluster.Volume{ID: v.ID, Name: "first", Size: 1 << 20, UnitSize: 1 << 20}
	r := &Rebuild{}
	for _, n := range f.Nodes() {
		in := Inventory{From: n.Identity, Inventory: wire.Inventory{Join: wire.Join{Cluster: f.Cluster(), Rack: n.Rack, Boot: 100}}}
		if !f.UnitsOf(v.ID)[0].Holds(n.ID) {
			in.Holdings = []wire.Holding{{Unit: cluster.UnitOf(v.ID, 0), Head: cluster.Head{Epoch: lost, Seq: 1}}}
			in.Catalog = &wire.Catalog{Epoch: lost, Volumes: []wire.Described{{Description: cluster.Description{Volume: first}, At: lost}}}
		}
		r.Servers = append(r.Servers, in)
	}
	r.Catalog = f.MergeCatalogs(r.Servers)
	f.must(Command{Rebuild: r})
	if err := f.Check(); err != nil || f.VolumeNamed("second") == nil || !f.UnitsOf(v.ID)[0].Lost {
		t.Errorf("the volume is %+v, and its unit %+v (%v)", f.Volume(v.ID), f.UnitsOf(v.ID)[0], err)
	}
}

func TestARebuildOfAnEarlierFormatIsRead(t *testing.T) {
	var got Rebuild
	if err := wire.Unmarshal(wire.Marshal(plainRebuild{Gone: []string{"s1"}}), &got); err != nil || len(got.Gone) != 1 {
		t.Errorf("got %+v, %v", got, err)
	}
}
