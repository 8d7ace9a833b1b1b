package member

import (
	"reflect"
	"sync"

	"causeway/internal/cluster"
)

// Shared is what the servers of one process have in common. They share a link's directory, and each follows the log at
// its own pace. So the link is told only of the newest view that any of them has. The zero Shared is ready to use.
type Shared struct {
	mu   sync.Mutex
	told *View // nil until one of them has joined
}

// whileUnjoined runs f, unless the link has been told of a view. Addresses from anywhere but the log are only for a start.
func (s *Shared) whileUnjoined(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.told == nil {
		f()
	}
}

// newest returns nil until the link has been told of a view.
func (s *Shared) newest() *View {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.told
}

// tellLink takes a member's next view.
func (m *Member) tellLink(next *View) {
	s := m.cfg.Shared
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.told == nil:
		m.updateLink(m.View(), next)
	case s.told.Epoch < next.Epoch:
		m.updateLink(s.told, next)
	default:
		return
	}
	s.told = next
}

// record returns this view's own record of a node if that is the same, so that several views keep one copy. The view may be nil.
func (v *View) record(n cluster.Node) *cluster.Node {
	if v != nil {
		if own := v.Node(n.ID); own != nil && own.Joined == n.Joined && reflect.DeepEqual(own, &n) {
			return own
		}
	}
	return &n
}
