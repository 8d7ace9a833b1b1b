package placement

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// Refused commands stay in the log, and each start judges them again. One that a later release accepted would
// take an epoch. Every later entry that names a unit by its epoch would then miss, and the log would put units back
// on servers that have given them up. Two things prevent that:
//
//   - An old entry is judged as the last release that ran on this log judged it, since what follows was
//     built on that. See txn.before and txn.replayedBefore.
//   - Each entry names what an earlier one came to on the leader. A manager that came to something else stops.

// Outcome is the state's counters after the entry at Index of the log.
type Outcome struct {
	Index      uint64
	Epoch      cluster.Epoch
	Generation cluster.Generation
}

// keptOutcomes bounds how far back an entry's Outcome can be checked.
const keptOutcomes = 4096

// faithfulFormat is the first whose release changed no rule for older entries.
const faithfulFormat = 5

// Replay applies a log's entries to a State, and notices if they come to something else than on the leader.
type Replay struct {
	state *State
	// lastRelease is the newest format below faithfulFormat that the log holds.
	lastRelease byte
	outcomes    []Outcome // in order, and never empty
}

// NewReplay returns a Replay that drives the state.
func NewReplay(s *State) *Replay { return &Replay{state: s, outcomes: []Outcome{s.outcome(0)}} }

func (s *State) outcome(index uint64) Outcome { return Outcome{index, s.p.Epoch, s.p.Generation} }

// Last returns the outcome that the leader's next command should name.
func (r *Replay) Last() Outcome { return r.outcomes[len(r.outcomes)-1] }

// Restore replaces the state with a snapshot that was taken at index.
func (r *Replay) Restore(index uint64, snapshot []byte) error {
	if err := r.state.Restore(snapshot); err != nil {
		return err
	}
	r.outcomes = []Outcome{r.state.outcome(index)}
	return nil
}

// Foresee takes note of an entry that is yet to be applied.
func (r *Replay) Foresee(entry []byte) {
	if len(entry) > 0 && entry[0] < faithfulFormat {
		r.lastRelease = max(r.lastRelease, entry[0])
	}
}

// Apply carries out the entry at index. After an error the state must not be served.
func (r *Replay) Apply(index uint64, c *Command) (Result, error) {
	if err := r.compare(c.After); err != nil {
		return Result{}, err
	}
	c.replayedBy = r.lastRelease
	result := r.state.Apply(c)
	r.outcomes = append(r.outcomes[max(0, len(r.outcomes)+1-keptOutcomes):], r.state.outcome(index))
	return result, nil
}

func (r *Replay) compare(leaders *Outcome) error {
	if leaders == nil {
		return nil
	}
	next, _ := slices.BinarySearchFunc(r.outcomes, leaders.Index+1, func(o Outcome, index uint64) int { return cmp.Compare(o.Index, index) })
	if next == 0 {
		return nil // too long ago, but a difference lasts, so a later entry will show it
	}
	if own := r.outcomes[next-1]; own.Epoch != leaders.Epoch || own.Generation != leaders.Generation {
		return fmt.Errorf("entry %d of the log came to epoch %d and generation %d here, but to %d and %d on the leader, so this manager's state cannot be trusted: "+
			"if it is the only one that stops, move its files elsewhere and start it again; otherwise restore a backup",
			leaders.Index, own.Epoch, own.Generation, leaders.Epoch, leaders.Generation)
	}
	return nil
}

// replayedBefore reports whether the entry, and the last release that replayed it, are both older than a format.
// It is for the rules that a release changed for old entries too.
func (t *txn) replayedBefore(format byte) bool { return t.before(format) && t.cmd.replayedBy < format }

// Format returns the format of the newest entry that has been applied, or zero if that is below 5.
func (s *State) Format() byte { return s.p.Format }
