package server

import (
	"slices"
	"sync"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// This file is a server's part as the holder of deferred drops. placement/deferred.go has the argument.
//
// That rests on one rule here: no drop is both used and waived. Both happen under the unit's lock, and each first looks for the other.

const (
	// deferTogether bounds the claims of one request. That is all of a pair's, but in a cluster of few servers and many units.
	deferTogether = 4096
	// settleGather lets the drops that clients use within a moment share an entry. No client waits for that.
	settleGather = 20 * time.Millisecond
	settleAgain  = 500 * time.Millisecond
)

// useLent takes the record that follows a deferred drop, and reports whether the copy may. The unit is locked.
func (u *unit) useLent(lent *replica.Record) (used bool) {
	if lent == nil || lent.Epoch <= u.waived {
		return false
	}
	u.adopt(lent)
	u.s.settlements.add(wire.Enact, lent)
	u.s.catalog.saving.Wake()
	u.s.adopted.Fire()
	return true
}

// waiveLent gives a deferred drop back, unless the copy has its record or a later one. The unit is locked.
func (u *unit) waiveLent(lent *replica.Record) {
	if lent != nil && u.replica.Record().Epoch < lent.Epoch {
		u.waived = max(u.waived, lent.Epoch)
		u.s.settlements.add(wire.Waive, lent)
	}
}

// deferDrops asks the log to grant the held requests against a partner, and reports whether none is left to ask for.
// Only a server that the log has down is asked about, so a rack that was cut off accuses nobody as it returns.
func (s *Server) deferDrops(partner cluster.NodeID, patient bool) (done bool) {
	if s.member.View().Level < cluster.DeferLevel || !s.isDown(partner) {
		return true
	}
	for held := range slices.Chunk(s.idle.list(partner, awaitsDeferral), deferTogether) {
		claims := make([]wire.Claim, len(held))
		for i, p := range held {
			claims[i] = p.Claim
			claims[i].Defer, claims[i].Patient = true, patient && p.Claim.Deputy != 0
		}
		changed, err := s.askLog(unreachable(partner), s.worthAsking(unreachable(partner), claims))
		if err != nil {
			return false
		}
		s.adoptAnswer(changed)
		s.keepLent(claims, changed)
	}
	return len(s.idle.list(partner, awaitsDeferral)) == 0
}

func isUngranted(p heldClaim) bool    { return p.lent == nil }
func awaitsDeferral(p heldClaim) bool { return p.mayDefer && isUngranted(p) }

// keepLent stores the granted records beside their requests, and ends the requests that a newer record has outdated.
func (s *Server) keepLent(asked []wire.Claim, changed wire.Changed) {
	granted := map[cluster.UnitID]*replica.Record{}
	for rec, signed := range wire.Records(changed.Lent, changed.GapEnd, changed.LentSignatures) {
		granted[rec.ID] = replica.RecordOf(rec, signed)
	}
	for _, claim := range asked {
		u, lent := s.unit(claim.Unit), granted[claim.Unit]
		if u == nil {
			s.idle.forget(claim)
			continue
		}
		u.mu.Lock()
		switch {
		case u.replica.Record().Epoch > claim.Epoch:
			s.idle.forget(claim)
		case lent != nil && lent.Epoch <= u.waived: // its waiver is on its way
		case lent != nil && !s.idle.setLent(claim, lent): // a client has had the request sent meanwhile
			u.useLent(lent)
			u.flush()
		}
		u.mu.Unlock()
	}
}

// waiveUseless gives back the deferred drops whose deputies have been lost. Their dismissal would need the managers.
func (s *Server) waiveUseless(partner cluster.NodeID) {
	useless := func(p heldClaim) bool {
		return p.lent != nil && p.lent.HasDeputy() && s.hasLostDeputy(p.lent.Deputy) && !s.isFromBeforeGap(p)
	}
	for _, p := range s.idle.list(partner, useless) {
		if u := s.unit(p.Claim.Unit); u != nil && s.idle.setLent(p.Claim, nil) {
			u.do(func(*replica.Replica) { u.waiveLent(p.lent) })
		}
	}
}

func (s *Server) hasLostDeputy(d *cluster.Deputy) bool {
	n := s.member.View().Node(d.Server)
	return n != nil && (n.Joined > d.Joined || n.Removed || n.Failed || n.Diskless || n.Down && !s.partner(n.ID).Back())
}

// isFromBeforeGap reports whether a deferred drop must be confirmed, and so used. No other server would take its record as it is.
func (s *Server) isFromBeforeGap(p heldClaim) bool {
	return p.lent != nil && p.lent.Signed.GapEnd != s.member.View().GapEnd()
}

// settlements are the words that the log has yet to hear about deferred drops. Each is repeated until the leader has answered.
type settlements struct {
	sending chores.Chore

	mu     sync.Mutex
	byKind map[wire.ChangeKind][]wire.Claim
}

func (st *settlements) add(kind wire.ChangeKind, lent *replica.Record) {
	st.put(kind, wire.Claim{Unit: lent.ID, Epoch: lent.Epoch})
	st.sending.Wake()
}

func (st *settlements) put(kind wire.ChangeKind, claims ...wire.Claim) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.byKind == nil {
		st.byKind = map[wire.ChangeKind][]wire.Claim{}
	}
	st.byKind[kind] = append(st.byKind[kind], claims...)
}

func (st *settlements) take(kind wire.ChangeKind) []wire.Claim {
	st.mu.Lock()
	defer st.mu.Unlock()
	claims := st.byKind[kind]
	delete(st.byKind, kind)
	return claims
}

func (s *Server) sendSettlements() {
	for _, kind := range []wire.ChangeKind{wire.Enact, wire.Waive} {
		for claims := s.settlements.take(kind); len(claims) > 0; {
			some := claims[:min(len(claims), deferTogether)]
			s.awaitWitnesses()
			changed, err := s.askLog(replica.Topic{Kind: kind}, some)
			if err != nil {
				s.settlements.put(kind, claims...)
				s.settlements.sending.WakeIn(settleAgain)
				return
			}
			s.adoptAnswer(changed)
			claims = claims[len(some):]
		}
	}
}
