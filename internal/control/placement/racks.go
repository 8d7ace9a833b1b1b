package placement

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Copies are kept apart by the names of racks, so one rack under two names, or one machine in two racks, can hold
// both copies of a unit. A server that would bring either about is refused. One that the log has already recorded
// is still admitted, since its data must be served, and RackWarnings reports it (see also machines.go).

var rackPart = regexp.MustCompile(`[0-9]+|[^0-9]+`)

// rackKey is the same for the ways in which people type one rack's name: in
// either case, with or without separators and leading zeros. r1-1 is not r11.
func rackKey(rack string) string {
	var parts []string
	for _, part := range rackPart.FindAllString(strings.ToLower(rack), -1) {
		if part[0] >= '0' && part[0] <= '9' {
			parts = append(parts, "0"+strings.TrimLeft(part, "0"))
		} else if letters := strings.Join(strings.FieldsFunc(part, isSeparator), ""); letters != "" {
			parts = append(parts, letters)
		}
	}
	return strings.Join(parts, " ")
}

func isSeparator(r rune) bool { return strings.ContainsRune(" ._-", r) }

// machine returns an address's host in one spelling, or "" for loopback, where a lab runs all its racks.
func machine(addr string) string {
	host, _, _ := net.SplitHostPort(addr)
	if ip, err := netip.ParseAddr(host); err == nil && ip.Unmap().IsLoopback() {
		return ""
	} else if err == nil {
		return ip.Unmap().String()
	}
	if host = strings.TrimSuffix(strings.ToLower(host), "."); host == "localhost" {
		return ""
	}
	return host
}

// sameMachine reports whether two servers run on one machine, by their addresses or by their kernel.
func sameMachine(a, b wire.Site) bool {
	here, there := machine(a.Addr), machine(b.Addr)
	return here != "" && there != "" && (here == there || a.Machine != 0 && a.Machine == b.Machine)
}

func (n *Node) site() wire.Site { return wire.Site{Address: n.Address, Machine: n.Machine} }

func (j *Join) site() wire.Site {
	return wire.Site{Address: cluster.Address{Identity: j.From, Rack: j.Rack, Addr: j.Addr}, Machine: j.Machine, System: j.System}
}

func (s *State) servers() []*Node {
	return slices.DeleteFunc(slices.Clone(s.p.Nodes), func(n *Node) bool { return n.Role != cluster.Server || n.Removed })
}

// CheckRack says why a server may not join with this rack and address, if so.
func (s *State) CheckRack(a wire.Site) error { return s.checkRackAmong(a, s.servers()) }

func (s *State) checkRackAmong(a wire.Site, servers []*Node) error {
	was := s.named[a.Name]
	inUse := slices.ContainsFunc(s.p.Nodes, func(n *Node) bool { return !n.Removed && n.Rack == a.Rack })
	key := rackKey(a.Rack)
	for _, other := range servers {
		if other.Name == a.Name || other.Rack == a.Rack {
			continue
		}
		if !inUse && rackKey(other.Rack) == key {
			return fmt.Errorf("%s names the rack %s, and %s names %s, which would count as two racks: set its rack to %[4]s, or to a name that differs by more than case, separators and zeros",
				a.Name, a.Rack, other.Name, other.Rack)
		}
		if sameMachine(a, other.site()) && !mayShareMachine(was, a.Address, other) {
			return fmt.Errorf("%s names the rack %s, but is at %s with %s of rack %s, so one machine could hold both copies of a unit: set its rack to %[5]s; if the machine has changed racks, stop %[4]s first; if %[4]s has left that address, restart or remove it",
				a.Name, a.Rack, machine(other.Addr), other.Name, other.Rack)
		}
		if was == nil && other.Down && mayHaveRebooted(a, other, servers) {
			return errRebooted(a, other, "is down")
		}
	}
	return nil
}

