package placement

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
	"causeway/internal/control/owners"
)

// Package owners has the rules for who may write. This file shows it the state, and runs its commands.

func (v *volume) owned() owners.Volume {
	return owners.Volume{Volume: &v.Volume, Record: &v.Record, InTrash: v.Trash != nil}
}

// viewOwners must be called whenever a State has a new address.
func (s *State) viewOwners() { s.View = owners.NewView(&s.p.Clients, ownersCluster{s}) }

// ownersCluster is a State as an owners.Cluster.
type ownersCluster struct{ *State }

func (c ownersCluster) VolumeByID(id cluster.VolumeID) (owners.Volume, bool) {
	return ownedOrNone(c.volumes[id])
}
func (c ownersCluster) VolumeByName(name string) (owners.Volume, bool) {
	return ownedOrNone(c.volumeNames[name])
}
func (c ownersCluster) Runs(w cluster.Writer) bool                        { return c.runs(w) }
func (c ownersCluster) ShutsOut(v *cluster.Volume, w cluster.Writer) bool { return c.shutsOut(v, w) }

func ownedOrNone(v *volume) (owners.Volume, bool) {
	if v == nil {
		return owners.Volume{}, false
	}
	return v.owned(), true
}

// Ownership returns who may write to a volume.
func (s *State) Ownership(id cluster.VolumeID) owners.Ownership {
	if v := s.volumes[id]; v != nil {
		return v.Ownership
	}
	return owners.Ownership{}
}

// Connected reports whether a writer's gateway still runs. An attach outlives its gateways.
func (s *State) Connected(w cluster.Writer) bool {
	return w.Attach || s.runs(w) && !s.Node(w.Gateway).Down
}

func (s *State) runs(w cluster.Writer) bool {
	n := s.Node(w.Gateway)
	return n != nil && !n.Removed && n.Joined == w.Joined
}

func (t *txn) owners() owners.Change {
	entry := owners.Entry{Format: t.cmd.format, ReplayedBy: t.cmd.replayedBy, Rules: t.cmd.ClientRules, Wall: t.cmd.Stamp.Wall}
	return owners.NewChange(t.View, entry, &t.p.Generation, ownersLog{t})
}

// ownersLog is a txn as an owners.Log.
type ownersLog struct{ t *txn }

func (l ownersLog) Announce(id cluster.VolumeID, news owners.News) {
	switch open := l.t.epoch(); news {
	case owners.NewFence:
		open.fences = append(open.fences, id)
	case owners.NewOwner:
		open.owners = append(open.owners, id)
	case owners.NewProcess:
		open.snapshots = append(open.snapshots, id)
	case owners.WritersEnded:
		open.volumes = append(open.volumes, id)
	}
}

var ownersActions = map[fact.Kind]Action{
	fact.Owned: ActionOwn, fact.Freed: ActionFree, fact.Released: ActionRelease, fact.Readmitted: ActionReadmitWriter,
}

func (l ownersLog) Decide(f fact.Fact) {
	l.t.decide(Decision{Action: ownersActions[f.Kind], Volumes: []string{f.Name}, Fact: f})
}

func (t *txn) register(q *wire.Register) (err error) {
	t.result.Registered, err = t.owners().Register(q)
	t.close()
	return err
}

func (t *txn) ownEach(claims ...wire.Own) error {
	for _, q := range claims {
		t.result.Ownings = append(t.result.Ownings, t.owners().Own(q))
		t.close()
	}
	return nil
}

func (t *txn) leave(q *wire.Leave) error {
	err := t.owners().Leave(q)
	t.close()
	return err
}

func (t *txn) release(c *owners.Release) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	t.result.Volume = v.Volume
	return t.owners().Release(v.owned(), c)
}

func (t *txn) readmit(c *owners.Readmit) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	t.result.Volume = v.Volume
	return t.owners().Readmit(v.owned(), c)
}
