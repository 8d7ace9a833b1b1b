package sim

import (
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// AddGateway starts a gateway that the cluster has never had.
func (c *Cluster) AddGateway(name string) {
	a := cluster.Address{Identity: cluster.Identity{Name: name, Role: cluster.Gateway}, Addr: name + ":7000"}
	c.mu.Lock()
	c.nodes[name] = &node{Address: a, disk: disk.NewMem(0)}
	c.Names, c.Gateways = append(c.Names, name), append(c.Gateways, a)
	c.mu.Unlock()
	c.start(name)
}
