package carry

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/transport/seal"
)

// mesh is nodes that all have links to each other. Frames move only when a test says so.
type mesh struct {
	testing.TB
	nodes map[string]*node
	links []*link
	// meddle, if set, replaces each frame that crosses a link.
	meddle func(l *link, f Frame) []Frame
}

type node struct {
	*Forwarder
	name     string
	keys     *seal.Keyring
	pool     Pool
	links    map[string]*link
	shy      bool // it passes on only what insists
	events   []string
	accepted []*Stream
}

type link struct {
	from, to string
	queue    *Queue
	stuck    bool
	ctx      context.Context
	end      context.CancelFunc
}

func (l *link) Carry(f Frame) bool       { return l.queue.Push(f) }
func (l *link) MayProbe(uint64) bool     { return true }
func (l *link) Echoed(uint64)            {}
func (l *link) Context() context.Context { return l.ctx }

func newMesh(t testing.TB, names ...string) *mesh {
	m := &mesh{TB: t, nodes: map[string]*node{}}
	for _, name := range names {
		n := &node{name: name, links: map[string]*link{}}
		m.nodes[name] = n
		n.restart()
		for _, other := range names {
			l := &link{from: name, to: other, queue: &Queue{Pool: &n.pool}}
			l.ctx, l.end = context.WithCancel(context.Background())
			n.links[other], m.links = l, append(m.links, l)
		}
	}
	return m
}

func (n *node) restart() { n.Forwarder, n.keys = NewForwarder(n.name, n), seal.NewKeyring(n.name, nil) }

func (n *node) Link(name string) Link {
	if l := n.links[name]; l != nil && l.ctx.Err() == nil {
		return l
	}
	return nil
}

func (n *node) MayPass(_ string, insist bool) bool { return insist || !n.shy }
func (n *node) Pairing(name string) *seal.Pairing  { return n.keys.With(name) }
func (n *node) Accept(s *Stream)                   { n.accepted = append(n.accepted, s) }

func (n *node) CouldDial(_ string, yes func()) { yes() }
func (n *node) Dial(next string)               { n.events = append(n.events, "dial "+next) }

func (n *node) Behind(string, uint8) bool { return false }

func (n *node) Echoed(from string, lane uint8, id uint64, paired, _ bool) {
	n.events = append(n.events, fmt.Sprint("echo ", from, " ", lane, id, paired))
}

func (n *node) Queried(from string, body []byte) []byte {
	return fmt.Appendf(nil, "%s to %s: %s", n.name, from, body)
}

func (n *node) PathSearched(from string, relays []string, answer []byte) {
	n.events = append(n.events, fmt.Sprintf("answer %s %v %s", from, relays, answer))
}

func clone(f Frame) Frame {
	return Frame{f.Kind, f.ID, bytes.Clone(f.Header), buf.Buf{B: bytes.Clone(f.Body.B)}}
}

func (m *mesh) deliver(from, to string, f Frame) {
	m.nodes[to].Receive(from, m.nodes[to].links[from], clone(f))
}

// settle moves frames until none is left, and returns how many crossed a link.
func (m *mesh) settle() (crossed int) {
	for before := -1; before != crossed; {
		before = crossed
		for _, l := range m.links {
			var frames []Frame
			if !l.stuck {
				l.queue.Take(1, func(f Frame) { frames = append(frames, clone(f)) })
			}
			if crossed += len(frames); len(frames) > 0 && m.meddle != nil {
				frames = m.meddle(l, frames[0])
			}
			for _, f := range frames {
				m.deliver(l.from, l.to, f)
			}
		}
	}
	return crossed
}

func (m *mesh) pair(a, b string) {
	for _, ends := range [][2]string{{a, b}, {b, a}} {
		peer := cluster.Credential{Identity: cluster.Identity{Name: ends[1]}}
		m.nodes[ends[0]].keys.Pair(peer, m.nodes[ends[1]].keys.Greeting(cluster.Credential{Identity: cluster.Identity{Name: ends[0]}}))
	}
}

// connect opens a sealed stream along a path, after the echo that it needs.
func (m *mesh) connect(path ...string) (opened, accepted *Stream) {
	m.Helper()
	from, to, relays := m.nodes[path[0]], m.nodes[path[len(path)-1]], path[1:len(path)-1]
	m.pair(from.name, to.name)
	from.Probe(to.name, relays, 0, 1, false, probeSize)
	m.settle()
	before := len(to.accepted)
	opened = from.Open(to.name, relays, 0, from.Pairing(to.name))
	opened.TryWrite([]byte("hello"))
	if m.settle(); len(to.accepted) != before+1 || read(to.accepted[before]) != "hello" {
		m.Fatalf("the stream along %v did not open", path)
	}
	return opened, to.accepted[before]
}

// read returns the bytes that are waiting.
func read(s *Stream) string {
	var all []byte
	for s.Waiting() {
		b, _ := s.Next()
		all = append(all, b...)
	}
	return string(all)
}

func ended(s *Stream) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.closed
}

func (m *mesh) expectEvents(name string, want ...string) {
	m.Helper()
	n := m.nodes[name]
	if fmt.Sprint(n.events) != fmt.Sprint(want) {
		m.Errorf("%s saw %q, want %q", name, n.events, want)
	}
	n.events = nil
}
