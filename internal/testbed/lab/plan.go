package lab

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/testbed/bays"
)

const planVersion = 2

// roles are in the order in which nodes are listed and started.
var roles = []cluster.Role{cluster.Manager, cluster.Server, cluster.Gateway}

// plan is what stays the same from one start of a lab to the next.
type plan struct {
	Version int
	Racks   int
	// Disks is how many servers each machine began with. Zero means one.
	Disks int `json:",omitempty"`
	// Capacity is each server's, or 0 for all of the disk.
	Capacity int64
	// LinkPort is where every node listens on its own IP. It is drawn at
	// random so that labs without a namespace can share the host's loopback.
	LinkPort int
	WebPort  int
	// Made counts the nodes ever made of each role, so that no name is reused.
	Made  map[cluster.Role]int
	Nodes []*planned
}

// planned is one node.
type planned struct {
	Role   cluster.Role
	Number int // from 1
	Rack   string
	// Machine is empty for a node that has one to itself.
	Machine string `json:",omitempty"`
	// Bays is how many servers the process has, if it has all of its machine's. It then has the machine's name.
	Bays int `json:",omitempty"`
	// Added is set on a manager that the lab did not begin with. It lists only the others.
	Added bool
	// Ports are on the host's loopback, in the order of services(Role). Zero is not chosen yet.
	Ports []int
}

type service int

const (
	serviceHealth service = iota
	serviceAdmin
	serviceNBD
	serviceLink
	serviceISCSI
)

// services lists the sockets that a node inherits, from descriptor 3 up.
func services(role cluster.Role) []service {
	switch role {
	case cluster.Manager:
		return []service{serviceHealth, serviceAdmin}
	case cluster.Gateway:
		return []service{serviceHealth, serviceNBD, serviceLink, serviceISCSI}
	}
	return []service{serviceHealth}
}

func (n *planned) name() string {
	if n.Bays > 0 {
		return n.Machine
	}
	return string(n.Role[:1]) + strconv.Itoa(n.Number)
}

// servers names those in its bays.
func (n *planned) servers() (names []string) {
	for i := range n.Bays {
		names = append(names, cluster.Bay(i+1).In(n.name()))
	}
	return names
}

func (n *planned) machine() string { return cmp.Or(n.Machine, n.name()) }

// ip is 127.1.x.y for managers, 127.2.x.y for servers and 127.3.x.y for gateways.
func (n *planned) ip() netip.Addr {
	const perByte = 250
	i := n.Number - 1
	return netip.AddrFrom4([4]byte{127, byte(1 + slices.Index(roles, n.Role)), byte(i / perByte), byte(1 + i%perByte)})
}

// address returns where the host reaches one of the node's services, if it has it.
func (n *planned) address(s service) string {
	if i := slices.Index(services(n.Role), s); i >= 0 && n.Ports[i] != 0 {
		return hostAddress(n.Ports[i])
	}
	return ""
}

func hostAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

func (p *plan) linkAddress(n *planned) string {
	return netip.AddrPortFrom(n.ip(), uint16(p.LinkPort)).String()
}

// add appends a node to those of its role. Servers are dealt to racks in turn.
func (p *plan) add(role cluster.Role, rack, machine string) *planned {
	p.Made[role]++
	n := &planned{Role: role, Number: p.Made[role], Rack: rack, Machine: machine, Ports: make([]int, len(services(role)))}
	if role == cluster.Server && rack == "" {
		n.Rack, _ = bays.Layout{Racks: p.Racks}.Place(n.Number - 1)
	}
	p.Nodes = append(p.Nodes, n)
	slices.SortStableFunc(p.Nodes, func(a, b *planned) int { return a.ip().Compare(b.ip()) })
	return n
}

// on lists the nodes on a machine.
func (p *plan) on(machine string) []*planned {
	return slices.DeleteFunc(slices.Clone(p.Nodes), func(n *planned) bool { return n.machine() != machine })
}

func (p *plan) count(role cluster.Role) (count int) {
	for _, n := range p.Nodes {
		if n.Role == role {
			count += max(n.Bays, 1)
		}
	}
	return count
}

// describe returns what is known of the lab without its supervisor.
func (p *plan) describe(dir directory) Info {
	info := Info{Dir: string(dir), Web: "http://" + hostAddress(p.WebPort) + "/", Cuts: []Cut{}}
	for _, n := range p.Nodes {
		info.Nodes = append(info.Nodes, p.describeNode(dir, n))
	}
	return info
}

func (p *plan) describeNode(dir directory, n *planned) Node {
	name := n.name()
	return Node{
		Name: name, Role: n.Role, Rack: n.Rack, Machine: n.machine(), Servers: n.servers(), IP: n.ip().String(), Address: p.linkAddress(n),
		Dir: dir.state(name), Settings: dir.settings(name), Log: dir.log(name),
		NBD: n.address(serviceNBD), ISCSI: n.address(serviceISCSI),
		Link: n.address(serviceLink), Admin: n.address(serviceAdmin), Health: n.address(serviceHealth),
	}
}

// ErrNoLab is the cause of a failure to open a directory where no lab was ever made.
var ErrNoLab = errors.New("holds no lab: start one with `causeway up`, or point --dir at one")

func loadPlan(dir directory) (*plan, error) {
	text, err := os.ReadFile(dir.plan())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", dir, ErrNoLab)
	} else if err != nil {
		return nil, err
	}
	var p plan
	err = json.Unmarshal(text, &p)
	if err == nil && p.Version > planVersion {
		return nil, fmt.Errorf("%s has format %d and this program reads %d: use the version that made the lab", dir.plan(), p.Version, planVersion)
	}
	p.addPortals()
	if err != nil || p.Racks < 1 || p.Made == nil || slices.ContainsFunc(p.Nodes, func(n *planned) bool {
		return n == nil || !slices.Contains(roles, n.Role) || len(n.Ports) != len(services(n.Role))
	}) {
		return nil, fmt.Errorf("%s is damaged: restore it, or start a new lab in another --dir", dir.plan())
	}
	return &p, nil
}

// dropPortals puts a new plan in format 1. The supervisor upgrades it, and may be an earlier release that a benchmark compares with.
func (p *plan) dropPortals() {
	for _, n := range p.Nodes {
		if n.Role == cluster.Gateway {
			n.Ports = n.Ports[:len(n.Ports)-1]
		}
	}
	p.Version = 1
}

// addPortals upgrades a plan of format 1, whose gateways lack their last port.
func (p *plan) addPortals() {
	for _, n := range p.Nodes {
		if p.Version < 2 && n != nil && n.Role == cluster.Gateway {
			n.Ports = append(n.Ports, 0)
		}
	}
	p.Version = planVersion
}

func (p *plan) save(dir directory) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return pki.WritePrivate(dir.plan(), text)
}
