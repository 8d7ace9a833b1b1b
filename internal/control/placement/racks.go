package placement

import (
	"cmp"
	"fmt"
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

// sameMachine reports whether two servers run on one machine, by their addresses or by their kernel.
func sameMachine(a, b wire.Site) bool {
	here, there := cluster.Host(a.Addr), cluster.Host(b.Addr)
	return here != "" && there != "" && (here == there || a.Kernel != 0 && a.Kernel == b.Kernel)
}

func (n *Node) site() wire.Site { return wire.Site{Address: n.Address, Kernel: n.Kernel} }

func (j *Join) site() wire.Site {
	at := cluster.Address{Identity: j.From, Rack: j.Rack, Addr: j.Addr, MachineName: j.MachineName}
	return wire.Site{Address: at, Kernel: j.Kernel, System: j.System}
}

func (s *State) servers() []*Node {
	return slices.DeleteFunc(slices.Clone(s.p.Nodes), func(n *Node) bool { return n.Role != cluster.Server || n.Removed })
}

// CheckRack says why a server may not join with this rack and address, if so.
func (s *State) CheckRack(a wire.Site) error {
	servers := s.servers()
	return cmp.Or(s.checkRackAmong(a, servers), s.checkSystem(a, servers), s.checkMachineName(a, servers))
}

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
		oneMachine := sameMachine(a, other.site()) && !mayShareMachine(was, a.Address, other)
		if oneMachine && cluster.Host(a.Addr) != cluster.Host(other.Addr) && s.Level() >= 8 { // earlier entries keep their words
			return fmt.Errorf("%s names the rack %s, but runs on the same kernel as %s of rack %s, so one machine could hold both copies of a unit: "+
				"set its rack to %[4]s, or run it on another machine; if the machine has changed racks, stop %[3]s first", a.Name, a.Rack, other.Name, other.Rack)
		}
		if oneMachine {
			return fmt.Errorf("%s names the rack %s, but is at %s with %s of rack %s, so one machine could hold both copies of a unit: set its rack to %[5]s; if the machine has changed racks, stop %[4]s first; if %[4]s has left that address, restart or remove it",
				a.Name, a.Rack, cluster.Host(other.Addr), other.Name, other.Rack)
		}
	}
	return nil
}

// checkSystem refuses a new server that may be on another rack's machine, in a later boot and at another address.
// Only the system's ID can tell, so it must have one, and clones in different racks need their own.
func (s *State) checkSystem(a wire.Site, servers []*Node) error {
	if s.named[a.Name] != nil || cluster.Host(a.Addr) == "" || a.System == 0 {
		return nil
	}
	if a.System == wire.NoSystem {
		return fmt.Errorf("%s has no /etc/machine-id, so it could share a machine with another rack's server unnoticed: run systemd-machine-id-setup; in a container, mount the host's file, or set machine_id to what that holds", a.Name)
	}
	for _, other := range servers {
		if other.System == a.System && other.Rack != a.Rack && cluster.Host(other.Addr) != "" {
			return fmt.Errorf("%s names the rack %s, but has the machine ID of %s of rack %s, so one machine could hold both copies of a unit: set its rack to %[4]s; if this is another machine, give it an /etc/machine-id of its own, or set machine_id",
				a.Name, a.Rack, other.Name, other.Rack)
		}
	}
	return nil
}

// mayShareMachine reports whether a server, recorded as was, may join at the host of another rack's server.
func mayShareMachine(was *Node, now cluster.Address, other *Node) bool {
	switch {
	case was == nil:
		return false
	case cluster.Host(was.Addr) != cluster.Host(now.Addr):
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
	if t.before(6) {
		return t.checkRack5(j.site())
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
		servers = append(servers, &Node{Node: cluster.Node{Address: at.Address}, Kernel: at.Kernel})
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
		key, host := rackKey(n.Rack), cluster.Host(n.Addr)
		if first := slices.IndexFunc(servers, func(o *Node) bool { return n.Kernel != 0 && o.Kernel == n.Kernel && cluster.Host(o.Addr) != "" }); first >= 0 && host != "" {
			host = cluster.Host(servers[first].Addr)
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
