package placement

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Action is a decision's kind.
type Action string

// The actions.
const (
	ActionDetour        Action = "detour"
	ActionDemote        Action = "demote"
	ActionFence         Action = "fence"
	ActionHold          Action = "hold"
	ActionDown          Action = "mark-down"
	ActionSideline      Action = "sideline"
	ActionLift          Action = "lift"
	ActionReadmit       Action = "readmit"
	ActionSwap          Action = "swap"
	ActionDegrade       Action = "degrade"
	ActionDrop          Action = "drop-copy"
	ActionRejoin        Action = "rejoin"
	ActionStartMove     Action = "start-move"
	ActionPauseMove     Action = "pause-move"
	ActionResumeMove    Action = "resume-move"
	ActionCancelMove    Action = "cancel-move"
	ActionFinishMove    Action = "finish-move"
	ActionInit          Action = "init"
	ActionJoin          Action = "join"
	ActionOldDisk       Action = "old-disk"
	ActionDiskLost      Action = "disk-lost"
	ActionAccept        Action = "accept"
	ActionQuarantine    Action = "set-aside"
	ActionDiscard       Action = "discard-aside"
	ActionReleaseSource Action = "release-source"
	ActionGiveUp        Action = "give-up"
	ActionCreate        Action = "create-volume"
	ActionResize        Action = "resize-volume"
	ActionRemoveCopy    Action = "remove-copy"
	ActionLimit         Action = "set-limit"
	ActionCopies        Action = "set-copies"
	ActionAccess        Action = "set-access"
	ActionDelete        Action = "delete-volume"
	ActionOwn           Action = "own-volume"
	ActionFree          Action = "free-volume"
	ActionRelease       Action = "release-volume"
	ActionReadmitWriter Action = "readmit-writer"
	ActionDrain         Action = "drain"
	ActionRemove        Action = "remove"
	ActionMaintenance   Action = "maintenance"
	ActionRebalance     Action = "rebalance"
	ActionMoves         Action = "switch-moves"
	ActionApproveRack   Action = "approve-rack"
	ActionSettings      Action = "settings"
	ActionRevoke        Action = "revoke"
	ActionRestore       Action = "restore"
	ActionUpgrade       Action = "upgrade"
	ActionManagers      Action = "managers"
)

// The oldest decisions are forgotten beyond these many decisions, or these
// many units named by them in all.
const (
	keptDecisions     = 20_000
	keptDecisionUnits = 200_000
)

// Decision records one epoch for people and for checkers. It never changes.
type Decision struct {
	Epoch cluster.Epoch
	// Wall is the leader's clock, in Unix nanoseconds.
	Wall int64
	// Verdict is empty where none caused the decision.
	Verdict cluster.VerdictKind `cbor:",omitempty"`
	Action  Action
	// Fact is what the state machine did, and Details are what it found. Package wording makes sentences of them.
	Fact    fact.Fact   `cbor:",omitzero"`
	Details []fact.Fact `cbor:",omitempty"`
	// Reason, Evidence and Alternatives come with a command, as the leader worded them.
	// In a snapshot of format 1 or 2 they stand for Fact and Details too.
	Reason       string   `cbor:",omitempty"`
	Evidence     []string `cbor:",omitempty"`
	Alternatives []string `cbor:",omitempty"` // turned down, each with why
	Operator     string   `cbor:",omitempty"`
	// The nodes, rack and volumes that the decision is about, by name.
	Servers, Gateways []string `cbor:",omitempty"`
	Rack              string   `cbor:",omitempty"`
	Volumes           []string `cbor:",omitempty"`
	// Units has every unit that the decision changed, as it left it. New units
	// are left out: they start whole.
	Units []Touched `cbor:",omitempty"`
}

// Time returns when the decision was proposed.
func (d *Decision) Time() time.Time { return time.Unix(0, d.Wall).UTC() }

// Touched is a unit as a decision left it.
type Touched struct {
	Unit               cluster.UnitID
	Primary, Secondary cluster.NodeID
	Further            []cluster.NodeID `cbor:",omitempty"`
	FurtherCurrent     int              `cbor:",omitempty"`
	Degraded, Lost     bool             `cbor:",omitempty"`
	Target, Leaving    cluster.NodeID   `cbor:",omitempty"`
	Paused             bool             `cbor:",omitempty"`
	Deputy             cluster.NodeID   `cbor:",omitempty" json:",omitempty"`
	// LogOffered is that deputy's MayBeShort.
	LogOffered bool `cbor:",omitempty" json:",omitempty"`
	// Started is set if a move started here, and Finished if one finished.
	Started, Finished MoveCause `cbor:",omitempty"`
}

// Decisions returns the retained decisions after an epoch, oldest first.
func (s *State) Decisions(after cluster.Epoch) []*Decision {
	i, found := s.findDecision(after)
	if found {
		i++
	}
	return slices.Clone(s.p.Decisions[i:])
}

// Decision returns an epoch's decision, or nil if it had none or is forgotten.
func (s *State) Decision(e cluster.Epoch) *Decision {
	if i, found := s.findDecision(e); found {
		return s.p.Decisions[i]
	}
	return nil
}

func (s *State) findDecision(e cluster.Epoch) (int, bool) {
	return slices.BinarySearchFunc(s.p.Decisions, e, func(d *Decision, e cluster.Epoch) int { return cmp.Compare(d.Epoch, e) })
}

func (s *State) record(d *Decision) {
	s.p.Decisions = append(s.p.Decisions, d)
	s.decisionUnits += len(d.Units)
	for len(s.p.Decisions) > keptDecisions || s.decisionUnits > keptDecisionUnits && len(s.p.Decisions) > 1 {
		at := s.firstToForget()
		s.decisionUnits -= len(s.p.Decisions[at].Units)
		copy(s.p.Decisions[1:], s.p.Decisions[:at])
		s.p.Decisions[0] = nil
		s.p.Decisions = s.p.Decisions[1:]
		s.hiccups.forget(at)
		s.mounts.forget(at)
	}
}

// firstToForget returns the index of a decision. The kinds that are many go first, from the older half.
func (s *State) firstToForget() int {
	all := s.p.Decisions
	if s.Level() >= 8 {
		hiccup := func(d *Decision) bool { return d.dropsLateCopy() || d.countsThirdCopy() }
		if at := s.hiccups.first(all[:len(all)/2], hiccup); at >= 0 {
			return at
		}
	}
	if len(all) <= keptDecisions {
		return 0
	}
	mount := func(d *Decision) bool { return d.Action == ActionOwn || d.Action == ActionFree }
	return max(0, s.mounts.first(all[:keptDecisions/2], mount))
}

// decisionSearch finds the oldest decision of one kind. Once the list is full each new decision needs that, so it looks at none twice.
type decisionSearch struct {
	// passed counts the oldest decisions that are known to be of other kinds.
	passed int
}

// first is slices.IndexFunc, for the first part of the list.
func (s *decisionSearch) first(oldest []*Decision, isOfKind func(*Decision) bool) int {
	for ; s.passed < len(oldest); s.passed++ {
		if isOfKind(oldest[s.passed]) {
			return s.passed
		}
	}
	return -1
}

// forget is told the index of each decision that leaves the list.
func (s *decisionSearch) forget(at int) {
	if at < s.passed {
		s.passed--
	}
}
