package manager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// fencePoll is how often AwaitFence looks again.
const fencePoll = 50 * time.Millisecond

// AwaitFence waits until every server that could acknowledge a write to the volume has said
// that its fence has reached the horizon. If ctx ends first, it returns those that have not.
func (m *Manager) AwaitFence(ctx context.Context, id cluster.VolumeID, horizon cluster.Generation) []string {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := map[string]bool{}
	var fenced sync.Map
	for {
		var behind []string
		for _, name := range m.acknowledgers(id) {
			if !asked[name] {
				asked[name] = true
				asking.Go(func() { fenced.Store(name, m.askFence(ctx, name, id, horizon)) })
			}
			if has, _ := fenced.Load(name); has != true {
				behind = append(behind, name)
			}
		}
		if len(behind) == 0 || !wait.Sleep(ctx, fencePoll) {
			return behind
		}
	}
}

func (m *Manager) askFence(ctx context.Context, server string, id cluster.VolumeID, horizon cluster.Generation) bool {
	for {
		has, err := link.Ask[cluster.VolumeID, cluster.Generation](ctx, m.cfg.Link.Peer(server, link.Main), wire.KindFence, id)
		if err == nil && has >= horizon {
			return true
		}
		if !wait.Sleep(ctx, fencePoll) {
			return false
		}
	}
}

// fenceAt is a server that has said that it has a volume's fence.
type fenceAt struct {
	server string
	volume cluster.VolumeID
}

// unfencedUnits returns the units that may still serve the writers which a fence has ended. A handshake waits for it, so it is brief.
//
// A server's answer holds for good. So those that come too late are kept, and the list shrinks however slow the links are.
func (l *leader) unfencedUnits(ctx context.Context, id cluster.VolumeID, horizon cluster.Generation) (units []cluster.UnitID) {
	const brief, patient, lookEvery = 120 * time.Millisecond, 15 * time.Second, time.Millisecond
	hasFence := func(server string) bool {
		has, found := l.fenced.Load(fenceAt{server, id})
		return found && has.(cluster.Generation) >= horizon
	}
	behind := slices.DeleteFunc(l.acknowledgers(id), hasFence)
	for _, server := range behind {
		go func() {
			asking, cancel := context.WithTimeout(l.ctx, patient)
			defer cancel()
			if l.askFence(asking, server, id, horizon) && !hasFence(server) {
				l.fenced.Store(fenceAt{server, id}, horizon)
			}
		}()
	}
	ctx, cancel := context.WithTimeout(ctx, brief)
	defer cancel()
	for len(behind) > 0 && wait.Sleep(ctx, lookEvery) {
		behind = slices.DeleteFunc(behind, hasFence)
	}
	l.View(func(s *placement.State) {
		for _, u := range s.UnitsOf(id) {
			if len(slices.DeleteFunc(acknowledgersOf(s, u), hasFence)) > 0 {
				units = append(units, u.ID)
			}
		}
	})
	return units
}

// acknowledgers returns the servers that may answer for one of the volume's units.
func (m *Manager) acknowledgers(id cluster.VolumeID) []string {
	var names map[string]bool
	m.View(func(s *placement.State) { names = s.Answerers(id) })
	return slices.Sorted(maps.Keys(names))
}

func acknowledgersOf(s *placement.State, u *placement.Unit) (names []string) {
	for _, holder := range u.Holders() {
		if n := s.Node(holder); u.MayAnswer(n) {
			names = append(names, n.Name)
		}
	}
	return names
}
