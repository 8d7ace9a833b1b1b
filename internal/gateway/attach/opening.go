package attach

import (
	"sync"

	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// opening keeps the wire.Opening that goes with every call, so that the volume counts as open though this host falls silent.
type opening struct {
	mu      sync.Mutex
	clients int
	count   wire.Opening
}

// add counts a client until its connection ends.
func (o *opening) add(s frontend.Session) {
	o.change(1)
	s.AfterEnd(func() { o.change(-1) })
}

func (o *opening) change(clients int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.clients += clients
	if o.count.Open() != (o.clients > 0) {
		o.count++
	}
}

func (o *opening) current() wire.Opening {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.count
}
