package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Snapshot encodes the whole state. Equal states give equal bytes.
func (s *State) Snapshot() []byte { return encode(s.Level(), &s.p) }

// Freeze returns a function that makes the present state's Snapshot, even while later commands are applied.
//
// Units and decisions are nearly all of it. A copy of a unit stays good, and a decision never changes. The rest is encoded now.
func (s *State) Freeze() (snapshot func() []byte) {
	rest, level, decisions := s.p, s.Level(), slices.Clone(s.p.Decisions)
	rest.Volumes, rest.Decisions = slices.Clone(s.p.Volumes), nil
	sets := slices.Clone(rest.ShardSets) // they never change either
	rest.ShardSets = nil
	records := make([][]*Unit, len(rest.Volumes))
	for i, v := range rest.Volumes {
		copies := make([]Unit, len(v.Records))
		records[i] = slices.Clone(v.Records)
		for j, u := range v.Records {
			copies[j], records[i][j] = *u, &copies[j]
		}
		rest.Volumes[i] = new(*v)
		rest.Volumes[i].Records = nil
	}
	encoded := wire.Marshal(&rest)
	return func() []byte {
		var p persistent
		if err := wire.Unmarshal(encoded, &p); err != nil {
			panic(fmt.Sprint("placement: cannot decode the state's own encoding: ", err))
		}
		p.Decisions, p.ShardSets = decisions, sets
		for i, v := range p.Volumes {
			v.Records = records[i]
		}
		return encode(level, &p)
	}
}

// Restore replaces the state with a snapshot's. On an error it changes nothing.
func (s *State) Restore(snapshot []byte) error {
	// A setting that the snapshot's writer did not know keeps its default.
	p := persistent{Settings: cluster.DefaultSettings()}
	if err := decode("snapshot", snapshot, &p); err != nil {
		return err
	}
	restored := State{p: p}
	if err := restored.Check(); err != nil {
		return err
	}
	restored.derive()
	*s = restored
	s.viewOwners()
	return nil
}

func (s *State) derive() {
	s.viewOwners()
	s.named = map[string]*Node{}
	s.volumes = map[cluster.VolumeID]*volume{}
	s.volumeNames, s.trash = map[string]*volume{}, nil
	s.index = index{servers: make([]serverIndex, 1), degraded: unitSet{}, behind: unitSet{}, further: map[cluster.VolumeID]int{}, moves: unitSet{}, incomplete: unitSet{},
		accepted: unitSet{}, deferred: unitSet{}}
	s.history = history{after: s.p.Epoch}
	for _, n := range s.p.Nodes {
		s.index.addNode()
		if !n.Removed {
			s.named[n.Name] = n
		}
	}
	for _, v := range s.p.Volumes {
		s.enter(v)
		for i, u := range v.Records {
			u.promised = v.Layout().Below(i, v.Size)
			s.index.count(u, 1)
		}
	}
	s.deriveShards()
	s.hiccups, s.mounts = decisionSearch{}, decisionSearch{}
	for _, d := range s.p.Decisions {
		s.decisionUnits += len(d.Units)
	}
}
