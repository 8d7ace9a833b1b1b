// Package verdict names the faults that the matrix shows. It is pure: the matrix, the
// committed verdicts and the time go in, and a Result comes out.
//
// A node "misses" another when their direct link is cut or impaired. One bad cell is a link fault. A row
// or column with many is the fault of that server or gateway. Many rows crossing many columns are a
// "block": no single node explains it, so it gets the ambiguous verdict, which "holds" its nodes and
// blames none. A node that nobody reaches, even by a detour, is down.
//
// The servers of one machine count as one: see machines.go.
//
// shape.go finds those patterns, classifier.go allows for cells that are new or unknown, confirm.go tests a
// suspect, down.go judges who is down, slow.go who is slow, review.go lifts verdicts, and sweep.go asks for probes.
package verdict

import (
	"time"

	"causeway/internal/cluster"
)

// Result is what the evidence says about the committed verdicts. It depends on
// the verdicts passed in, so it repeats itself until the caller commits it.
type Result struct {
	// Ready is false until the classifier has watched for a full window. Until
	// then New is empty and nothing is Cleared.
	Ready bool
	// New lists the verdicts that have settled and are not yet committed.
	New []Finding
	// Standing has one review for each committed verdict, in the same order.
	Standing []Review
	// Pending lists the faults that have no verdict yet.
	Pending []Pending
	// Troubled lists the nodes that miss many, or whose reports are late, and that are not down.
	Troubled []cluster.NodeID
	// SlowBeyondBrake lists the slow servers that get no verdict, because too many are slow.
	SlowBeyondBrake []cluster.NodeID
	// Sweeps lists the links to have probed, because idle links are probed too
	// slowly to trust within one window. Send each key a wire.Sweep of its
	// value. They are already rate-limited, and not repeated.
	Sweeps map[cluster.NodeID][]cluster.NodeID
}

// Finding is a verdict with its grounds.
type Finding struct {
	cluster.Verdict
	// Replaces holds the indexes of the committed verdicts that this one
	// supersedes: lift them in the same decision. A verdict that only gains or
	// loses nodes replaces its earlier self, and keeps its Key.
	Replaces []int
	// Reason is one plain sentence.
	Reason string
	// Evidence and Rejected are plain sentences: what was seen, and the other
	// verdicts that were turned down.
	Evidence, Rejected []string
}

// State is what has become of a committed verdict.
type State uint8

// The states.
const (
	// Unproven: the fault is not seen now, but there is no evidence to lift it. Start no costly reaction.
	Unproven State = iota
	// Holds: this leader sees the fault too.
	Holds
	// Cleared: there is evidence that the fault is over. Lift the verdict.
	Cleared
	// Superseded: a Finding in Result.New replaces it.
	Superseded
)

func (s State) String() string {
	return [...]string{"unproven", "holds", "cleared", "superseded"}[s]
}

// Review is the present state of a committed verdict.
type Review struct {
	State State
	// Reason is one plain sentence, set when Cleared.
	Reason string
}

// Pending is a fault with the verdict that it is heading for.
type Pending struct {
	cluster.Verdict
	// Left is what remains of its window. At zero it waits for missing reports.
	Left time.Duration
}

// Key identifies a fault while its verdict gains and loses nodes. All
// ambiguous verdicts have the same key.
type Key struct {
	Kind cluster.VerdictKind
	// Server and Gateway are the nodes that the verdict blames, or a link's ends.
	Server, Gateway cluster.NodeID
}

// KeyOf returns a verdict's key.
func KeyOf(v cluster.Verdict) Key {
	k := Key{Kind: v.Kind}
	if v.Kind == cluster.VerdictAmbiguous {
		return k
	}
	if v.Kind != cluster.VerdictGateway && len(v.Servers) > 0 {
		k.Server = v.Servers[0]
	}
	if v.Kind != cluster.VerdictServer && len(v.Gateways) > 0 {
		k.Gateway = v.Gateways[0]
	}
	return k
}
