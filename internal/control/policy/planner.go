// Package policy decides what to do about verdicts. It is pure: the log's
// state, the matrix and the time go in, and commands for the log come out.
//
// Nothing here bears on safety, which the log enforces by itself. A wrong reaction
// costs time or bytes, so the more it costs, the longer it waits.
package policy

import (
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
)

// Tick is how often Step should be called.
const Tick = 100 * time.Millisecond

// replanEvery is the longest that swaps and moves go unconsidered. They are
// also considered whenever the log has changed.
const replanEvery = 500 * time.Millisecond

// A plan visits each unit that has a stale copy, and operators' questions wait meanwhile. So it is followed by a Tick
// of rest for each behindPerTick of those, which is about nine times as long.
const behindPerTick = 10_000

// Planner is one leader's judgement for one term. It only reads the state and
// the matrix, apart from advancing the matrix. The caller guards all three with one lock.
//
// Every timer lives here and so dies with the term: a new leader inherits the committed
// decisions, and the long waits for a rebuild. It starts every other wait afresh.
type Planner struct {
	*Clerk
	classifier *verdict.Classifier
	now        time.Duration

	// unevenShards is as NoteUnevenShards was last told.
	unevenShards bool

	result verdict.Result
	faults map[verdict.Key]*fault
	// cutOff has, for each server, the gateways that have no route to it, and since when.
	cutOff map[cluster.NodeID]map[cluster.NodeID]time.Duration
	// neededAt has when each accused gateway last had no other to stand in for it.
	neededAt map[cluster.NodeID]time.Duration
	// swapDebt has, for each unit swapped of late, when its swaps are paid off.
	swapDebt map[cluster.UnitID]time.Duration
	// pausedSince has when this leader first saw each paused move.
	pausedSince map[cluster.UnitID]time.Duration
	// rebuilding has the servers whose rebuilds have begun, and not ended.
	rebuilding map[cluster.NodeID]bool
	// setbacks has the moves' targets that lately stalled or filled up.
	setbacks map[copyID]setback
	progress progress
	measures map[cluster.NodeID]*measurement
	balance  balance
	// fullerSince and searches are explained in even.go.
	fullerSince map[cluster.NodeID]time.Duration
	searches    map[cluster.NodeID]search
	// troubled has the last time that a verdict blamed or held each server, or a copy there was stale. detoured has that of a cut link.
	troubled, detoured map[cluster.NodeID]time.Duration

	planned      time.Duration
	plannedEpoch cluster.Epoch
	// notes and movesIn are by-products of the last plan, for Status.
	notes   []string
	movesIn map[cluster.NodeID]time.Duration
	cramped []cluster.NodeID // see Cramped
	volumes volumeCache
	// stranded has, for each gateway that has fallen silent, its clients that have not been seen at another.
	stranded map[cluster.NodeID][]wire.User
	absences absences
	sweep    sweep
	placing  placing
}

// New returns the planner of a leader that was elected in term no later than now, and has
// applied every entry of earlier terms. Times are on the matrix's clock.
func New(s *placement.State, m *matrix.Matrix, term uint64, now time.Duration) *Planner {
	b := &Planner{
		Clerk: NewClerk(s, m, term, now), classifier: verdict.New(now), now: now,
		troubled:   map[cluster.NodeID]time.Duration{},
		detoured:   map[cluster.NodeID]time.Duration{},
		neededAt:   map[cluster.NodeID]time.Duration{},
		searches:   map[cluster.NodeID]search{},
		faults:     map[verdict.Key]*fault{},
		swapDebt:   map[cluster.UnitID]time.Duration{},
		rebuilding: map[cluster.NodeID]bool{},
		setbacks:   map[copyID]setback{},
		progress:   progress{watched: now},
		measures:   map[cluster.NodeID]*measurement{},
		balance:    balance{moved: map[cluster.UnitID]int{}},
	}
	b.watchStranded() // Status may come before the first Step
	return b
}

func (b *Planner) hints() *placement.Hints {
	nodes := b.state.Nodes()
	h := &placement.Hints{Fullness: make([]byte, len(nodes)+1)}
	for _, n := range nodes {
		r, _ := b.matrix.Latest(n.ID)
		if r == nil || n.Role != cluster.Server {
			continue
		}
		if st := r.Status; st.Full {
			h.Fullness[n.ID] = 100
		} else if st.Capacity > 0 {
			h.Fullness[n.ID] = byte(min(100, max(0, 100*float64(st.Used)/float64(st.Capacity))))
		}
		if r.Joined == n.Joined && (!b.matrix.Fresh(n.ID) || r.Status.DiskFailed || r.Status.DiskHung || r.Status.Slow != nil || b.state.Stalled(n.ID).For >= noticeAfter) {
			h.Shun = append(h.Shun, n.ID)
		}
	}
	for _, p := range b.result.Pending {
		if p.Kind == cluster.VerdictServer || p.Kind == cluster.VerdictDown {
			h.Shun = append(h.Shun, p.Servers...)
		}
	}
	return h
}

// Step returns the command that the evidence calls for, or nil. It repeats
// itself until that is applied, so wait for one command's outcome before the next Step.
func (b *Planner) Step(now time.Duration) *placement.Command {
	b.now = now
	standing := b.state.Verdicts()
	verdicts := make([]cluster.Verdict, len(standing))
	for i, v := range standing {
		verdicts[i] = v.Verdict
	}
	b.result = b.classifier.Classify(now, b.matrix, b.state.Settings(), verdicts)
	b.review(standing)
	b.watchRoutes()
	b.watchFences(verdicts)
	b.watchStranded()
	b.watchWriters()
	b.watchProgress()
	b.watchVerdicts(standing)

	// Each stage plans on the state as it is, so it runs only if the ones before change nothing.
	reactions := append(b.failedDisks(), b.foundDisks()...)
	if len(reactions) == 0 {
		reactions = slices.Concat(b.settle(standing), b.lift(standing), b.readmitNeeded(standing))
	}
	var offers []placement.Change
	rested := now-b.planned >= time.Duration(b.state.Counts().Behind/behindPerTick)*Tick
	if len(reactions) == 0 && rested && (now-b.planned >= replanEvery || b.plannedEpoch != b.state.Epoch()) {
		b.planned, b.plannedEpoch = now, b.state.Epoch()
		b.watchStale()
		if reactions = b.swaps(); len(reactions) == 0 {
			reactions = b.moves()
		}
		var ofLogs []placement.Reaction
		ofLogs, offers = b.tendLogs()
		reactions = append(reactions, ofLogs...)
	}
	reactions = append(reactions, b.tellStalls()...)
	reactions = append(reactions, b.tellKeptFiles()...)
	if len(reactions)+len(offers) == 0 && !b.state.WantsStamp(b.stamp(now)) {
		return nil
	}
	return &placement.Command{Reactions: reactions, Changes: offers}
}

// Sweeps returns the links that the last Step wants probed: send each key a wire.Sweep of its value.
func (b *Planner) Sweeps() map[cluster.NodeID][]cluster.NodeID { return b.result.Sweeps }

// Troubled returns the nodes that the last Step found to miss many, or to be late with their reports.
func (b *Planner) Troubled() []cluster.NodeID { return b.result.Troubled }

// nodes returns the nodes of a role that are not removed.
func (b *Planner) nodes(role cluster.Role) []*placement.Node {
	var nodes []*placement.Node
	for _, n := range b.state.Nodes() {
		if n.Role == role && !n.Removed {
			nodes = append(nodes, n)
		}
	}
	return nodes
}
