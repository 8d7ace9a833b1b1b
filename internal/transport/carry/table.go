package carry

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"causeway/internal/transport/seal"
)

// The streams that other nodes may keep open here. The end of a stream is often lost
// with its path, so a node's newest ones close its oldest. A stranger's name is only a claim,
// so until its handshake is over it counts against the neighbour that brought it, and closes nothing.
const (
	maxPerPeer   = 3 // on each lane
	maxStrangers = 32
)

type streamKey struct {
	path string
	id   uint64
}

// group is the accepted streams that share a limit.
type group struct {
	name      string
	lane      uint8
	strangers bool
}

// table lists the streams that start or end at this node.
type table struct {
	mu     sync.Mutex
	open   map[streamKey]*Stream
	groups map[group][]*Stream // oldest first
}

// Open returns a stream to a node, or nil if the first link is missing. It sends nothing until the first write.
// The stream is sealed if there is a pairing. Otherwise the two ends must run TLS through it.
func (r *Forwarder) Open(to string, relays []string, lane uint8, pairing *seal.Pairing) *Stream {
	first, h := r.start(to, relays, lane)
	if first == nil {
		return nil
	}
	s := newStream(&r.streams, first, Out, rand.Uint64(), h, to)
	s.next.flags = flagOpen
	if pairing != nil {
		s.Pairing = pairing
		s.Keys, s.next.proof = pairing.Open(lane, h.path)
	}
	r.streams.add(s, group{})
	return s
}

func (r *Forwarder) accept(a *arrival, origin string) {
	s := newStream(&r.streams, a.link, Back, a.ID, header{at: a.at - 1, lane: a.lane, path: bytes.Clone(a.path)}, origin)
	in, ok := group{name: a.neighbour, strangers: true}, true
	if len(a.proof) > 0 {
		in, ok, s.Pairing = group{name: origin, lane: a.lane}, false, r.host.Pairing(origin)
	}
	if s.Pairing != nil {
		s.Keys, ok = s.Pairing.Accept(a.lane, a.path, a.proof)
	}
	if !ok || !r.streams.add(s, in) {
		a.reset()
		return
	}
	s.receive(a)
	r.host.Accept(s)
}

// Proven says that the other end of an accepted stream without a Pairing has shown that it is Peer.
func (s *Stream) Proven() {
	t := s.table
	t.mu.Lock()
	var oldest *Stream
	if t.open[s.streamKey] == s {
		t.leaveGroup(s)
		oldest = t.joinGroup(s, group{name: s.Peer, lane: s.lane})
	}
	t.mu.Unlock()
	evict(oldest)
}

// add lists a stream until it or its link ends, unless there is no room. The streams that this node opens are in no group.
func (t *table) add(s *Stream, in group) bool {
	t.mu.Lock()
	if t.open[s.streamKey] != nil || in.strangers && len(t.groups[in]) >= maxStrangers {
		t.mu.Unlock()
		return false
	}
	t.open[s.streamKey] = s
	s.unwatch = context.AfterFunc(s.link.Context(), func() { _ = s.Close() })
	var oldest *Stream
	if in != (group{}) {
		oldest = t.joinGroup(s, in)
	}
	t.mu.Unlock()
	evict(oldest)
	return true
}

// joinGroup returns the stream that must make way, if any.
func (t *table) joinGroup(s *Stream, in group) (oldest *Stream) {
	s.group, t.groups[in] = in, append(t.groups[in], s)
	if !in.strangers && len(t.groups[in]) > maxPerPeer {
		oldest = t.groups[in][0]
		t.leaveGroup(oldest)
	}
	return oldest
}

func (t *table) leaveGroup(s *Stream) {
	t.groups[s.group] = slices.DeleteFunc(t.groups[s.group], func(other *Stream) bool { return other == s })
	if len(t.groups[s.group]) == 0 {
		delete(t.groups, s.group)
	}
}

func evict(s *Stream) {
	if s != nil {
		_ = s.Close()
	}
}

func (t *table) remove(s *Stream) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s.unwatch()
	delete(t.open, s.streamKey)
	t.leaveGroup(s)
}

func (t *table) find(a *arrival) *Stream {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.open[streamKey{string(a.path), a.ID}]
}
