package consensus

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"fmt"
	"io"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// entryOverhead is what an entry is counted as, beyond its data.
const entryOverhead = 64

// image is a snapshot's data.
type image struct {
	// Log is drawn at random when a log is founded.
	Log    cluster.Nonce
	Roster roster
	// State is the Machine's snapshot, deflated to fit in one message.
	State []byte
}

func (im image) snapshot(at position) *pb.Snapshot {
	return &pb.Snapshot{
		Data:     wire.Marshal(im),
		Metadata: &pb.SnapshotMetadata{Index: new(at.Index), Term: new(uint64(at.Term)), ConfState: im.Roster.confState()},
	}
}

// applier feeds the Machine, and decides when to take a snapshot.
type applier struct {
	machine       Machine
	snapshotBytes int
	logID         cluster.Nonce
	roster        roster
	at            position
	// logSize is what has been applied since the last snapshot, of snapshotSize bytes.
	logSize, snapshotSize int
	// encoding is set while a snapshot is made in the background.
	encoding bool
}

// progress is what a batch of entries did.
type progress struct {
	at       position
	roster   roster
	outcomes []outcome
	changes  []confChange
	snapshot *pb.Snapshot // nil unless one cannot wait
}

type confChange struct {
	index  uint64
	change *pb.ConfChange
}

// commandOf returns an entry's command, or nil if it has none.
func commandOf(e *pb.Entry) []byte {
	if e.GetType() != pb.EntryNormal || len(e.GetData()) <= ticketSize {
		return nil
	}
	return e.GetData()[ticketSize:]
}

func (a *applier) foresee(entries []*pb.Entry) {
	for _, e := range entries {
		if command := commandOf(e); command != nil {
			a.machine.Foresee(command)
		}
	}
}

func (a *applier) apply(entries []*pb.Entry) (progress, error) {
	var p progress
	format := a.machine.Format()
	for _, e := range entries {
		a.at = positionOf(e)
		data := e.GetData()
		a.logSize += len(data) + entryOverhead
		switch {
		case e.GetType() == pb.EntryConfChange:
			change := &pb.ConfChange{}
			var members []Member
			if err := cmp.Or(proto.Unmarshal(data, change), wire.Unmarshal(change.GetContext(), &members)); err != nil {
				return p, fmt.Errorf("cannot read entry %d of the managers' log: %w", a.at.Index, err)
			}
			a.roster = a.roster.followedBy(a.at.Index, members)
			p.changes = append(p.changes, confChange{a.at.Index, change})
			p.outcomes = append(p.outcomes, outcome{at: a.at, ticket: change.GetId()})
		case len(data) >= ticketSize:
			o := outcome{at: a.at, ticket: binary.BigEndian.Uint64(data)}
			if command := commandOf(e); command != nil {
				result, err := a.machine.Apply(a.at.Index, command)
				if err != nil {
					return p, fmt.Errorf("cannot apply entry %d of the managers' log: %w", a.at.Index, err)
				}
				o.result = result
			}
			p.outcomes = append(p.outcomes, o)
		}
	}
	p.at, p.roster = a.at, a.roster
	if len(p.changes) > 0 || a.machine.Format() != format { // a new member accepts only a snapshot that lists it
		p.snapshot, a.snapshotSize = a.freeze()()
	}
	return p, nil
}

// freeze returns a function that makes a snapshot at the present position, and gives the size of its state.
func (a *applier) freeze() func() (*pb.Snapshot, int) {
	logID, roster, at, encode := a.logID, a.roster, a.at, a.machine.Freeze()
	a.logSize = 0
	return func() (*pb.Snapshot, int) {
		state := encode()
		return image{logID, roster, wire.Compress(state)}.snapshot(at), len(state)
	}
}

// compactIfDue runs in the applier's turn. Waiting for as much log as snapshot keeps the cost of snapshots in proportion
// to the log's. A large state takes a second to encode, and no failover may wait for that.
func (n *Node) compactIfDue() {
	a := n.applier
	if a.encoding || a.logSize <= max(cmp.Or(a.snapshotBytes, 4<<20), a.snapshotSize) {
		return
	}
	a.encoding = true
	encode := a.freeze()
	n.tasks.Go(func() {
		snapshot, size := encode()
		n.post(func() { n.compact(snapshot) })
		n.applying.add(func() { a.encoding, a.snapshotSize = false, size })
	})
}

// compact does nothing if the store has a later snapshot by now.
func (n *Node) compact(s *pb.Snapshot) {
	n.onDisk(func() error { return n.store.compact(s) }, func() {})
}

func (a *applier) restore(s *pb.Snapshot) error {
	var im image
	err := wire.Unmarshal(s.GetData(), &im)
	var state []byte
	if err == nil {
		state, err = io.ReadAll(flate.NewReader(bytes.NewReader(im.State)))
	}
	if err == nil {
		err = a.machine.Restore(s.GetMetadata().GetIndex(), state)
	}
	if err != nil {
		return fmt.Errorf("cannot read the snapshot in the managers' log: %w", err)
	}
	a.logID, a.roster, a.at = im.Log, im.Roster, positionOf(s.GetMetadata())
	a.logSize, a.snapshotSize = 0, len(state)
	return nil
}

// apply has the applier take committed entries.
func (n *Node) apply(m *pb.Message) {
	n.applying.add(func() {
		p, err := n.applier.apply(m.GetEntries())
		if err != nil {
			n.stop(err)
			return
		}
		n.post(func() {
			n.advance(p)
			n.deliver(m.GetResponses())
		})
		n.compactIfDue()
	})
}

// restore has the applier take a snapshot that is now on disk.
func (n *Node) restore(s *pb.Snapshot) {
	n.applying.add(func() {
		if err := n.applier.restore(s); err != nil {
			n.stop(err)
			return
		}
		p := progress{at: n.applier.at, roster: n.applier.roster}
		n.post(func() { n.advance(p) })
	})
}

// advance tells Raft and the proposers what the applier has done.
func (n *Node) advance(p progress) {
	if len(p.changes) > 0 {
		n.ready() // brings n.restored up to date
	}
	for _, c := range p.changes {
		if c.index > n.restored { // or Raft already has a later membership
			n.raft.ApplyConfChange(c.change)
		}
	}
	n.applied = p.at
	if p.roster.Index != n.roster.Index {
		n.setRoster(p.roster)
		n.publish()
	}
	for _, o := range p.outcomes {
		if l := n.leadership; l != nil && l.term == o.at.Term {
			l.finish(o)
		}
	}
	if p.snapshot != nil {
		n.compact(p.snapshot)
	}
}
