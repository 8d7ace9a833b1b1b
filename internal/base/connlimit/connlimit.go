// Package connlimit bounds the connections that anyone can open, so that they
// cannot use up the file descriptors that a node needs for its disk and its peers.
package connlimit

import (
	"container/list"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

// Set holds a bounded number of connections. A new one closes the oldest. If it
// were refused or left waiting instead, idle sockets could lock real clients out.
type Set struct {
	// It has at most 1/share of the process's descriptors.
	share uint64
	most  int

	mu    sync.Mutex
	order list.List // of net.Conn, oldest first
	// crowded is when it filled up, unless it has been half empty since.
	crowded time.Time
}

// New returns a set of at most so many connections, or fewer if the process may open few files.
// A node has seven such sets with the usual settings.
func New(most int) *Set { return &Set{most: most, share: 16} }

// NewLarge is New for connections that count against a Quarter too.
func NewLarge(most int) *Set { return &Set{most: most, share: 4} }

func (s *Set) limit() int { return within(s.most, s.share) }

// Quarter returns most, or a quarter of the process's descriptors if that is fewer.
func Quarter(most int) int { return within(most, 4) }

// AwaitRoom lets a crowd of real clients wait in the listener's backlog, where none closes another.
// It returns at once if the set has been full for long, since those connections are idle.
func (s *Set) AwaitRoom() {
	for s.justFilled() {
		time.Sleep(5 * time.Millisecond)
	}
}

func (s *Set) justFilled() bool {
	limit := s.limit()
	s.mu.Lock()
	defer s.mu.Unlock()
	full := s.order.Len() >= limit
	if s.order.Len() <= limit/2 {
		s.crowded = time.Time{}
	} else if full && s.crowded.IsZero() {
		s.crowded = time.Now()
	}
	return full && time.Since(s.crowded) < time.Second
}

// Add counts c until remove is called, which may be done more than once.
func (s *Set) Add(c net.Conn) (remove func()) {
	limit := s.limit()
	var evicted []net.Conn
	s.mu.Lock()
	entry := s.order.PushBack(c)
	for s.order.Len() > limit {
		evicted = append(evicted, s.order.Remove(s.order.Front()).(net.Conn))
	}
	s.mu.Unlock()
	for _, old := range evicted {
		if secured, ok := old.(*tls.Conn); ok {
			old = secured.NetConn() // closing TLS would wait for the client to read
		}
		_ = old.Close()
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.order.Remove(entry)
	}
}

// HTTP returns a ConnState hook for an http.Server. New, active and idle
// connections have a Set each, so silent sockets never end a request under way.
func HTTP(most int) func(net.Conn, http.ConnState) {
	sets := map[http.ConnState]*Set{http.StateNew: New(most), http.StateActive: New(most), http.StateIdle: New(most)}
	var removals sync.Map // from net.Conn to its remove
	return func(c net.Conn, state http.ConnState) {
		if remove, ok := removals.LoadAndDelete(c); ok {
			remove.(func())()
		}
		if set := sets[state]; set != nil {
			removals.Store(c, set.Add(c))
		}
	}
}
