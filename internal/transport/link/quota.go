package link

import (
	"sync"

	"causeway/internal/base/connlimit"
)

// maxPerName bounds the connections that a node accepts from one credential's name. Many processes may share one.
const maxPerName = 4096

// quotas keep one holder from using up the descriptors that a node needs for its disk and its other peers.
type quotas struct{ byName sync.Map }

// count adds an accepted connection until remove is called. Past the bound, it closes that name's oldest.
func (q *quotas) count(c *conn) (remove func()) {
	set, _ := q.byName.LoadOrStore(c.remote.Name, connlimit.New(maxPerName))
	return set.(*connlimit.Set).Add(c.sock.Conn)
}
