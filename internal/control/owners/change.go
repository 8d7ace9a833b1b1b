// Package owners decides who may write to a volume. It has each volume's owner and fence, and remembers every client that may
// still have a cache, so that none writes over data which it has not seen.
//
// It is a part of the managers' log: its rules are deterministic, and read no clock, disk or socket. A View answers questions,
// and a Change applies one entry. owner.go has the rule for owners, and client_table.go the rule for clients that return.
package owners

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Clients is what the log stores under volumes' names. Clients return by name, so it outlasts the volumes.
type Clients struct {
	ClientTables  clientTables    `cbor:"Rosters,omitempty" json:"Rosters"`
	Hashed        hashedByName    `cbor:",omitempty"`
	HostProcesses processesByName `cbor:",omitempty" json:",omitempty"`
	// SnapshotReaders has the oldest first.
	SnapshotReaders []SnapshotReader `cbor:",omitempty" json:",omitempty"`
	HashedReaders   []hashedReaders  `cbor:",omitempty" json:",omitempty"`
	// Unlisted is sorted by name.
	Unlisted []*Unlisted `cbor:",omitempty"`
}

// Record is what the log stores with each volume.
type Record struct {
	Ownership Ownership
	// Arrivals are explained in arrivals.go.
	Arrivals []arrival `cbor:",omitempty" json:",omitempty"`
	// LastWriter is the identity of the last owner, if it is known that the data under this name has not changed since.
	LastWriter string `cbor:",omitempty"`
}

// Volume refers to one volume of the log's state.
type Volume struct {
	*cluster.Volume
	*Record
	InTrash bool
}

// Cluster is all that these rules read of the rest of the log's state.
type Cluster interface {
	Level() cluster.Level
	// VolumeByID also finds a volume in the trash, and VolumeByName does not.
	VolumeByID(cluster.VolumeID) (Volume, bool)
	VolumeByName(string) (Volume, bool)
	// Export returns the ready snapshot or the readable archive that has a name.
	Export(id cluster.VolumeID, name string) (_ cluster.Snapshot, found bool)
	// Name returns a gateway's.
	Name(cluster.NodeID) string
	// Runs reports whether the process of a writer's gateway is still the one that has joined.
	Runs(cluster.Writer) bool
	// Connected reports whether it is also not down. An attach outlives its gateways.
	Connected(cluster.Writer) bool
	// ShutsOut reports whether the access lists or a revocation keep a writer from writing.
	ShutsOut(*cluster.Volume, cluster.Writer) bool
}

// View answers questions about owners and clients.
type View struct {
	clients *Clients
	cluster Cluster
}

// NewView returns a view that follows the changes to both.
func NewView(clients *Clients, c Cluster) View { return View{clients, c} }

// News is a change to a volume that other nodes must hear of.
type News uint8

const (
	// NewFence is for the volume's servers, which must have it before they answer a later writer.
	NewFence News = iota
	// NewOwner is for the gateways, and for the catalogs from which a restore learns of the volume's clients.
	NewOwner
	// WritersEnded is for the attaches of a shared volume. See cluster.Delta.Ended.
	WritersEnded
	// NewProcess is for the catalogs. See host_processes.go.
	NewProcess
)

// Log takes what a change means for the rest of the cluster.
type Log interface {
	// Announce opens an epoch, unless one is open.
	Announce(cluster.VolumeID, News)
	// Decide ends the open epoch with a decision that operators can read.
	Decide(fact.Fact)
}

// Rules numbers the changes to these rules within a level. A gateway's call names those under which it was proposed.
type Rules uint8

// NewestRules has the catalogs learn of each process, and forgets no reader of a snapshot.
const NewestRules Rules = 1

// Entry is the log entry that a Change applies.
type Entry struct {
	// Format is the level at which it was written, and ReplayedBy that of the release which first replayed it.
	Format, ReplayedBy byte
	Rules              Rules
	// Wall is the leader's time of day, in Unix nanoseconds. It is only shown to people.
	Wall int64
}

// Change applies an entry's rules.
type Change struct {
	View
	entry Entry
	// generation is the last that the log has issued.
	generation *cluster.Generation
	log        Log
}

// NewChange returns the change that an entry may make to a view's state.
func NewChange(v View, e Entry, lastGeneration *cluster.Generation, log Log) Change {
	return Change{v, e, lastGeneration, log}
}

// before guards a rule that has changed, since what a released entry does never may.
func (t Change) before(format byte) bool { return t.entry.Format < format }

// amended guards a rule that has changed within level 9.
func (t Change) amended() bool { return t.entry.Rules >= 1 }

func (t Change) nextGeneration() cluster.Generation {
	*t.generation++
	return *t.generation
}

func (t Change) decide(v Volume, f fact.Fact) {
	t.log.Announce(v.ID, NewOwner)
	f.Name = v.Name
	t.log.Decide(f)
}

func (s View) exists(id cluster.VolumeID) bool {
	_, found := s.cluster.VolumeByID(id)
	return found
}

// serves reports whether a volume exists, and is not in the trash.
func (s View) serves(id cluster.VolumeID) bool {
	v, found := s.cluster.VolumeByID(id)
	return found && !v.InTrash
}

func distinct[T cmp.Ordered](s []T) []T {
	slices.Sort(s)
	return slices.Compact(s)
}
