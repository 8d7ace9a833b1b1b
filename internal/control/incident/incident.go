// Package incident groups faults, the managers' reactions and the clients' troubles into incidents.
// It is a pure core: a Book is given an Observation each second, and has no locks, clocks or I/O.
// Nothing is decided by it. See journal/design/incidents.md.
package incident

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Time is the leader's clock, in Unix nanoseconds.
type Time int64

// At converts a time of day.
func At(t time.Time) Time { return Time(t.UnixNano()) }

// UTC undoes At.
func (t Time) UTC() time.Time { return time.Unix(0, int64(t)).UTC() }

// Add returns a later time.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from o to t.
func (t Time) Sub(o Time) time.Duration { return time.Duration(t - o) }

// Kind is what is wrong. The values are stored.
type Kind string

// The kinds. The first six are the verdicts.
const (
	Down      = Kind(cluster.VerdictDown)
	Ambiguous = Kind(cluster.VerdictAmbiguous)
	Server    = Kind(cluster.VerdictServer)
	Gateway   = Kind(cluster.VerdictGateway)
	Slow      = Kind(cluster.VerdictSlow)
	Link      = Kind(cluster.VerdictLink)

	Disk     Kind = "disk"
	Full     Kind = "full"
	NoLeader Kind = "no-leader"
	// Outage names the primaries of units that nobody serves, and Behind the servers with stale copies.
	Outage Kind = "outage"
	Behind Kind = "behind"
	// Clients means that some were failed or slowed.
	Clients Kind = "clients"
)

// ranked has the kinds that explain most first.
var ranked = []Kind{Down, Ambiguous, Disk, Full, Server, Gateway, Slow, NoLeader, Link, Outage, Behind, Clients}

// Condition is something that is wrong.
type Condition struct {
	Kind Kind
	// Nodes are where the fault lies, and Racks are those that it has taken whole.
	Nodes, Racks []string `cbor:",omitempty"`
	// Units counts those that it leaves unserved, or for Behind, on one copy.
	Units int `cbor:",omitempty"`
	// For an Outage, Archives names those that cannot be read, and Without the servers that are down, and have a part in what is unserved.
	Archives, Without []string `cbor:",omitempty"`
	// Stranded counts the clients that a gateway had when it went down.
	Stranded int `cbor:",omitempty"`
	// Restarted means that NoLeader began before Since, which is only when the first manager started again.
	Restarted bool `cbor:",omitempty"`
	// Stalled means that for NoLeader there was one, but that it could commit nothing.
	Stalled bool `cbor:",omitempty"`
	// Planned means that the Nodes of Down were all in maintenance as they went.
	Planned bool `cbor:",omitempty"`
	Since   Time
}

// Cause is the sum of an incident's conditions of one kind. Its Units are the most at one time.
type Cause struct {
	Condition
	// Last is when it last held, and Lasted is for how long in all.
	Last   Time
	Lasted time.Duration
	Holds  bool `cbor:",omitempty"`
	// AtOnce is the most of its Nodes that it held for at one time.
	AtOnce int `cbor:",omitempty"`
	// InRacks has those of its Nodes that make up its Racks. Earlier releases did not record that.
	InRacks []string `cbor:",omitempty"`
}

// Reaction is the sum of an incident's decisions with one action.
type Reaction struct {
	Action           string
	Decisions, Units int
	First            cluster.Epoch
}

// Busy is a client that moves so many bytes a second.
type Busy struct {
	wire.Use
	Bytes int64
}

// Incident is all that belongs together. Its lists of volumes and clients are cut short.
type Incident struct {
	ID uint64
	// Revision is the Book's, at the last change.
	Revision uint64
	// Start and Last are the first and the last time that anything was wrong. Turned is when a cause last began, spread or ended.
	Start, Last, Turned Time
	Open                bool       `cbor:",omitempty"`
	Causes              []Cause    // as ranked
	Reactions           []Reaction `cbor:",omitempty"`
	// OneCopy is for how long any unit had one current copy.
	OneCopy time.Duration `cbor:",omitempty"`
	// OneCopyUntil is the end of the time that it counts.
	OneCopyUntil Time `cbor:",omitempty"`
	// Unserved and Exposed are the volumes of its Outage and its Behind.
	Unserved, Exposed []string `cbor:",omitempty"`
	// Touched are those that the managers' reactions changed, or whose clients lost a gateway. See volumes.go.
	Touched     []string `cbor:",omitempty"`
	MoreVolumes bool     `cbor:",omitempty"`
	// Hurt has the worst off of so many Clients, first. Once some are Unnamed, there may have been more.
	Unnamed bool          `cbor:",omitempty"`
	Hurt    []wire.Hurt   `cbor:",omitempty"`
	Clients int           `cbor:",omitempty"`
	Errors  int64         `cbor:",omitempty"`
	Longest time.Duration `cbor:",omitempty"`
	// Busiest is from the seconds in which clients were hurt.
	Busiest []Busy `cbor:",omitempty"`
	// Untold and Unwatched say what it may lack: see gaps.go.
	Untold    []Process `cbor:",omitempty"`
	Unwatched bool      `cbor:",omitempty"`
}

const (
	// Listed bounds an incident's list of clients.
	Listed      = 50
	busiestKept = 3
	// floodQueue is the bytes that a flood keeps waiting, as its rate times its wait. A slow node makes those take that much longer.
	floodQueue = 16 << 20
)

// Cause returns the one of a kind, or nil.
func (in *Incident) Cause(k Kind) *Cause {
	for i := range in.Causes {
		if in.Causes[i].Kind == k {
			return &in.Causes[i]
		}
	}
	return nil
}

// flood returns the place in Hurt of a client that may have caused its own waits and the others', or -1.
// It got no error. If no fault explains the waits, it is the busiest. Behind a slow node, it is a busy one with a deep queue.
func (in *Incident) flood() int {
	if len(in.Hurt) < 2 {
		return -1
	}
	for _, b := range in.Busiest {
		at := slices.IndexFunc(in.Hurt, func(h wire.Hurt) bool { return h.Use == b.Use && h.Errors == 0 })
		if in.Causes[0].Kind == Clients {
			return at
		}
		deepQueue := at >= 0 && float64(b.Bytes)*in.Hurt[at].Longest.Seconds() >= floodQueue
		if in.Causes[0].Kind == Slow && deepQueue {
			return at
		}
	}
	return -1
}

// Victims is Hurt, but with a flood last, however long it waited.
func (in *Incident) Victims() []wire.Hurt {
	if at := in.flood(); at >= 0 {
		return slices.Concat(in.Hurt[:at], in.Hurt[at+1:], in.Hurt[at:at+1])
	}
	return in.Hurt
}

// Clone returns a copy that later steps leave alone. The lists of names are never changed in place.
func (in *Incident) Clone() *Incident {
	c := *in
	c.Causes, c.Reactions, c.Hurt, c.Busiest = slices.Clone(c.Causes), slices.Clone(c.Reactions), slices.Clone(c.Hurt), slices.Clone(c.Busiest)
	c.Untold = slices.Clone(c.Untold)
	return &c
}

func union(names, more []string) []string {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

func overlap(a, b []string) bool {
	return slices.ContainsFunc(a, func(name string) bool { return slices.Contains(b, name) })
}
