package placement

import (
	"errors"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// A backup says where the units were. Since then they may have been degraded,
// moved or created, and a resync from a stale copy would overwrite a newer one. So
// a restored state tells no node anything, and takes no command, until a restore
// has replaced the placement with what the servers' disks hold:
//
//   - Every server has restarted to send its Inventory, so nothing is being written.
//   - The disks are of one history of the log (restore_history.go).
//   - Of a unit's copies, the one with the highest head has every acknowledged
//     write; a copy that was still being filled has no head. That one becomes the
//     only current copy, and the other is resynced from it.
//   - Each disk has a catalog of what the log last told its server. That says which
//     servers to wait for, what became of the volumes, and which copies were stale.
//     A unit whose newest copy is known to lack writes waits for an operator.
//   - If a server is gone, so does a unit of which only one current copy is found.
//   - The catalogs also name each server's last start. A disk that lacks it was reverted, and may have
//     been a unit's only copy since. Neither it nor a server that was down then shows that a unit is whole.
//   - A unit reads as zeros only if a catalog lists a copy that was never written. A server
//     takes a copy off its catalog before it deletes the data.
//   - No copy with data is left out of the records: what is not placed is set aside.
//   - Units that nothing describes get a volume, so that none is deleted. It is not
//     served until an operator has stated its sizes.
//   - Epochs, generations and volume IDs skip past any that the lost log gave out.
//   - A server that sent no inventory may have newer data than the rest, so its
//     disk is turned away afterwards rather than cleared.
const (
	restoreSkip = 1 << 32
	volumeSkip  = 1 << 20
)

// ErrRestoring refuses commands until a restore is finished.
var ErrRestoring = errors.New("the managers' log is older than the servers' disks: restart every server, then run `causeway managers finish-restore`")

// Inventory is a server's wire.Inventory, with the identity that its certificate proved.
type Inventory struct {
	From cluster.Identity
	wire.Inventory
}

// Blank reports whether the disk has never been part of a cluster.
func (in *Inventory) Blank() bool {
	return in.Join.Cluster == 0 && len(in.Holdings)+len(in.Shards) == 0 && in.Catalog == nil
}

// BeginRestore turns a backup's state into the first state of a new log.
func (s *State) BeginRestore() {
	s.p.Restoring = true
	s.forgetOpenings()
	s.forgetDeferrals()
	s.p.Clock.Term, s.p.Clock.Elapsed = 0, 0 // the new log's terms start again
}

// seen takes a server's word that an epoch was once committed. If the state has
// not reached it, every manager that had it has lost it. The log is then no
// better than a backup, and to go on would give the same epochs out twice.
func (t *txn) seen(e cluster.Epoch, on cluster.UnitID) error {
	if !t.Knows(e) || on != 0 && t.Lacks(on, e) {
		t.p.Restoring = true
		t.forgetDeferrals()
		t.epoch()
		t.p.Forked = t.fork(e)
		t.decide(Decision{Action: ActionRestore,
			Fact: fact.Fact{Kind: fact.LogLostItsEnd, Epoch: e}})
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
		return u.lastEpoch() < e
	}
	return id.Volume() > s.p.LastVolume || s.volumes[id.Volume()] != nil // or else it was deleted
}

// Restoring reports whether the state waits for a restore to be finished.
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

// GaveUp reports whether the last restore went on without a server, which has not joined since.
func (s *State) GaveUp(server string) bool {
	n := s.named[server]
	return n != nil && n.Role == cluster.Server && n.Joined < s.p.Restored
}

// removedSinceRestore reports whether a Join comes from the very disk with which a server ran after the last restore, until it was removed.
func (t *txn) removedSinceRestore(j *Join) bool {
	return !t.before(5) && slices.ContainsFunc(t.p.Nodes, func(n *Node) bool {
		return n.Removed && n.Name == j.From.Name && n.Joined >= t.p.Restored && slices.Contains(j.Earlier, n.Boot)
	})
}

// Restored ends a restore. The leader has worked it out (PlanRestore), so the log only checks and stores it.
type Restored struct {
	// Previous is the epoch of the restore before this one, as the leader had it.
	Previous cluster.Epoch
	// State is the new state, deflated, without the parts that a restore leaves alone.
	State     []byte
	Decisions []*Decision
}

// keepFrom takes the parts of a state that a restore leaves alone. They can change while its entry is on its way.
func (p *persistent) keepFrom(old *persistent) {
	lastMoved := p.Clock.LastMoved
	p.Managers, p.Processes, p.Key = old.Managers, old.Processes, old.Key
	p.FormerManagers = old.FormerManagers
	p.Decisions, p.Spent, p.Clock = old.Decisions, old.Spent, old.Clock
	p.Clock.LastMoved = lastMoved
}

var errNotRestoring = errors.New("the managers are not being restored, so there is nothing to finish")

func (t *txn) finishRestore(c *Restored) error {
	if !t.p.Restoring {
		return errNotRestoring
	}
	next := State{p: persistent{Settings: cluster.DefaultSettings()}}
	if err := wire.Inflate(c.State, &next.p); err != nil {
		return fmt.Errorf("the restored state is damaged: %w", err)
	}
	if c.Previous != t.p.Restored || next.p.Restored <= t.p.Epoch {
		return errors.New("the managers' log changed while the restore was worked out: run the command again")
	}
	next.p.keepFrom(&t.p)
	if err := next.Check(); err != nil {
		return fmt.Errorf("the restored state is not sound: %w", err)
	}
	t.close()
	t.p = next.p
	t.keepAnswers(t.p.Answers)
	t.decisionUnits = 0
	t.derive() // also empties the history, so every node gets a full delta
	for _, d := range c.Decisions {
		t.epoch()
		t.decide(*d)
	}
	return nil
}
