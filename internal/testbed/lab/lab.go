// Package lab runs a whole cluster on one machine: one process a node, in a
// private network namespace where packets can really be dropped.
//
// A supervisor process owns the namespace, the nodes and their sockets on the
// host's loopback. A Lab is a handle that talks to it. Wherever a method takes
// nodes as a string, it takes what Select does: "s1", "g1-40", "h3", "r2",
// "servers", "gateways", "managers", "all", or a comma list of these.
package lab

import (
	"errors"
	"fmt"
	"path/filepath"
	"syscall"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/node"
)

// Lab is a handle on the lab in one directory. It is safe for concurrent use.
type Lab struct {
	dir directory
}

// Node describes one of a lab's nodes. NBD, ISCSI, Link, Admin and Health are
// host:port on the host's loopback, and no cut affects them.
type Node struct {
	Name string       `json:"name"`
	Role cluster.Role `json:"role"`
	Rack string       `json:"rack,omitempty"`
	// Machine is h1, h2... for servers that share one, and otherwise the node's own name.
	Machine string `json:"machine"`
	// Servers names those of a process that has one for each disk. Each keeps its data in a directory of that name under Dir.
	Servers []string `json:"servers,omitempty"`
	// IP is the node's address inside the namespace.
	IP string `json:"ip"`
	// Address is the host:port where other nodes reach it there.
	Address string `json:"address"`
	// PID is 0 for a stopped node.
	PID    int  `json:"pid"`
	Paused bool `json:"paused"`
	// Dir holds the node's state and nothing else.
	Dir      string `json:"dir"`
	Settings string `json:"settings"`
	Log      string `json:"log"`
	NBD      string `json:"nbd,omitempty"`   // a gateway's plain NBD
	ISCSI    string `json:"iscsi,omitempty"` // a gateway's portal, with no CHAP
	Link     string `json:"link,omitempty"`  // a gateway's link port, for attach
	Admin    string `json:"admin,omitempty"` // a manager's admin API
	// Health serves /healthz, /metrics and /debug/pprof over plain HTTP.
	Health string `json:"health"`
	// Throttle is its machine's cap in bytes a second, or 0.
	Throttle int64 `json:"throttle,omitempty"`
}

// AllServers is Servers, or else the name of a server that has its process to itself.
func (n Node) AllServers() []string {
	if len(n.Servers) == 0 {
		return []string{n.Name}
	}
	return n.Servers
}

// Info describes a lab as a whole.
type Info struct {
	Dir     string `json:"dir"`
	Running bool   `json:"running"`
	Web     string `json:"web"` // the page's URL
	// NoCuts says why this machine allows no cuts. It is empty if it does.
	NoCuts string `json:"no_cuts,omitempty"`
	Nodes  []Node `json:"nodes"`
	Cuts   []Cut  `json:"cuts"`
	// Warnings are what the supervisor had to change in order to start.
	Warnings []string `json:"warnings,omitempty"`
}

// Fault says what a cut does to packets. The zero Fault drops them all, both ways.
type Fault struct {
	// OneWay affects only what the first side sends to the second.
	OneWay bool `json:"-"`
	// Loss is the percentage of packets affected. Zero means all.
	Loss float64 `json:"loss,omitempty"`
	// MinBytes spares IP packets of up to this size.
	MinBytes int `json:"min_bytes,omitempty"`
	// Reject answers with a TCP reset instead of silence.
	Reject bool `json:"reject,omitempty"`
	// With Down and Up set the cut flaps, starting with Down.
	Down time.Duration `json:"down_ns,omitempty"`
	Up   time.Duration `json:"up_ns,omitempty"`
}

// Pair is two sets of nodes, and stands for the links from each of the first to each of the second.
type Pair [2]string

// Cut is a fault in force, and the one-way links that it applies to.
type Cut struct {
	Fault
	Links []Pair `json:"links"`
}

// ErrNotRunning is the cause of any failure to act on a lab that is down.
var ErrNotRunning = errors.New("is not running: start it with `causeway up`")

// Open returns a handle on the lab in a directory, running or not.
func Open(dir string) (*Lab, error) {
	abs, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := loadPlan(directory(abs)); err != nil {
		return nil, err
	}
	return &Lab{directory(abs)}, nil
}

// Dir returns the lab's directory, as an absolute path. It serves as any command's --dir.
func (l *Lab) Dir() string { return string(l.dir) }

// Info describes the lab, running or not.
func (l *Lab) Info() (Info, error) {
	info, err := l.call(request{Op: opInfo})
	if !errors.Is(err, ErrNotRunning) {
		return info, err
	}
	p, err := loadPlan(l.dir)
	if err != nil {
		return Info{}, err
	}
	return p.describe(l.dir), nil
}

// Nodes lists the managers, then the servers, then the gateways.
func (l *Lab) Nodes() ([]Node, error) {
	info, err := l.Info()
	return info.Nodes, err
}

