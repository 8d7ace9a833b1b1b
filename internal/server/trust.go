package server

import (
	"context"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/link"
	"causeway/internal/wait"
	"causeway/internal/wire"
)

// witnessWait bounds the wait for gateways that do not answer.
const witnessWait = 2 * time.Second

// trust is whether a copy is known to hold every acknowledged write.
//
// The log's word that a copy is current is not enough after a restart, since
// the disk may have been put back to an earlier state. The log catches a disk
// from before the server's last start (boots.go). One from later is caught here:
//
//   - With two current copies, by comparing heads. The higher has all that the
//     lower has, so it is whole unless both disks are old. The log's Floor
//     (floors.go) guards against that.
//   - With one, by the log's Floor, and by the highest head that any gateway has
//     had acknowledged.
//
// An untrusted copy does not serve. It asks to be the only one only if both are
// below the Floor. It then fails judgeAlone too, and so the log learns that this
// start served nothing.
type trust struct {
	trusted bool
	// consulted is set once the gateways have been asked, and witnessed is their highest head.
	consulted bool
	witnessed cluster.Head
}

// compare takes the other current copy's head, and reports whether it is equal.
func (u *unit) compare(other cluster.Head) bool {
	order := u.head.Compare(other)
	if order >= 0 && u.head.Compare(u.rec.Floor) >= 0 {
		u.trusted = true
	}
	u.differs = order > 0 || order == 0 && !u.trusted && u.rec.Primary == u.s.id
	return order == 0
}

// judgeTrust settles the trust of a copy that has no other to compare with.
func (u *unit) judgeTrust() {
	switch {
	case u.trusted || u.rec.Primary != u.s.id || u.rec.Lost:
	case u.rec.Accepted > u.s.joined:
		u.trusted = true
	case !u.rec.Degraded:
	case !u.consulted:
		wait.Signal(u.s.doubts)
	default:
		u.judgeAlone()
	}
}

// judgeAlone trusts an only copy that has all that the witnesses saw. If it has
// not, the log is told: a gateway forgets when it restarts, and the log must
// know that this start served nothing, so that the right disk is still welcome.
func (u *unit) judgeAlone() {
	seen := u.rec.Floor
	if u.witnessed.Epoch >= u.rec.Accepted && u.witnessed.Compare(seen) > 0 {
		seen = u.witnessed
	}
	switch lacking := u.head.Compare(seen) < 0; {
	case lacking && (!u.rec.Lacking || seen != u.rec.Floor):
		u.ask(topic{kind: wire.Renew, cause: wire.Differs}, wire.Claim{Head: seen})
	case lacking:
	case u.rec.Lacking:
		u.ask(topic{kind: wire.Renew}, wire.Claim{Head: seen})
	default:
		u.trusted = true
	}
}

// waitsFor says what keeps a current copy from being trusted.
func (u *unit) waitsFor() (wire.Wait, bool) {
	wait := wire.Wait{Unit: u.id}
	if u.trusted || !u.rec.Current(u.s.id) || u.rec.Degraded && !u.consulted {
		return wait, false
	}
	if !u.rec.Degraded {
		wait.For = u.other()
	}
	return wait, true
}

// other returns the unit's other holder, for a primary or a secondary.
func (u *unit) other() cluster.NodeID {
	if u.rec.Primary == u.s.id {
		return u.rec.Secondary
	}
	return u.rec.Primary
}

// consultWitnesses asks the gateways about each only copy that is in doubt.
func (s *Server) consultWitnesses() {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.doubts:
		}
		var doubted []*unit
		var ids []cluster.UnitID
		for _, u := range s.allUnits() {
			u.mu.Lock()
			if !u.trusted && !u.consulted && u.rec.Primary == s.id && u.rec.Degraded {
				doubted, ids = append(doubted, u), append(ids, u.id)
			}
			u.unlock()
		}
		if len(ids) == 0 {
			continue
		}
		heads := s.highestSeen(ids)
		for i, u := range doubted {
			u.mu.Lock()
			u.consulted, u.witnessed = s.ctx.Err() == nil, heads[i]
			u.step()
			u.unlock()
		}
	}
}

func (s *Server) highestSeen(ids []cluster.UnitID) []cluster.Head {
	ctx, cancel := context.WithTimeout(s.ctx, witnessWait)
	defer cancel()
	highest := make([]cluster.Head, len(ids))
	var mu sync.Mutex
	var asked sync.WaitGroup
	for _, node := range s.member.View().Nodes() {
		if node.Role != cluster.Gateway {
			continue
		}
		asked.Go(func() {
			seen, err := link.Ask[wire.Seen, []cluster.Head](ctx, s.link.Peer(node.Name, link.Main), wire.KindSeen, wire.Seen{Units: ids})
			if err != nil || len(seen) != len(ids) {
				return
			}
			mu.Lock()
			defer mu.Unlock()
			for i, head := range seen {
				if head.Compare(highest[i]) > 0 {
					highest[i] = head
				}
			}
		})
	}
	asked.Wait()
	return highest
}
