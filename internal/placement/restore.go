package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/wire"
	"causeway/internal/words"
	"causeway/internal/writers"
)

// A backup says where the units were. Since then they may have been degraded,
// moved or created, and a server deletes whatever the log does not give it. So
// a restored state tells no node anything, and takes no command, until Rebuild
// has replaced the placement with what the servers' disks hold:
//
//   - Every server has restarted to send its Inventory, so nothing is being written.
//   - Of a unit's copies, the one with the highest head has every acknowledged
//     write; a copy that was still being filled has no head. That one becomes the
//     only current copy, and the other is resynced from it.
//   - Units that the backup does not know get a volume, so that none is deleted.
//   - Epochs, generations and volume IDs leap past any that the lost log gave out.
//   - A server that sent no inventory may have newer data than the rest, so its
//     disk is turned away afterwards rather than cleared.
const (
	restoreLeap = 1 << 32
	volumeLeap  = 1 << 20
	// recoveredReader keeps a recovered volume closed: its access lists are not known.
	recoveredReader = "nobody-until-set"
)

// ErrRestoring refuses commands between BeginRestore and Rebuild.
var ErrRestoring = errors.New("the managers' log is older than the servers' disks: restart every server, then run `causeway managers finish-restore`")

// Rebuild ends a restore.
type Rebuild struct {
	Servers []Inventory
	// Gone names the servers whose data the operator gives up.
	Gone []string
}

// Inventory is a server's wire.Inventory, with the identity that its certificate proved.
type Inventory struct {
	From cluster.Identity
	wire.Inventory
}

// BeginRestore turns a backup's state into the first state of a new log.
func (s *State) BeginRestore() {
	s.p.Restoring = true
	s.p.Clock.Term, s.p.Clock.Elapsed = 0, 0 // the new log's terms start again
}

// seen takes a server's word that an epoch was once committed. If the state has
// not reached it, every manager that had it has lost it. The log is then no
// better than a backup, and to go on would give the same epochs out twice.
func (t *txn) seen(e cluster.Epoch, on cluster.UnitID) error {
	if !t.Knows(e) || on != 0 && t.Lacks(on, e) {
		t.p.Restoring = true
		t.epoch()
		t.p.Forked = t.fork(e)
		t.decide(Decision{Action: ActionRestore,
			Reason: fmt.Sprintf("A server has seen epoch %d, which the managers' log has lost, so their disks are old and they decide nothing until the placement is rebuilt from the servers.", e)})
	}
	return nil
}

// Lacks reports whether a unit cannot have taken a write in an epoch of this
// state. What is from before a restore has been accounted for.
func (s *State) Lacks(id cluster.UnitID, e cluster.Epoch) bool {
	switch u := s.Unit(id); {
	case e <= s.p.Restored:
		return false
	case !s.Knows(e):
		return true
	case u != nil:
		return u.Epoch < e
	}
	return id.Volume() > s.p.LastVolume || s.volumes[id.Volume()] != nil // or else it was deleted
}

// Restoring reports whether the state waits for Rebuild.
func (s *State) Restoring() bool { return s.p.Restoring }

