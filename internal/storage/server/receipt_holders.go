package server

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// An only copy has no partner to compare its head with after a restart, and the log hears of a
// write a second later, or not at all without a leader. The writer's gateway alone would know
// better than a disk that was reverted. So the server also stores each such write's receipt with
// two gateways, its receipt holders, which a restarted copy asks like any other.
//
// No write waits for a receipt holder. A receipt is given only for what is on disk, so no power cut makes one false.

const (
	// holderWait is how long a receipt holder has to answer before the next gateway takes its place.
	// Each change costs a handshake, so where gateways are late for want of CPU, changes would keep them late.
	// The wait therefore doubles with each, up to longestHolderWait, until there has been none for holderCalm.
	holderWait, longestHolderWait, holderCalm = 200 * time.Millisecond, 6400 * time.Millisecond, 10 * time.Second
	// storeAgain is how often the receipts that the log lacks are repeated, since a receipt holder may have stopped.
	storeAgain = time.Second
	// reviewHolders is how often a server with nothing to store chooses them afresh. They are dialled then,
	// or a rack's death would have all its partners shake hands while their clients wait.
	reviewHolders = 5 * time.Second
)

// receiptHolders are the gateways with which a server stores receipts.
type receiptHolders struct {
	order maphash.Seed
	mu    sync.Mutex
	each  [2]receiptHolder
}

type receiptHolder struct {
	gateway cluster.NodeID // zero if there is none
	owed    wire.Receipts  // not yet sent

	s       *Server
	storing chores.Chore
	// Only that uses these.
	appointed            *cluster.Node
	patience             holderPatience
	repeatAt, reviewedAt time.Time // the first is zero while the log has every receipt
}

func (ks *receiptHolders) init(s *Server) {
	ks.order = maphash.MakeSeed()
	for i := range ks.each {
		k := &ks.each[i]
		k.s, k.owed, k.reviewedAt = s, wire.Receipts{}, time.Now()
	}
}

// owe has a receipt sent to each receipt holder, at once unless a message is on its way there.
func (ks *receiptHolders) owe(id cluster.UnitID, receipt wire.Receipt) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	for i := range ks.each {
		ks.each[i].owed.Raise(id, receipt)
		ks.each[i].storing.Wake()
	}
}

// take returns what a receipt holder is owed.
func (ks *receiptHolders) take(k *receiptHolder) (owed wire.Receipts) {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	owed, k.owed = k.owed, wire.Receipts{}
	return owed
}

// appoint gives a receipt holder's place to the gateway that comes next after another, or first after nil, and that
// keeps nothing for this server. It returns that gateway or nil. Each server has an order of its own, to spread the work.
func (ks *receiptHolders) appoint(k *receiptHolder, after *cluster.Node, gateways []*cluster.Node) *cluster.Node {
	ks.mu.Lock()
	defer ks.mu.Unlock()
	k.gateway = 0
	free := slices.DeleteFunc(gateways, func(n *cluster.Node) bool { return n.ID == ks.each[0].gateway || n.ID == ks.each[1].gateway })
	if len(free) == 0 {
		return nil
	}
	var from uint64
	if after != nil {
		from = maphash.Comparable(ks.order, after.ID) + 1
	}
	distance := func(n *cluster.Node) uint64 { return maphash.Comparable(ks.order, n.ID) - from } // it wraps round
	next := slices.MinFunc(free, func(a, b *cluster.Node) int { return cmp.Compare(distance(a), distance(b)) })
	k.gateway = next.ID
	return next
}

// change appoints a gateway, and has it dialled, so that the next receipt does not wait for a handshake.
func (k *receiptHolder) change(after *cluster.Node, among []*cluster.Node) {
	was, next := k.appointed, k.s.receiptHolders.appoint(k, after, among)
	if next != nil && (was == nil || next.ID != was.ID || next.Joined != was.Joined) {
		k.s.link.Peer(next.Name, link.Main).Probe()
	}
	k.appointed = next
}

// store brings one receipt holder up to date, with one message in flight for all the units.
func (k *receiptHolder) store() {
	s := k.s
	if k.repeatAt.IsZero() && time.Since(k.reviewedAt) >= reviewHolders {
		k.change(nil, s.gatewaysUp())
	}
	k.reviewedAt = time.Now()
	receipts := s.receiptHolders.take(k)
	if !k.repeatAt.IsZero() && time.Until(k.repeatAt) <= 0 {
		k.repeatAt = time.Time{}
		s.addUnlogged(receipts)
	}
	for len(receipts) > 0 && s.ctx.Err() == nil {
		if k.repeatAt.IsZero() {
			k.repeatAt = time.Now().Add(storeAgain)
		}
		if k.appointed != nil {
			if s.storeWith(k.appointed, receipts, k.patience.wait(time.Now())) {
				break
			}
			k.patience.failed(time.Now())
		}
		if k.change(k.appointed, s.answeringGateways()); k.appointed == nil {
			wait.Sleep(s.ctx, holderWait)
		}
		receipts = s.receiptHolders.take(k)
		s.addUnlogged(receipts)
	}
	if !k.repeatAt.IsZero() {
		k.storing.WakeIn(time.Until(k.repeatAt))
	}
}

// holderPatience is how long one receipt holder's place waits for an answer.
type holderPatience struct {
	last     time.Duration
	failedAt time.Time
}

func (p *holderPatience) wait(now time.Time) time.Duration {
	if now.Sub(p.failedAt) > holderCalm {
		p.last = holderWait
	}
	return p.last
}

func (p *holderPatience) failed(now time.Time) {
	p.last, p.failedAt = min(2*p.last, longestHolderWait), now
}

func (s *Server) gatewaysUp() []*cluster.Node {
	return slices.DeleteFunc(slices.Clone(s.member.View().Nodes()), func(n *cluster.Node) bool { return n.Role != cluster.Gateway || n.Down })
}

// answeringGateways leaves out those whose links are not up, if enough are left.
func (s *Server) answeringGateways() []*cluster.Node {
	linked := slices.DeleteFunc(s.gatewaysUp(), func(n *cluster.Node) bool { return s.link.Peer(n.Name, link.Main).Cell() != cluster.Up })
	if len(linked) < len(s.receiptHolders.each) {
		return s.gatewaysUp()
	}
	return linked
}

// storeWith reports whether the gateway took the receipts. A failure always takes the whole wait, which paces the tries.
func (s *Server) storeWith(gateway *cluster.Node, receipts wire.Receipts, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(s.ctx, wait)
	defer cancel()
	_, err := link.Ask[wire.Receipts, struct{}](ctx, s.link.Peer(gateway.Name, link.Main), wire.KindStoreReceipts, receipts)
	if err != nil {
		<-ctx.Done()
	}
	return err == nil
}

// addUnlogged adds the receipt of each only copy whose latest write the log is not known to have.
func (s *Server) addUnlogged(receipts wire.Receipts) {
	for _, u := range s.activeUnits.activeUnits() {
		receipts.Raise(u.id, get(u, (*replica.Replica).UnloggedAlone))
	}
}
