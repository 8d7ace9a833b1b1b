package core

import (
	"cmp"
	"fmt"
	"sync"

	"causeway/internal/base/connlimit"
)

// maxPerClient bounds the connections that one credential's name, or else one address, has open at a listener.
const maxPerClient = 4096

// quotas keep one client from using up the descriptors that the process needs for the others.
// The new connection is the one to be refused, since an old one may own a volume.
type quotas struct {
	mu   sync.Mutex
	open map[string]int
}

func (q *quotas) take(holder string) error {
	most := connlimit.Quarter(maxPerClient)
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.open[holder] >= most {
		return fmt.Errorf("one client may have %d connections here: close some, or use another gateway", most)
	}
	q.open[holder]++
	return nil
}

func (q *quotas) giveBack(holder string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.open[holder]--
	if q.open[holder] == 0 {
		delete(q.open, holder)
	}
}

// Count charges the connection to the client that Info now shows, until it ends. A handshake calls it before it opens anything.
func (c *Client) Count() error {
	c.uncount()
	holder := cmp.Or(c.Info.Credential.Name, "at "+c.Info.Addr.String())
	if c.Info.Certificate != nil {
		holder = c.Info.Certificate.Subject.CommonName
	}
	err := c.quotas.take(holder)
	if err == nil {
		c.holder = &holder
		c.negotiated()
		c.negotiated = c.opening.Add(c.Socket)
	}
	return err
}

func (c *Client) uncount() {
	if c.holder != nil {
		c.quotas.giveBack(*c.holder)
		c.holder = nil
	}
}
