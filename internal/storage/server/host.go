package server

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// host is the part of a replica.Host that all units share.
type host struct{ s *Server }

func (h host) Settings() *cluster.Settings          { return h.s.settings() }
func (h host) Node(id cluster.NodeID) *cluster.Node { return h.s.member.View().Node(id) }
func (h host) Named(name string) *cluster.Node      { return h.s.member.Caller(name) }
func (h host) Level() cluster.Level                 { return h.s.member.View().Level }
func (h host) End(id cluster.UnitID) int64          { return h.s.catalog.ends.of(id) }
func (h host) LacksPendingReplicas() bool           { return h.s.catalog.predatesPendingReplicas() }
func (h host) DiskStalled() bool                    { return h.s.watchdog.diskStalled.Load() }
func (h host) ProbeHangs() bool {
	return h.s.hangs.probing.Load() && h.s.hangs.writesHungFor.Load() > 0
}
func (h host) HearsLeader() bool                 { return h.s.hearsLeader() }
func (h host) Slow() bool                        { return h.s.speed.finding.Load() != nil }
func (h host) Patience(heard bool) time.Duration { return h.s.patience(heard) }
func (h host) NotePause(pause time.Duration)     { h.s.watchdog.followerPauses.note(pause) }
func (h host) NoteLate()                         { h.s.speed.doubt(&h.s.speed.ofLink) }
func (h host) NewSession() uint64                { return h.s.sessions.Add(1) }

// NewVersion draws each version afresh. A process that is reverted with its memory would repeat a counter's, and a resync
// would then take its chunk for the partner's. The generator is reverted too, so the clock's nanoseconds are mixed in.
func (h host) NewVersion() store.Version {
	return store.Version((rand.Uint64()^uint64(time.Since(h.s.adviser.born)))&math.MaxInt64 + 1)
}

func (h host) Peer(id cluster.NodeID) replica.Peer {
	if p := h.s.partner(id); p != nil {
		return p
	}
	return nil
}

var noFence cluster.Fence

func (h host) Fence(id cluster.VolumeID) *cluster.Fence {
	if fence, ok := h.s.fences.Load(id); ok {
		return fence.(*cluster.Fence)
	}
	return &noFence
}

// answerFence speaks for this server, and for every copy to which it sends a catch-up point from now on. One that
// has one already must first be counted or dropped, so that the asker knows whether to ask there too.
func (s *Server) answerFence(_ context.Context, _ cluster.Identity, id cluster.VolumeID) (cluster.Generation, wire.Code) {
	s.wakeVolumes(id)
	horizon := host{s}.Fence(id).Horizon
	for _, u := range s.activeUnits.unitsOf(id) {
		if look(u, (*replica.Replica).CatchUpPointSent) {
			return 0, wire.Busy
		}
	}
	return horizon, wire.OK
}

func (s *Server) learnFences(d *cluster.Delta) {
	for id, fence := range d.Fences {
		if fence.Horizon > (host{s}).Fence(id).Horizon {
			s.fences.Store(id, &fence)
		}
	}
	for _, id := range d.DeletedVolumes {
		s.fences.Delete(id)
	}
}

func (h host) HoldBack(bytes int) bool {
	return h.s.heldBack.Add(int64(bytes)) > h.s.link.MayHoldBack()
}
