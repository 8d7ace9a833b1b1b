// Package pattern makes labelled fault patterns, plays them to the classifier
// as the reports that a fleet would send, and scores the verdicts.
package pattern

import (
	"fmt"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/bays"
)

// Fleet is a cluster's size. Disks is as in bays.Layout.
type Fleet struct{ Servers, Gateways, Racks, Disks int }

// Server returns the ID of a server, counted from 0.
func (f Fleet) Server(i int) cluster.NodeID { return cluster.NodeID(1 + i) }

// Gateway returns the ID of a gateway, counted from 0.
func (f Fleet) Gateway(j int) cluster.NodeID { return cluster.NodeID(1 + f.Servers + j) }

// Nodes returns the log's records of the fleet, in order of ID.
func (f Fleet) Nodes() []cluster.Node {
	nodes := make([]cluster.Node, f.Servers+f.Gateways)
	for i := range nodes {
		n := &nodes[i]
		n.ID, n.Joined = cluster.NodeID(i+1), 1
		if i < f.Servers {
			n.Name, n.Role = fmt.Sprint("s", i+1), cluster.Server
			n.Rack, n.MachineName = bays.Layout{Servers: f.Servers, Racks: f.Racks, Disks: f.Disks}.Place(i)
		} else {
			n.Name, n.Role = fmt.Sprint("g", i-f.Servers+1), cluster.Gateway
		}
	}
	return nodes
}

// Span is a stretch of a pattern's time.
type Span struct{ From, To time.Duration }

func (s Span) has(t time.Duration) bool { return s.From <= t && t < s.To }

// Cut fails the direct links between some servers and some gateways.
type Cut struct {
	Span
	Servers, Gateways []cluster.NodeID
	Lossy             bool
	// If Down is set the links flap, together unless Scattered.
	Down, Up  time.Duration
	Scattered bool
}

// Outage is something that befalls whole nodes.
type Outage struct {
	Span
	Nodes []cluster.NodeID
}

// Label is a verdict that a pattern deserves, from Since until the pattern heals.
type Label struct {
	cluster.Verdict
	Since time.Duration
}

// Pattern is some faults, what makes them hard to see, and the right answer.
// The labels follow from how it was built, not from any classifier.
type Pattern struct {
	Seed uint64
	Fleet
	Family string
	Cuts   []Cut
	// Dead nodes are reached by nobody. Mute nodes work, but neither reach the
	// managers nor hear from them.
	Dead, Mute []Outage
	// Slow servers have found themselves far slower than their partners, and report it.
	Slow []Outage
	// Choked is a slow server whose port is so full that it seems dead. The leader finds that soon after it begins.
	Choked Outage
	// Busy is the share of links with live I/O, whose ends see a fault at once.
	Busy float64
	// Late is the most that a report is delayed, and Lost the share that vanish.
	Late time.Duration
	Lost float64
	// Heal is when every fault has ended.
	Heal   time.Duration
	Labels []Label
	// Clear means that the labelled faults are continuous and the only ones, and
	// that every report arrives on time.
	Clear bool
}
