package cluster

import (
	"cmp"
	"net"
	"net/netip"
	"strings"
)

// Machine identifies the servers that share a network port and a power supply. Each has a disk of its own.
// It includes the rack, so a name that is used in two racks by mistake never joins them.
//
// Machines only decide how faults are counted and budgets shared. Copies are kept apart by racks.
type Machine struct{ Rack, Name string }

// Machine returns a node's machine. A node that names none has one to itself, under its own name.
func (a Address) Machine() Machine { return Machine{a.Rack, cmp.Or(a.MachineName, a.Name)} }

// Host returns an address's host in one spelling, or "" for loopback, where a lab runs all its machines.
func Host(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	if ip, err := netip.ParseAddr(host); err == nil && ip.Unmap().IsLoopback() {
		return ""
	} else if err == nil {
		return ip.Unmap().String()
	}
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	if host == "localhost" {
		return ""
	}
	return host
}

// Copiers counts the servers that share each of the budgets for copying with one of them.
type Copiers struct {
	With                         Machine
	onMachine, inRack, inCluster int64
}

// Add counts a server on a machine.
func (c *Copiers) Add(m Machine) {
	c.inCluster++
	if m.Rack == c.With.Rack {
		c.inRack++
	}
	if m == c.With {
		c.onMachine++
	}
}

// Share returns the bytes a second that the one may copy.
func (c *Copiers) Share(s Settings) int64 {
	return max(1, min(s.CopyRateServer, s.MachineCopyRate()/max(1, c.onMachine),
		s.CopyRateRack/max(1, c.inRack), s.CopyRateCluster/max(1, c.inCluster)))
}
