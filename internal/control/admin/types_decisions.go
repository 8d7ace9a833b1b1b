package admin

import (
	"time"

	"causeway/internal/cluster"
)

// Decision is one epoch of the log.
type Decision struct {
	Epoch cluster.Epoch `json:"epoch"`
	Time  time.Time     `json:"time"`
	// Verdict is empty where none caused the decision.
	Verdict  cluster.VerdictKind `json:"verdict"`
	Action   string              `json:"action"`
	Reason   string              `json:"reason"`
	Servers  []string            `json:"servers"`
	Gateways []string            `json:"gateways"`
	Rack     string              `json:"rack,omitempty"`
	Volumes  []string            `json:"volumes"`
	Operator string              `json:"operator,omitempty"`
	// UnitCount is how many units the decision changed.
	UnitCount int `json:"unit_count"`
	// Changes is set only where it was asked for.
	Changes []Change `json:"changes,omitempty"`
}

// Change is a unit as a decision left it.
type Change struct {
	Unit
	// ID tells apart the units of volumes that had the same name. Volume is empty if it has been deleted.
	ID cluster.UnitID `json:"id"`
	// Started is the cause of a move that started here, and Finished of one that finished.
	Started  string `json:"move_started,omitempty"`
	Finished string `json:"move_finished,omitempty"`
}

// Explanation is a decision with its grounds and its changes.
type Explanation struct {
	Decision
	Evidence []string `json:"evidence"`
	// Alternatives were turned down. Each says why.
	Alternatives []string `json:"alternatives"`
}