// Unheard lists the servers whose disks are not among the inventories.
func (s *State) Unheard(servers []Inventory) []cluster.NodeID {
	heard := map[string]bool{}
	for _, in := range servers {
		heard[in.From.Name] = in.Join.Cluster == s.p.Cluster
	}
	var ids []cluster.NodeID
	for _, n := range s.p.Nodes {
		if n.Role == cluster.Server && !n.Removed && !heard[n.Name] {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// leftOut reports whether a Join comes from a disk that a restore did not look at.
func (s *State) leftOut(j *Join) bool {
	n := s.named[j.From.Name]
	return s.p.Restored != 0 && j.Cluster != 0 && (n == nil || n.Joined < s.p.Restored)
}

// found is one copy on a server's disk.
type found struct {
	server cluster.NodeID
	wire.Holding
}

func (t *txn) rebuild(r *Rebuild) error {
	if !t.p.Restoring {
		return errors.New("the managers are not being restored, so there is nothing to finish")
	}
	servers, err := t.checkRebuild(r)
	if err != nil {
		return err
	}
	gone := t.Unheard(servers)
	lastVolume, before := t.p.LastVolume, State{p: t.p}
	for _, in := range servers {
		for _, h := range in.Holdings {
			t.p.Epoch = max(t.p.Epoch, h.Head.Epoch)
			if writers.Overtakable(h.Generation) {
				t.p.Generation = max(t.p.Generation, h.Generation)
			}
			t.p.LastVolume = max(t.p.LastVolume, h.Unit.Volume())
		}
	}
	t.p.Epoch, t.p.Generation, t.p.LastVolume = t.p.Epoch+restoreLeap, t.p.Generation+restoreLeap, t.p.LastVolume+volumeLeap
	t.p.Restoring, t.p.Restored, t.p.Verdicts = false, t.p.Epoch, nil
	t.p.Skip, t.p.Gaps, t.p.Forked = 0, nil, 0

	copies := t.enrol(servers, gone)
	notes := t.adoptUnknown(copies, lastVolume)
	var present []*Node
	for _, n := range t.p.Nodes {
		if n.Role == cluster.Server && !n.Removed && !n.DiskLost {
			present = append(present, n)
		}
	}
	lost, diverged := 0, 0
	for u := range t.Units() {
		if rivals := before.rivals(copies[u.ID]); rivals != nil {
			t.replace(u, rivals, present)
			u.Lost = true
			diverged++
		} else if t.replace(u, copies[u.ID], present); u.Lost {
			lost++
		}
	}
	if diverged > 0 {
		notes = append(notes, fmt.Sprintf("The copies of %s went separate ways when the log lost its end, and wait for an operator to choose. The first copy has the writes from before that, and the second any from after.", words.Count(diverged, "unit")))
	}
	if lost > 0 {
		notes = append(notes, fmt.Sprintf("No server has a whole copy of %s, which wait for an operator.", words.Count(lost, "unit")))
	}
	t.derive() // also empties the history, so every node gets a full delta
	t.epoch()
	t.decide(Decision{Action: ActionRestore, Servers: t.Names(gone), Evidence: notes,
		Reason: fmt.Sprintf("The placement was rebuilt from the disks, and each unit was put on its newest copy among %s.", words.Count(len(servers), "server"))})
	return nil
}

// checkRebuild returns the inventories of this cluster's disks, or why they do not suffice.
func (t *txn) checkRebuild(r *Rebuild) ([]Inventory, error) {
	servers := slices.DeleteFunc(slices.Clone(r.Servers), func(in Inventory) bool { return in.Join.Cluster != t.p.Cluster })
	racks := map[string]bool{}
	for _, in := range servers {
		if n := t.named[in.From.Name]; n != nil && n.Role != cluster.Server || in.Join.Rack == "" {
			return nil, fmt.Errorf("%s names no rack, or has a gateway's name: correct its settings and start it again", in.From.Name)
		}
		if slices.ContainsFunc(in.Holdings, func(h wire.Holding) bool { return h.Unit.Volume() == 0 || h.Unit.Index() >= MaxVolumeUnits }) {
			return nil, fmt.Errorf("%s lists a unit that cannot exist: stop it, and give it up or repair its disk", in.From.Name)
		}
		racks[in.Join.Rack] = true
	}
	unheard := slices.DeleteFunc(t.Unheard(servers), func(id cluster.NodeID) bool { return slices.Contains(r.Gone, t.Name(id)) })
	if len(unheard) > 0 {
		return nil, fmt.Errorf("the disks of %s have not been seen, and may have the newest data: restart those servers, or name them as gone", t.List(unheard))
	}
	if len(racks) < 2 {
		return nil, errors.New("a restore needs servers in two racks: restart more of them")
	}
	return servers, nil
}

// enrol records the servers' running processes, and returns each unit's copies, newest first.
func (t *txn) enrol(servers []Inventory, gone []cluster.NodeID) map[cluster.UnitID][]found {
	for _, n := range t.p.Nodes {
		n.Down, n.Fenced, n.Avoid, n.DiskLost = false, 0, nil, slices.Contains(gone, n.ID)
	}
	copies := map[cluster.UnitID][]found{}
	for _, in := range servers {
		n := t.named[in.From.Name]
		if n == nil {
			n = &Node{Node: cluster.Node{ID: cluster.NodeID(len(t.p.Nodes) + 1)}}
			t.p.Nodes, t.named[in.From.Name] = append(t.p.Nodes, n), n
		}
		n.Address = cluster.Address{Identity: in.From, Rack: in.Join.Rack, Addr: in.Join.Addr}
		n.Joined, n.Boot, n.Capacity = t.p.Epoch, in.Join.Boot, max(0, in.Join.Capacity)
		for _, h := range in.Holdings {
			if h.Head != (cluster.Head{}) || !h.Empty {
				copies[h.Unit] = append(copies[h.Unit], found{n.ID, h})
			}
		}
	}
	for _, c := range copies {
		slices.SortStableFunc(c, func(a, b found) int { return b.Head.Compare(a.Head) })
	}
	return copies
}

// adoptUnknown makes room in volumes for the units that were created after the
// backup. Those of a volume that was deleted before it are left to be dropped.
func (t *txn) adoptUnknown(copies map[cluster.UnitID][]found, lastVolume cluster.VolumeID) (notes []string) {
	units := map[cluster.VolumeID]int{}
	for id := range copies {
		units[id.Volume()] = max(units[id.Volume()], id.Index()+1)
	}
	for _, id := range slices.Sorted(maps.Keys(units)) {
		v := t.volumes[id]
		switch {
		case v == nil && id > lastVolume:
			name := fmt.Sprintf("recovered-%d", id)
			for t.volumeNames[name] != nil {
				name += "_"
			}
			v = &volume{Volume: cluster.Volume{ID: id, Name: name, UnitSize: cluster.MaxUnitSize, Readers: []string{recoveredReader}}}
			t.p.Volumes = append(t.p.Volumes, v)
			notes = append(notes, fmt.Sprintf("Volume %s was created after the backup. Its unit size is not known, so each of its units starts at a multiple of %s; it is closed to clients until its access is set.", name, sized(v.UnitSize)))
		case v != nil && units[id] > len(v.Records):
			notes = append(notes, fmt.Sprintf("Volume %s grew after the backup, and now ends with its last written unit.", v.Name))
		default:
			continue
		}
		for i := len(v.Records); i < units[id]; i++ {
			v.Records = append(v.Records, &Unit{Unit: cluster.Unit{ID: cluster.UnitOf(id, i), Size: v.UnitSize, Shared: v.Shared, Born: t.p.Epoch}})
		}
		v.Size = int64(units[id]) * v.UnitSize
	}
	return notes
}

// replace puts a unit on its newest copy. present spans two racks.
func (t *txn) replace(u *Unit, copies []found, present []*Node) {
	// In order of preference: who has data, who had the unit, anyone.
	var choices []*Node
	for _, c := range copies {
		choices = append(choices, t.Node(c.server))
	}
	vanished := false
	for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
		if n := t.Node(id); n != nil && !n.DiskLost {
			choices = append(choices, n)
		} else if n != nil && u.Current(id) {
			vanished = true
		}
	}
	turn := (u.ID.Index() + int(u.ID.Volume())) % len(present)
	choices = slices.Concat(choices, present[turn:], present[:turn])
	primary := choices[0]
	secondary := choices[slices.IndexFunc(choices, func(n *Node) bool { return n.Rack != primary.Rack })]

	var head cluster.Head
	if len(copies) > 0 {
		head = copies[0].Head
	}
	headless := head == cluster.Head{} && (len(copies) > 0 || vanished && !u.Current(primary.ID))
	// No copy at all, on servers that are all here, means that the volume was deleted after the backup.
	behind := head.Compare(u.Floor) < 0 && (len(copies) > 0 || vanished)
	*u = Unit{Unit: cluster.Unit{
		ID: u.ID, Epoch: t.p.Epoch, Size: u.Size, Shared: u.Shared, Born: u.Born, Accepted: u.Accepted,
		Primary: primary.ID, Secondary: secondary.ID, Degraded: true, Floor: head,
		Lost: cmp.Or(headless, behind, u.Lost && head.Epoch < u.Epoch),
	}}
}
