package sim

import "causeway/internal/transport/link"

// LinksOf returns the links of a running node, through which a story can make calls in its name.
func (c *Cluster) LinksOf(name string) *link.Node {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.links[name]
}