// Select returns the nodes that a string names.
func (l *Lab) Select(nodes string) ([]Node, error) {
	all, err := l.Nodes()
	if err != nil {
		return nil, err
	}
	return Select(all, nodes)
}

// Cut applies a fault to every link between two sets of nodes, all at one instant.
func (l *Lab) Cut(a, b string, f Fault) error { return l.CutPairs([]Pair{{a, b}}, f) }

// CutPairs is Cut for any pattern of links.
func (l *Lab) CutPairs(pairs []Pair, f Fault) error {
	return l.do(request{Op: opCut, Pairs: pairs, Fault: f})
}

// Heal removes every fault between two sets of nodes, both ways.
func (l *Lab) Heal(a, b string) error { return l.HealPairs([]Pair{{a, b}}) }

// HealPairs is Heal for any pattern of links.
func (l *Lab) HealPairs(pairs []Pair) error { return l.do(request{Op: opHeal, Pairs: pairs}) }

// HealAll removes every cut. Throttles stay.
func (l *Lab) HealAll() error { return l.do(request{Op: opHealAll}) }

// Kill ends nodes with SIGKILL, and returns once they are gone.
func (l *Lab) Kill(nodes string) error { return l.do(request{Op: opKill, Nodes: nodes}) }

// Stop ends nodes with SIGTERM, and returns once they are gone.
func (l *Lab) Stop(nodes string) error { return l.do(request{Op: opStop, Nodes: nodes}) }

// Pause freezes nodes with SIGSTOP. Their kernel still acknowledges packets.
func (l *Lab) Pause(nodes string) error { return l.do(request{Op: opPause, Nodes: nodes}) }

// Resume wakes paused nodes.
func (l *Lab) Resume(nodes string) error { return l.do(request{Op: opResume, Nodes: nodes}) }

// Start starts those of the nodes that are stopped, on whatever their directories
// hold. It does not wait for them to join; see WaitJoined.
func (l *Lab) Start(nodes string) error { return l.do(request{Op: opStart, Nodes: nodes}) }

// Wipe kills nodes and empties their directories. They stay stopped.
func (l *Lab) Wipe(nodes string) error { return l.do(request{Op: opWipe, Nodes: nodes}) }

// SetDisks has a running process with bays list only these of its servers, as an operator would. It does not wait for them.
func (l *Lab) SetDisks(machine string, servers ...string) error {
	nodes, err := l.Select(machine)
	if err != nil {
		return err
	}
	n := nodes[0]
	if len(n.Servers) == 0 || n.PID == 0 || len(servers) == 0 {
		return fmt.Errorf("%s is not a running process with bays, or would have no disk", machine)
	}
	err = config.Amend(n.Settings, func(file *config.NodeFile) bool {
		file.Disks = listDisks(servers)
		return true
	})
	if err != nil {
		return err
	}
	return syscall.Kill(n.PID, node.ReloadSignal)
}

// Throttle caps the bytes a second that each of the nodes' machines exchanges with the others. Zero lifts the cap.
func (l *Lab) Throttle(nodes string, rate int64) error { return l.ThrottleWay(nodes, rate, EachWay) }

// ThrottleWay is Throttle for a cap that may hold one way only.
func (l *Lab) ThrottleWay(nodes string, rate int64, way Way) error {
	return l.do(request{Op: opThrottle, Nodes: nodes, Rate: rate, Way: way})
}

// Add makes and starts one more node. A server goes to the given rack, which
// may be new, or with none to the next in turn.
func (l *Lab) Add(role cluster.Role, rack string) (Node, error) { return l.AddOn(role, rack, "") }

// AddOn is Add for a server on a given machine, which may be new.
func (l *Lab) AddOn(role cluster.Role, rack, machine string) (Node, error) {
	info, err := l.call(request{Op: opAdd, Role: role, Rack: rack, Machine: machine})
	if err != nil {
		return Node{}, err
	}
	return info.Nodes[0], nil
}

// Remove stops nodes and leaves them out of the lab from now on. Their directories stay.
func (l *Lab) Remove(nodes string) error { return l.do(request{Op: opRemove, Nodes: nodes}) }

// Down stops every process of the lab and keeps the data. A lab that is already down is no error.
func (l *Lab) Down() error {
	for start := time.Now(); time.Since(start) < time.Minute; { // a supervisor that is still starting cannot hear yet
		if err := l.do(request{Op: opDown}); err != nil && !errors.Is(err, ErrNotRunning) {
			return err
		}
		if lock, err := l.dir.lock(time.Second); err == nil {
			return lock.Close()
		} else if !errors.Is(err, errLocked) {
			return err
		}
	}
	return fmt.Errorf("the lab's processes have not all ended after a minute: see %s", l.dir.log(supervisorName))
}
