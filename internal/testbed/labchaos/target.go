// Package labchaos lets package chaos inflict its faults on a lab's real
// processes, packets and directories.
package labchaos

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
	"causeway/internal/node/workstation"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

// Target is a chaos.Target. A lab's nodes share one kernel, so a power loss is
// only a kill here. They share a file system too, and only root could freeze or
// fill one for a single node, so disks fail but do not hang or fill.
type Target struct {
	cluster *bench.Cluster
	lab     *lab.Lab
	fleet   chaos.Fleet
	nodes   map[string]lab.Node // as they were at the start
	// cuts counts the faults of each kind on each one-way link.
	cuts map[lab.Fault]map[lab.Pair]int
	// stopped holds the nodes that this Target has stopped.
	stopped map[string]bool
	// starts has the latest start of each node that this Target has started.
	starts map[string]*start
	// workstations are those that have dialled, in the order of their addresses.
	workstations []string
}

// start is one process of a node. A server that cannot record its start is right to end, so
// one whose disk was failed may end until it has been seen to join. No other process may.
type start struct {
	joined     atomic.Bool
	diskFailed bool
}

func (s *start) mayEnd() bool { return s != nil && s.diskFailed && !s.joined.Load() }

// New returns a Target for a lab whose nodes all run.
func New(c *bench.Cluster) (*Target, error) {
	nodes, err := c.Lab.Nodes()
	if err != nil {
		return nil, err
	}
	t := &Target{cluster: c, lab: c.Lab, nodes: map[string]lab.Node{}, cuts: map[lab.Fault]map[lab.Pair]int{}, stopped: map[string]bool{}, starts: map[string]*start{}}
	t.fleet.GreyCuts, t.fleet.Machines = true, map[string]string{}
	var racks []string
	for _, n := range nodes {
		t.nodes[n.Name] = n
		switch n.Role {
		case cluster.Manager:
			t.fleet.Managers = append(t.fleet.Managers, n.Name)
		case cluster.Server:
			if !slices.Contains(racks, n.Rack) {
				racks, t.fleet.Racks = append(racks, n.Rack), append(t.fleet.Racks, nil)
			}
			rack := &t.fleet.Racks[slices.Index(racks, n.Rack)]
			for _, name := range n.AllServers() {
				t.fleet.Servers, *rack = append(t.fleet.Servers, name), append(*rack, name)
				t.fleet.Machines[name] = n.Machine
			}
		default:
			t.fleet.Gateways = append(t.fleet.Gateways, n.Name)
		}
	}
	t.fleet.DiskFaults, t.fleet.Breakable = []chaos.Kind{chaos.FailDisk}, t.fleet.Servers
	// The kernel may lack the modules for shaping traffic.
	t.fleet.SlowLinks = t.Throttle(t.fleet.Servers[0], 1<<30) == nil
	if t.fleet.SlowLinks {
		err = t.Throttle(t.fleet.Servers[0], 0)
	}
	return t, err
}

// Fleet implements chaos.Target.
func (t *Target) Fleet() chaos.Fleet { return t.fleet }

// Admin implements chaos.Target.
func (t *Target) Admin() *admin.Client { return t.cluster.Admin }

// Dial implements chaos.Target. Each workstation has an address of its own on loopback.
func (t *Target) Dial(name, gateway string) load.Dialer {
	if !slices.Contains(t.workstations, name) {
		t.workstations = append(t.workstations, name)
	}
	from := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+slices.Index(t.workstations, name)))}}
	return func(ctx context.Context) (net.Conn, error) { return from.DialContext(ctx, "tcp", t.nodes[gateway].NBD) }
}

// Attach implements chaos.Target. The attachment runs in this process.
func (t *Target) Attach(ctx context.Context, name, volume string) (load.Dialer, error) {
	settings, err := config.LoadCluster(t.lab.Dir())
	if err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(t.lab.Dir(), "logs", name+"."+volume+".log"))
	if err != nil {
		return nil, err
	}
	socket := filepath.Join(t.lab.Dir(), name+"."+volume+".sock")
	ready, ended := make(chan struct{}), make(chan error, 1)
	go func() {
		defer func() { _ = log.Close() }()
		ended <- workstation.Attach(ctx, workstation.Options{
			Cluster: settings, Volume: volume, Listen: "unix:" + socket, Gateway: t.fleet.Gateways[0],
			Log: slog.New(slog.NewTextHandler(log, nil)), Ready: func() { close(ready) },
		})
	}()
	select {
	case <-ready:
		return load.Addr("unix", socket), nil
	case err := <-ended:
		return nil, fmt.Errorf("attach %s: %w", volume, err)
	}
}

// Stop implements chaos.Target.
func (t *Target) Stop(node string, _ bool) error {
	crashed := t.checkRunning(node)
	t.stopped[node] = true
	return errors.Join(crashed, t.lab.Kill(node))
}

// Start implements chaos.Target.
func (t *Target) Start(node string) error {
	delete(t.stopped, node)
	if err := t.lab.Start(node); err != nil {
		return err
	}
	s := &start{}
	t.starts[node] = s
	go func() { s.joined.Store(t.lab.WaitJoined(context.Background(), node) == nil) }() // it ends with the process
	return nil
}

// checkRunning fails if a node has ended by itself, which its next restart would hide.
func (t *Target) checkRunning(names string) error {
	nodes, err := t.lab.Select(names)
	for _, n := range nodes {
		if n.PID == 0 && !t.stopped[n.Name] && !t.starts[n.Name].mayEnd() {
			err = errors.Join(err, fmt.Errorf("%s ended by itself: see %s", n.Name, n.Log))
		}
	}
	return err
}

// Pause implements chaos.Target.
func (t *Target) Pause(node string, on bool) error {
	if on {
		return t.lab.Pause(node)
	}
	return t.lab.Resume(node)
}

// Wipe implements chaos.Target.
func (t *Target) Wipe(node string) error { return t.lab.Wipe(node) }

// Throttle implements chaos.Target.
func (t *Target) Throttle(node string, rate int64) error { return t.lab.Throttle(node, rate) }

// BreakDisk implements chaos.Target. A limit of zero on the size of files makes
// each of the process's writes fail, and ends with the process.
func (t *Target) BreakDisk(node string, kind chaos.Kind, on bool) error {
	if kind != chaos.FailDisk {
		return fmt.Errorf("a lab cannot inflict %s on %s: use the simulation", kind, node)
	}
	nodes, err := t.lab.Select(node)
	if err != nil || nodes[0].PID == 0 {
		return err
	}
	if s := t.starts[node]; on && s != nil {
		s.diskFailed = true
	}
	var limit unix.Rlimit
	if err = unix.Prlimit(nodes[0].PID, unix.RLIMIT_FSIZE, nil, &limit); err == nil {
		if limit.Cur = limit.Max; on {
			limit.Cur = 0
		}
		err = unix.Prlimit(nodes[0].PID, unix.RLIMIT_FSIZE, &limit, nil)
	}
	if err != nil {
		return fmt.Errorf("fail the disk of %s: %w", node, err)
	}
	return nil
}
