package server

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// The server that asks for a drop chooses the deputy, since it knows who answers it now. A verdict outlasts its fault.
// All the units that a pair shares get the same one, and each pair draws its own. Safety does not rest on the choice.

const (
	// choiceLasts is how long a choice holds while its server answers.
	choiceLasts = time.Second
	// fullLasts is how long a server whose logs have no space is passed over.
	fullLasts = 10 * time.Second
	// clientPatience is for how long a unit that a client waits for would rather ask again than go on with no deputy.
	// No later entry could name one, so that deputy's hiccup would put all the writes of a long absence on one disk.
	clientPatience = 400 * time.Millisecond
)

// standIn is what a server keeps about deputies for each partner.
type standIn struct {
	s *Server

	mu sync.Mutex
	// chosen would take this partner's place, as of chosenAt. It is nil if no server could.
	chosen             *partner
	chosenAt, probedAt time.Time
	// awaitedSince has when each awaited unit first asked to drop this partner. The last of them asked at askedAt.
	awaitedSince map[unitAt]time.Time
	askedAt      time.Time
	// fullAt is when this partner, as a deputy, last had no space.
	fullAt atomic.Pointer[time.Time]
}

func (si *standIn) noteFull() { si.fullAt.Store(new(time.Now())) }

// unitAt is a unit in one epoch.
type unitAt struct {
	unit  cluster.UnitID
	epoch cluster.Epoch
}

// hasPatience notes an awaited unit's request to drop the partner, and reports whether the unit has time to ask again.
// Each unit has its own patience, since clients and commands come to idle ones throughout an absence.
func (si *standIn) hasPatience(claim wire.Claim) bool {
	si.mu.Lock()
	defer si.mu.Unlock()
	now, asker := time.Now(), unitAt{claim.Unit, claim.Epoch}
	if now.Sub(si.askedAt) > 2*wire.ChangeWait {
		si.awaitedSince = map[unitAt]time.Time{}
	}
	si.askedAt = now
	since := cmp.Or(si.awaitedSince[asker], now)
	si.awaitedSince[asker] = since
	return now.Sub(since) < clientPatience
}

// Deputy implements replica.Peer. The chosen server is probed, so that its silence is soon known.
func (p *partner) Deputy() cluster.NodeID {
	si := &p.standIn
	si.mu.Lock()
	defer si.mu.Unlock()
	age, doubted := time.Since(si.chosenAt), si.chosen == nil || !si.chosen.hasSpaceToLog() || si.chosen.Overdue()
	if age >= choiceLasts || doubted && age >= lookAgain {
		si.chosen, si.chosenAt, si.probedAt = si.s.chooseDeputy(p.id), time.Now(), time.Time{}
	}
	if si.chosen == nil {
		return 0
	}
	if time.Since(si.probedAt) >= lookAgain { // all of a pair's units ask together
		si.probedAt = time.Now()
		si.chosen.main.Probe()
	}
	return si.chosen.id
}

func (p *partner) hasSpaceToLog() bool {
	fullAt := p.standIn.fullAt.Load()
	return !p.Space().Full && (fullAt == nil || time.Since(*fullAt) >= fullLasts)
}

// chooseDeputy prefers a server with room for a log, then one that is not in maintenance, and then a third rack, since the
// absent server's may be going too. It then prefers one that is not late, and one that needs no handshake.
// The leader pings the choice, so a late one costs nothing.
func (s *Server) chooseDeputy(absent cluster.NodeID) *partner {
	view := s.member.View()
	ownRack, absentRack := view.Node(s.id).Rack, view.Node(absent).Rack
	upkeep := cmp.Or(s.deputies.upkeep.Load(), &cluster.Upkeep{})
	var best cluster.NodeID
	var bestScore float64
	for _, n := range view.Nodes() {
		if n.Role != cluster.Server || n.Rack == ownRack || n.ID == absent || n.Removed || n.Failed || n.Diskless || n.Slow || n.Draining {
			continue
		}
		score, p := 1+rand.Float64(), s.knownPartner(n.ID)
		if p != nil && (!p.hasSpaceToLog() || p.SaysSlow() || p.Gone()) || n.Down && (p == nil || !p.Back()) {
			continue
		}
		if !slices.Contains(upkeep.WithCrampedLogs, n.Name) {
			score += 16
		}
		if !slices.Contains(upkeep.InMaintenance, n.Name) {
			score += 8
		}
		if n.Rack != absentRack {
			score += 4
		}
		if p == nil || !p.Overdue() {
			score += 2
		}
		if p != nil && p.main.Cell() == cluster.Up {
			score++
		}
		if score > bestScore {
			best, bestScore = n.ID, score
		}
	}
	if best == 0 {
		return nil
	}
	return s.partner(best)
}

// knownPartner returns nil unless this server has had to do with the other.
func (s *Server) knownPartner(id cluster.NodeID) *partner {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.partners[id]
}

// chooseAfresh replaces the deputies in a request, which may have been held for long. It returns the one that they now name, or nil.
func (s *Server) chooseAfresh(t replica.Topic, claims []wire.Claim) *partner {
	if !slices.ContainsFunc(claims, namesDeputy) {
		return nil
	}
	absent := s.partner(t.Partner)
	deputy := absent.Deputy()
	mayAskAgain := !t.Cause.Quick() && s.member.View().Level >= cluster.DeputyChoiceLevel
	for i := range claims {
		if claims[i].Deputy != 0 {
			isPatient := claims[i].Patient || mayAskAgain && absent.standIn.hasPatience(claims[i])
			claims[i].Deputy, claims[i].Patient = deputy, isPatient && deputy != 0
		}
	}
	return s.knownPartner(deputy)
}
