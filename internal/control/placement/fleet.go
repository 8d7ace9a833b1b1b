package placement

import (
	"fmt"

	"causeway/internal/cluster"
)

// The largest fleet leaves room for replacements beside 1,600 servers and 120 gateways. Each node reports to each
// manager every second, and each gateway has a link to each server (journal/design/ten-petabytes.md).
const (
	MaxServers  = 2000
	MaxGateways = 200
)

// CheckRoomFor refuses a new node in a fleet that has its limit. Only the leader asks, so nodes that join at one moment may all pass.
func (s *State) CheckRoomFor(node cluster.Identity) error {
	if s.Named(node.Name) != nil {
		return nil
	}
	count, limit := 0, MaxServers
	if node.Role == cluster.Gateway {
		limit = MaxGateways
	}
	for _, n := range s.named {
		if n.Role == node.Role {
			count++
		}
	}
	if count >= limit {
		return fmt.Errorf("the cluster has its limit of %d %ss: `causeway node remove` makes room", limit, node.Role)
	}
	return nil
}
