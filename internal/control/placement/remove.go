package placement

import (
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// CheckRemoval says which duty keeps a node in the cluster, if any does. The log knows of a deputy's only from level 9, and of no closed log.
func (s *State) CheckRemoval(name string) error {
	n, err := s.node(name)
	if err == nil {
		err = s.checkDuties(n, Format)
	}
	if err != nil {
		return err
	}
	if kept := s.KeptLogs(n.ID); len(kept) > 0 {
		return fmt.Errorf("%s was the deputy of %s, and its log may have the only second copy of some writes: "+
			"run `causeway node drain %[1]s`, which waits until two copies have them; if its disk is gone, run `causeway node disk-lost %[1]s`",
			n.Name, words.Count(len(kept), "unit"))
	}
	return nil
}

// checkDuties goes by the rules of a format. A move's target is no obstacle, since its move can end.
func (s *State) checkDuties(n *Node, format byte) error {
	count := func(units []*Unit) string { return words.Count(len(units), "unit") }
	if held := s.UnitsWith(n.ID, Holding); slices.ContainsFunc(held, func(u *Unit) bool { return u.Target != n.ID }) {
		return s.stillHolds(n.Name, held)
	}
	if shards := s.ShardsOn(n.ID); shards > 0 {
		return fmt.Errorf("%s still holds %s of archives: run `causeway node drain %[1]s`, and wait until `causeway archive list` shows no moves",
			n.Name, words.Count(shards, "shard"))
	}
	if kept := s.UnitsWith(n.ID, SourceCopy); len(kept) > 0 {
		return fmt.Errorf("%s may have blocks of %s that it could not read for their new copies: mend its disk, or run `causeway node give-up %[1]s`",
			n.Name, count(kept))
	}
	if spares := s.UnitsWith(n.ID, SpareCopy); len(spares) > 0 {
		return fmt.Errorf("%s keeps a spare of %s that moved while on one copy: give them a second copy first, as `causeway status` says",
			n.Name, count(spares))
	}
	isForgettable := func(u *Unit) bool { return s.forgettable(u, n.ID, format) }
	if quarantined := slices.DeleteFunc(s.UnitsWith(n.ID, QuarantinedCopy), isForgettable); len(quarantined) > 0 {
		return fmt.Errorf("%s has copies of %s set aside: %s", n.Name, count(quarantined), QuarantineChoice(n.Name))
	}
	if last := s.mayBeLastOn(n); len(last) > 0 {
		return fmt.Errorf("%s may still have its old copy of %s that no working server has: "+
			"bring those servers back, or run `causeway node disk-lost` on them, as `causeway status` says", n.Name, count(last))
	}
	if logged := s.NeededLogs(n.ID); len(logged) > 0 && format >= 9 {
		return fmt.Errorf("%s is the deputy of %s, and its log has writes that their absent copies lack: "+
			"run `causeway node drain %[1]s`, which waits until they have two copies; if its disk is gone, run `causeway node disk-lost %[1]s`",
			n.Name, count(logged))
	}
	return nil
}

// stillHolds names the trash if it is in the way, since no list of volumes shows those units.
func (s *State) stillHolds(name string, held []*Unit) error {
	advice := fmt.Sprintf("run `causeway node drain %s`, and wait for the moves", name)
	trash := map[cluster.VolumeID]bool{}
	for _, v := range s.Trash() {
		trash[v.ID] = true
	}
	if slices.ContainsFunc(held, func(u *Unit) bool { return trash[u.ID.Volume()] }) {
		advice += "; some are of volumes in the trash, which move last, or go with `causeway volume empty-trash`"
	}
	return fmt.Errorf("%s still holds %s: %s", name, words.Count(len(held), "unit"), advice)
}

func (t *txn) remove(name string) error {
	n, err := t.node(name)
	if err == nil {
		err = t.checkDuties(n, t.cmd.format)
	}
	if err != nil {
		return err
	}
	held := t.UnitsWith(n.ID, MoveTarget)
	t.touchNode(n)
	t.forgetDeclared(n)
	t.setMayBeAhead(n, false)
	for _, u := range held {
		t.edit(u, func() { t.endMove(u) })
	}
	n.Removed = true
	delete(t.named, name)
	t.separateMachines(nil)
	// What remains of a verdict that named the node settles again by itself.
	verdicts := slices.DeleteFunc(slices.Clone(t.p.Verdicts), func(v Standing) bool {
		return slices.Contains(v.Servers, n.ID) || slices.Contains(v.Gateways, n.ID)
	})
	if !t.before(5) {
		t.lapseApprovals(verdicts)
	}
	t.p.Verdicts = verdicts
	t.followVerdicts()
	t.decideAbout(n, ActionRemove, fact.Fact{Kind: fact.Removed})
	return nil
}
