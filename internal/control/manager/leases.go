package manager

import (
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// An owner's reads make no round, so a gateway that has missed a release would serve the former owner from copies that were
// reverted to before the next owner wrote. So those reads need a lease (member/lease.go), and the first claim after a release
// is not granted until each gateway has heard of that claim, or its lease has run out.
//
// A gateway that lacks the claim gets no new lease, so the wait ends. An earlier leader's leases began before this term.
// Only this guard rests on clocks, and it matters only if every copy is reverted with its memory.

// leaseWait allows for clocks that run at different rates.
const leaseWait = wire.Lease + wire.Lease/20

// leases are those that a manager has given to gateways.
type leases struct {
	mu        sync.Mutex
	renewedAt map[cluster.NodeID]time.Duration
	// needed is the epoch without which a gateway gets none.
	needed cluster.Epoch
}

func (all *leases) renew(id cluster.NodeID, now time.Duration, applied *acknowledgements) (renewed bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.needed != 0 && applied.lacks(id, all.needed) != nil {
		return false
	}
	if all.renewedAt == nil {
		all.renewedAt = map[cluster.NodeID]time.Duration{}
	}
	all.renewedAt[id] = max(all.renewedAt[id], now)
	return true
}

// require denies new leases to the gateways that lack an epoch, and returns when one of some gateways last got one.
func (all *leases) require(e cluster.Epoch, gateways []*placement.Node) (last time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.needed = max(all.needed, e)
	for _, n := range gateways {
		last = max(last, all.renewedAt[n.ID])
	}
	return last
}

// releaseHeard is a leader's record of a volume's last release.
type releaseHeard struct {
	// ended is its owners.Ownership.Ended, and claimedIn the epoch of the first claim that this leader saw after it.
	ended     cluster.Generation
	claimedIn cluster.Epoch
}

// isEarly reports whether a claim, which the log had by an epoch, follows a release that a gateway with a lease may have missed.
func (l *leader) isEarly(id cluster.VolumeID, e cluster.Epoch) (early bool) {
	l.View(func(s *placement.State) {
		v, ended := s.Volume(id), s.Ownership(id).Ended
		if v == nil || v.Shared || ended == 0 || s.Level() < 9 {
			return
		}
		l.releasesMu.Lock()
		defer l.releasesMu.Unlock()
		if l.releases[id].ended != ended {
			l.releases[id] = releaseHeard{ended, e}
		}
		e = l.releases[id].claimedIn
		lacking := l.lacking(s, cluster.Gateway, e)
		early = len(lacking) > 0 && l.now() < max(l.leases.require(e, lacking), l.began)+leaseWait
	})
	return early
}
