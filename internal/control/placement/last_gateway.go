package placement

import (
	"fmt"
	"slices"

	"causeway/internal/cluster"
)

// KeepGateway refuses a drain or a maintenance that would take away the last gateway that takes clients.
// The check is in the log, so two operators who each take one of the last two cannot both succeed.
type KeepGateway struct {
	// OthersSilent means that none of the rest answered the leader just now. The log hears of a death seconds late.
	OthersSilent bool
}

func (s *State) checkGatewayRemains(c *Command) error {
	taken, left := s.GatewaysAfter(c)
	anotherServes := len(left) > 0 && !c.KeepGateway.OthersSilent
	if len(taken) == 0 || anotherServes {
		return nil
	}
	return fmt.Errorf("that would take %s away, and leave clients with no gateway: first start or undrain one "+
		"on a machine that is not in maintenance, or add --force", s.List(taken))
}

// GatewaysAfter divides the gateways that take clients into those that a drain or a maintenance takes away, and those that it leaves.
// A server's maintenance takes the gateways at its host too, since that is about to reboot.
func (s *State) GatewaysAfter(c *Command) (taken, left []cluster.NodeID) {
	rebootingAlready := s.hostsOf(func(n *Node) bool { return n.Maintenance })
	rebootingNext := s.hostsOf(func(n *Node) bool {
		return c.Maintain != nil && slices.Contains(c.Maintain.Servers, n.Name)
	})
	for _, n := range s.p.Nodes {
		takesClients := n.Role == cluster.Gateway && !n.Removed && !n.Down && !n.Draining && n.Fenced == 0
		if !takesClients {
			continue
		}
		host, drained := cluster.Host(n.Addr), c.Drain != nil && c.Drain.Name == n.Name
		if drained || rebootingNext[host] {
			taken = append(taken, n.ID)
		} else if !rebootingAlready[host] {
			left = append(left, n.ID)
		}
	}
	return taken, left
}

// hostsOf returns the hosts of some servers, other than loopback.
func (s *State) hostsOf(match func(*Node) bool) map[string]bool {
	hosts := map[string]bool{}
	for _, n := range s.servers() {
		if match(n) {
			hosts[cluster.Host(n.Addr)] = true
		}
	}
	delete(hosts, "")
	return hosts
}