// mayHaveRebooted reports whether a site may be another server's machine, in a later boot. Clones share the system's ID.
// So it counts only while that server is not known to run, and unless servers of several racks already have it.
func mayHaveRebooted(a wire.Site, other *Node, servers []*Node) bool {
	return a.System != 0 && a.System == other.System && machine(a.Addr) != "" && machine(other.Addr) != "" &&
		!slices.ContainsFunc(servers, func(n *Node) bool { return n.System == a.System && n.Rack != other.Rack })
}

func errRebooted(a wire.Site, other *Node, state string) error {
	return fmt.Errorf("%s names the rack %s, but has the /etc/machine-id of %s of rack %s, which %s, so one machine could hold both copies of a unit: set its rack to %[4]s; if this is another machine, give it an ID of its own, or start %[3]s first",
		a.Name, a.Rack, other.Name, other.Rack, state)
}

// CheckReboot says why a Join that CheckRack allows must not enter the log yet, if so. Only the leader knows which servers run.
func (s *State) CheckReboot(j *Join, runs func(*Node) bool) error {
	a := j.site()
	if a.Role != cluster.Server || s.named[a.Name] != nil || s.CheckRack(a) != nil {
		return nil
	}
	servers := s.servers()
	for _, other := range servers {
		if other.Rack != a.Rack && mayHaveRebooted(a, other, servers) && !runs(other) {
			return errRebooted(a, other, "is silent")
		}
	}
	return nil
}

// mayShareMachine reports whether a server, recorded as was, may join at the host of another rack's server.
func mayShareMachine(was *Node, now cluster.Address, other *Node) bool {
	switch {
	case was == nil:
		return false
	case machine(was.Addr) != machine(now.Addr):
		return now.Addr == other.Addr // it has the other's very port, so the other has been renumbered too
	case was.Rack == now.Rack:
		return !other.Reracked // the log had both before it checked
	}
	return other.Down && other.Rack == was.Rack // the machine is changing racks, and the other must follow
}

// checkRack is CheckRack for a command. Entries of earlier formats were applied without it.
func (t *txn) checkRack(j *Join) error {
	if t.before(3) || j.From.Role != cluster.Server {
		return nil
	}
	return t.CheckRack(j.site())
}

// checkRacks does the same for the servers that a restore would record.
func (t *txn) checkRacks(inventories []Inventory) error {
	if t.before(3) {
		return nil
	}
	var servers []*Node
	for _, in := range inventories {
		at := (&Join{From: in.From, Join: in.Join}).site()
		servers = append(servers, &Node{Node: cluster.Node{Address: at.Address}, Machine: at.Machine})
	}
	for _, n := range servers {
		if err := t.checkRackAmong(n.site(), servers); err != nil {
			return err
		}
	}
	return nil
}

// RackWarnings tells of racks that look like one, and of machines that are in several.
func (s *State) RackWarnings() (sentences []string) {
	spellings, racks := map[string][]string{}, map[string][]string{}
	servers := s.servers()
	for _, n := range servers {
		key, host := rackKey(n.Rack), machine(n.Addr)
		if first := slices.IndexFunc(servers, func(o *Node) bool { return n.Machine != 0 && o.Machine == n.Machine && machine(o.Addr) != "" }); first >= 0 && host != "" {
			host = machine(servers[first].Addr)
		}
		spellings[key], racks[host] = append(spellings[key], n.Rack), append(racks[host], n.Rack)
	}
	const cure = "Drain the servers that are wrong, correct their rack, and restart and undrain them."
	for _, names := range spellings {
		if names = distinct(names); len(names) > 1 {
			sentences = append(sentences, fmt.Sprintf("The racks %s look like one, which may then hold both copies of a unit. %s", words.And(names), cure))
		}
	}
	for host, names := range racks {
		if names = distinct(names); host != "" && len(names) > 1 {
			sentences = append(sentences, fmt.Sprintf("The machine at %s has servers in the racks %s, so it may hold both copies of a unit, and is given no more. %s", host, words.And(names), cure))
		}
	}
	return distinct(sentences)
}
