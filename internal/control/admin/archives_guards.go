package admin

import (
	"context"
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// shardsAtStake are the sets with a shard on some servers.
type shardsAtStake struct {
	servers []cluster.NodeID
	sets    []*cluster.ShardSet
	// exports names their archives.
	exports map[cluster.VolumeID]string
	// resting has the servers that are in maintenance already.
	resting []cluster.NodeID
}

// shardsOn leaves a name that is no server's for the log to refuse.
func (s *Service) shardsOn(names []string) (at shardsAtStake) {
	s.manager.View(func(state *placement.State) {
		for _, name := range names {
			if n := state.Named(name); n != nil && state.ShardsOn(n.ID) > 0 {
				at.servers = append(at.servers, n.ID)
			}
		}
		if len(at.servers) == 0 {
			return
		}
		for _, n := range state.Nodes() {
			if n.Maintenance {
				at.resting = append(at.resting, n.ID)
			}
		}
		at.exports = map[cluster.VolumeID]string{}
		for _, a := range state.Archives() {
			at.exports[a.ID] = cluster.SnapshotExport(state.Volume(a.Volume).Name, a.Name())
			for _, set := range state.SetsOf(a.ID) {
				if a.State != cluster.ArchiveFailed && slices.ContainsFunc(set.Servers, at.has) {
					at.sets = append(at.sets, set)
				}
			}
		}
	})
	return at
}

func (at shardsAtStake) has(id cluster.NodeID) bool { return slices.Contains(at.servers, id) }

// guardShards refuses to take some servers away if they have a shard without which a set could not be read.
// It asks the servers what they have. With resting, it does not count on those in maintenance either.
func (s *Service) guardShards(ctx context.Context, names []string, resting bool, advice string) error {
	at := s.shardsOn(names)
	at.sets = slices.DeleteFunc(at.sets, func(set *cluster.ShardSet) bool { return !set.Checked && !resting })
	if len(at.sets) == 0 {
		return nil
	}
	states := s.manager.ShardStates(ctx, at.sets)
	for _, set := range at.sets {
		whole, readable, taken := 0, 0, 0
		for shard, state := range states[set.ID] {
			if !set.Checked { // its snapshot protects it now, but it may be ready by the time of the reboot
				state = wire.ShardWhole
			}
			switch id := set.Servers[shard]; {
			case state == wire.ShardLacking:
			case at.has(id):
				taken++
			case resting && slices.Contains(at.resting, id):
			default:
				whole, readable = whole+one(state >= wire.ShardWhole), readable+1
			}
		}
		// Maintenance takes nothing from a set that cannot be read even now. To give a disk up does.
		if k := set.Code().Data(); taken > 0 && whole < k && (!resting || readable+taken >= k) {
			return fmt.Errorf("without %s, part of archive %s would have %s, and it needs %d, so nothing was done: %s",
				words.And(names), at.exports[set.ID.Archive()], words.Count(whole, "whole shard"), k, advice)
		}
	}
	return ctx.Err()
}

// guardDrains refuses to drain some servers if their shards would have nowhere to go.
func (s *Service) guardDrains(names []string) error {
	at := s.shardsOn(names)
	if len(at.sets) == 0 {
		return nil
	}
	var all manager.Archives
	s.manager.Inspect(func(e manager.Evidence) { all = s.manager.Archives(e) })
	widest := slices.MaxFunc(at.sets, func(a, b *cluster.ShardSet) int { return len(a.Servers) - len(b.Servers) })
	if all.CanDoWithout(widest.Code(), at.servers) {
		return nil
	}
	return fmt.Errorf("the shards of archive %s on %s would have nowhere to go, since it needs %d machines with at most %d counted in a rack: "+
		"add a server first, or destroy an archive that is not needed, even one in the trash, with `causeway archive delete --now`", at.exports[widest.ID.Archive()], words.And(names), len(widest.Servers), cluster.Parity)
}

// commitGuarded commits a command that may take servers away from archives.
func (s *Service) commitGuarded(ctx context.Context, c Call, cmd placement.Command) (placement.Result, error) {
	var archived bool
	s.manager.View(func(state *placement.State) { archived = len(state.ShardSets()) > 0 })
	if !archived {
		return s.commit(ctx, c, cmd)
	}
	return s.commitInTurn(ctx, c, cmd, func() error {
		switch {
		case cmd.Drain != nil && cmd.Drain.On:
			return s.guardDrains([]string{cmd.Drain.Name})
		case cmd.DrainAll != nil && cmd.DrainAll.On:
			return s.guardDrains(cmd.DrainAll.Servers)
		case cmd.Maintain != nil && cmd.Maintain.On:
			return s.guardShards(ctx, cmd.Maintain.Servers, true, "take fewer servers at a time, or wait until `causeway archive list` shows more to spare")
		case cmd.DiskLost != "":
			return s.guardShards(ctx, []string{cmd.DiskLost}, false, "its disk still works, so drain it instead")
		}
		return nil
	})
}

// archiveAdvice is a further sentence about a unit that may lose data, if an archive has some of that.
func archiveAdvice(state *placement.State, unit cluster.UnitID) string {
	v := state.Volume(unit.Volume())
	for _, a := range slices.Backward(v.Archives) {
		if a.Readable() && v.Layout().Below(unit.Index(), a.Size) > 0 {
			return fmt.Sprintf(" But `causeway volume clone %s@%s NEW` gets back all that snapshot %s had.", v.Name, a.Name(), a.SnapshotName)
		}
	}
	return ""
}
