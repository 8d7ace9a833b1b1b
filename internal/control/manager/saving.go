package manager

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// A restore knows only what its backup and the servers' catalogs do. So an operator hears of a command's outcome only once catalogs
// in two racks have it. Any server will do: it is sent the outcome and the volume's description, and has the rest from the log.
//
// The loss of one rack must not stop commands, so in a cluster of two, one has to do. Every unit there has a copy in each,
// and a restore that gives one up serves nothing until an operator has accepted the loss.

const (
	// saveWait bounds a command's wait for catalogs. It leaves the caller time to hear that none could be saved.
	saveWait = 3 * time.Second
	// saveStagger is how long the servers that were asked have before others are asked too.
	saveStagger = 200 * time.Millisecond
)

type saveOutcome struct {
	cluster.Node
	saved bool
}

// AwaitCatalogs has servers in two racks save a request that the log has answered, and all those whose copies it changed.
// It returns the racks that could, and whether those are enough.
func (m *Manager) AwaitCatalogs(ctx context.Context, request cluster.Nonce) (racks map[string]bool, enough bool) {
	var saving *placement.Saving
	var unasked []cluster.Node
	withDisks := map[string]bool{}
	m.View(func(s *placement.State) {
		saving = s.Saving(request)
		for _, n := range s.Nodes() {
			if n.Role != cluster.Server || n.Removed {
				continue
			}
			unasked = append(unasked, n.Node)
			if !n.DiskLost {
				withDisks[n.Rack] = true
			}
		}
	})
	if saving == nil || len(unasked) == 0 {
		return nil, true
	}
	unasked = slices.DeleteFunc(unasked, func(n cluster.Node) bool { return n.Down || n.Failed })
	holds := func(n cluster.Node) bool { _, found := slices.BinarySearch(saving.Holders, n.ID); return found }
	affected := func(n cluster.Node) bool { _, found := slices.BinarySearch(saving.Affected, n.ID); return found }
	holders := slices.DeleteFunc(slices.Clone(unasked), func(n cluster.Node) bool { return !holds(n) })
	unasked = slices.Concat(inTurn(holders, saving.Epoch), inTurn(slices.DeleteFunc(unasked, holds), saving.Epoch))

	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithTimeout(ctx, saveWait)
	defer cancel()
	outcomes, racks := make(chan saveOutcome, len(unasked)), map[string]bool{}
	var pending []cluster.Node
	needed := func(n cluster.Node) bool { return affected(n) || len(racks) < 2 && !racks[n.Rack] }
	askMore := func() {
		asked := map[string]bool{}
		unasked = slices.DeleteFunc(unasked, func(n cluster.Node) bool {
			if !affected(n) && (!needed(n) || asked[n.Rack] || len(asked)+len(racks) >= 2) {
				return false
			}
			asked[n.Rack], pending = true, append(pending, n)
			asking.Go(func() { outcomes <- saveOutcome{n, m.save(ctx, n, saving)} })
			return true
		})
	}
	tick := time.NewTicker(saveStagger)
	defer tick.Stop()
	for askMore(); ctx.Err() == nil && (slices.ContainsFunc(pending, needed) || slices.ContainsFunc(unasked, needed)); {
		select {
		case o := <-outcomes:
			pending = slices.DeleteFunc(pending, func(n cluster.Node) bool { return n.ID == o.ID })
			if o.saved {
				racks[o.Rack] = true
			} else {
				askMore()
			}
		case <-tick.C:
			askMore()
		case <-ctx.Done():
		}
	}
	return racks, len(racks) >= 2 || len(racks) == 1 && len(withDisks) <= 2
}

// inTurn begins with another server in each epoch. Their watches are paced, so a run of commands must not wait for the same ones.
func inTurn(servers []cluster.Node, e cluster.Epoch) []cluster.Node {
	first := e % cluster.Epoch(max(1, len(servers)))
	return slices.Concat(servers[first:], servers[:first])
}

func (m *Manager) save(ctx context.Context, server cluster.Node, q *placement.Saving) bool {
	m.awaitNode(ctx, server.ID, q.Epoch, m.now())
	if m.applied.lacks(server.ID, q.Epoch) != nil {
		return false
	}
	_, err := link.Ask[wire.Save, struct{}](ctx, m.cfg.Link.Peer(server.Name, link.Main), wire.KindSave, q.Save)
	return err == nil
}
