package link

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/health"
	"causeway/internal/transport/seal"
	"causeway/internal/transport/timing"
)

// A process that was reverted with its memory learns of that from the counts that its peers show it (seal/counts.go).
// It sees them before it can act on, or through, a peer that remembers:
//
//   - A hello, a welcome and an echo each show one. So no call is sent on a new connection or detour.
//   - Every write to a connection starts with all that are new there, unless it has only bare pings. So no call is served, and no reply believed, on an old one.
//   - A call that it sends on an old connection is not started. If the forgotten history wrote there too, then
//     this write does not follow the last that arrived. If it moved to another connection, this one's turn is over.

// ErrReverted is why a Node stops by itself.
var ErrReverted = errors.New("this process was reverted to a snapshot of its memory, or cloned with it, and has forgotten what it did since")

// Reverted is closed once a peer has proved ErrReverted. The node has then ended all its links, and makes no more.
func (n *hub) Reverted() <-chan struct{} { return n.reverted }

func (n *hub) stopAsReverted(witness string) {
	n.proven.Do(func() {
		n.stop()
		n.log.Error("a peer remembers messages from this process that it has no memory of", "peer", witness)
		close(n.reverted)
	})
}

const countsFrameSize = prefixSize + 2*seal.CountSize

// newBatch returns a batch that starts with room for signCounts.
func newBatch() *batch {
	b := batches.Get().(*batch)
	b.plain = append(b.plain, zeros[:countsFrameSize]...)
	return b
}

// signCounts completes a batch that is about to be written. Each count to show has a frame of its own, which every release reads.
func (c *conn) signCounts(b *batch) {
	if !b.matters {
		b.plain = slices.Delete(b.plain, 0, countsFrameSize)
		return
	}
	var space [4]seal.Count
	ours, toShow := c.contact.Next(&c.shown, space[:])
	b.growAtFront((len(toShow) - 1) * countsFrameSize)
	frames := b.plain[:0]
	for _, theirs := range toShow {
		frames = prefix{typ: frameCounts, id: c.lastSigned, header: 2 * seal.CountSize}.appendTo(frames)
		frames = append(append(frames, ours[:]...), theirs[:]...)
		c.lastSigned = ours.Brief()
	}
}

func (c *conn) readCounts(f prefix) error {
	if f.header != 2*seal.CountSize || f.body != 0 || f.id != c.lastKept {
		return errProtocol
	}
	counts := c.frames.counts[:]
	if _, err := io.ReadFull(c.secured, counts); err != nil {
		return err
	}
	theirs, ours := seal.Count(counts), seal.Count(counts[seal.CountSize:])
	if !c.contact.Check(ours) {
		return ErrReverted
	}
	c.contact.Keep(theirs, c.lastKept)
	c.lastKept = theirs.Brief()
	return nil
}

// formerGateways is how many are asked: a workstation talks to its current gateway and to a spare.
const formerGateways = 2

// askFormerGateways is called by a workstation before it uses a new connection. After a snapshot its old ones are
// silent, which looks like a cut, and it would otherwise leave all who know better for a gateway that does not.
//
// It shakes hands afresh with those that answered last, until one that remembers it has done so. They may well be
// dead, so it waits only a few times as long as the new connection took. It asks at most once in each Beat.
func (n *hub) askFormerGateways(ctx context.Context, fresh *conn, took time.Duration) error {
	former := n.answeredLast()
	others := slices.DeleteFunc(slices.Clone(former), func(a cluster.Address) bool { return a.Name == fresh.remote.Name })
	if len(others) == 0 || len(others) < len(former) && fresh.remembered {
		return nil
	}
	var notBefore time.Duration
	select {
	case notBefore = <-n.askFormerAt:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { n.askFormerAt <- notBefore }()
	if n.now() < notBefore {
		return nil
	}
	asking, cancel := context.WithTimeout(n.ctx, min(timing.Stall+health.SlackTrips*took, timing.MaxPatience))
	defer cancel()
	remembered := make(chan bool, len(others))
	for _, gateway := range others {
		go func() { remembered <- n.remembers(asking, gateway) }()
	}
	for range others {
		if <-remembered {
			break
		}
	}
	notBefore = n.now() + timing.Beat
	return nil
}

func (n *hub) answeredLast() []cluster.Address {
	n.mu.RLock()
	defer n.mu.RUnlock()
	answeredAt := map[cluster.Address]int64{}
	for key, p := range n.trunks {
		if a, listed := n.directory[key.name]; listed && p.answeredAt.Load() != 0 {
			answeredAt[a.Address] = max(answeredAt[a.Address], p.answeredAt.Load())
		}
	}
	former := slices.SortedFunc(maps.Keys(answeredAt), func(a, b cluster.Address) int {
		return cmp.Compare(answeredAt[b], answeredAt[a])
	})
	return former[:min(len(former), formerGateways)]
}

// remembers shakes hands with a node, and reports whether that had a count to show.
func (n *hub) remembers(ctx context.Context, a cluster.Address) bool {
	c, err := n.dial(ctx, a.Addr, func(sock *socket) (*conn, error) { return n.introduce(sock, a.Identity, forBulk, 0) })
	if err != nil {
		return false
	}
	c.close()
	return c.remembered
}

// Fork returns a second Node that is the same process to its peers, as a snapshot
// of this one's memory would be. It has no connections or handlers. Only tests have a use for one.
func (n *hub) Fork(network Network) *Node {
	fork := newNode(Config{Self: n.self, Bays: n.hasBays, Network: network, Security: n.security, Release: n.release})
	fork.keyring = n.keyring.Fork(fork.stopAsReverted)
	n.mu.RLock()
	defer n.mu.RUnlock()
	for _, listed := range n.directory {
		fork.Learn(listed.Address)
	}
	for key, p := range n.trunks {
		fork.trunkTo(key.name, key.lane).lastTurn.Store(p.lastTurn.Load())
	}
	fork.run()
	return fork
}
