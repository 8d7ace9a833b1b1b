package snapshots

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// operator takes and deletes the snapshots of a story's volume, and reads them through g2.
type operator struct {
	*sim.Story
	taken int
}

func (o *operator) create(name string, lockSeconds float64) error {
	_, err := o.Admin().CreateSnapshot(o.Context(), admin.NewSnapshot{Volume: "v", Name: name, LockSeconds: lockSeconds})
	return err
}

// snapshot names them s1, s2 and so on.
func (o *operator) snapshot() (name string) {
	o.Helper()
	o.taken++
	name = fmt.Sprint("s", o.taken)
	o.Must(o.create(name, 0))
	return name
}

func (o *operator) list() []admin.Snapshot {
	o.Helper()
	list, err := o.Admin().Snapshots(o.Context(), "v")
	o.Must(err)
	return list
}

func (o *operator) names() (names []string) {
	o.Helper()
	for _, s := range o.list() {
		names = append(names, s.Name)
	}
	return names
}

func (o *operator) beginDelete(name string) error {
	_, err := o.Admin().DeleteSnapshot(o.Context(), admin.SnapshotRef{Volume: "v", Name: name})
	return err
}

func (o *operator) pruned() bool {
	return !slices.ContainsFunc(o.list(), func(s admin.Snapshot) bool { return s.State == admin.SnapshotDeleting })
}

func (o *operator) delete(name string) {
	o.Helper()
	o.Must(o.beginDelete(name))
	o.Await("a deletion", o.pruned)
}

func (o *operator) open(name string) *nbdclient.Client {
	o.Helper()
	c, err := o.TryExport("w2", "g2", "v@"+name)
	o.Must(err)
	o.Cleanup(c.Close)
	return c
}

func (o *operator) read(name string) []byte {
	o.Helper()
	c := o.open(name)
	defer c.Close()
	image := make([]byte, c.Info().Size)
	o.Must(c.Read(image, 0))
	return image
}

func (o *operator) expect(name string, want []byte) {
	o.Helper()
	if !bytes.Equal(o.read(name), want) {
		o.Fatalf("snapshot %s does not read as it was", name)
	}
}

func (o *operator) expectRefusal(err error, words string) {
	o.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		o.Fatalf("expected a refusal with %q, and got %v", words, err)
	}
}

func (o *operator) units() (units []admin.Unit) {
	o.Helper()
	units, err := o.Admin().Placement(o.Context(), "v")
	o.Must(err)
	return units
}

// expectNoStrayLayers checks that each copy on disk has only the layers of the snapshots that are listed.
func (o *operator) expectNoStrayLayers() {
	o.Helper()
	var volume cluster.VolumeID
	o.View(func(state *placement.State) { volume = state.VolumeNamed("v").ID })
	list := o.list()
	for _, u := range o.units() {
		for _, server := range u.Copies[:u.Current] {
			saved, err := store.Open(o.Disk(server).Crash(), store.Options{})
			o.Must(err)
			layers := saved.Layers(cluster.UnitOf(volume, u.Index)).Layers
			o.Must(saved.Close())
			for _, l := range layers {
				if !slices.ContainsFunc(list, func(s admin.Snapshot) bool { return s.ID == l.Snapshot }) {
					o.Fatalf("%s has the layer %+v, and the log lists %+v", server, l, list)
				}
			}
		}
	}
}

// roundsTake is about the time from a snapshot's first entry to its cuts.
const roundsTake = 600 * time.Microsecond

// awaitPending returns as a snapshot's rounds begin, or after a second.
func (o *operator) awaitPending() {
	for pending, end := false, time.Now().Add(time.Second); !pending && time.Now().Before(end); {
		time.Sleep(50 * time.Microsecond)
		o.View(func(state *placement.State) {
			pending = len(state.SnapshotsOf(state.VolumeNamed("v").ID).IDs(cluster.SnapshotPending)) > 0
		})
	}
}

// begin lists a pending snapshot that the leader is not taking. Its next review gives that up.
func (o *operator) begin() cluster.SnapshotID {
	c := &snapshots.Command{Volume: o.Record().ID.Volume(), Begin: &snapshots.Request{Name: "a"}}
	result, err := o.Process(o.Leader()).Manager.Propose(o.Context(), &placement.Command{Snapshots: c})
	o.Must(err)
	return cluster.SnapshotID(result.Epoch)
}

// cut makes a leader's two calls to one unit.
func (o *operator) cut(id cluster.SnapshotID, index int) wire.Code {
	units := []wire.SnapshotUnit{{Unit: cluster.UnitOf(o.Record().ID.Volume(), index)}}
	primary := o.LinksOf("m1").Peer(o.units()[index].Copies[0], link.Main)
	for _, op := range []wire.SnapshotOp{wire.HoldWrites, wire.Cut} {
		var err error
		q := wire.Snapshot{Op: op, ID: id, Hold: time.Second, Units: units}
		units, err = link.Ask[wire.Snapshot, []wire.SnapshotUnit](o.Context(), primary, wire.KindSnapshot, q)
		o.Must(err)
	}
	return units[0].Code
}
