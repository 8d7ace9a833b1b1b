package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/mount"
)

func (s *supervisor) handle(q request) (Info, error) {
	if q.Op == opDown {
		s.quit()
		return Info{}, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping {
		return Info{}, fmt.Errorf("the lab in %s %w", s.dir, ErrNotRunning)
	}
	if q.Op == opInfo {
		return s.describe(), nil
	}
	var info Info
	var err error
	switch q.Op {
	case opCut, opHeal, opHealAll:
		err = s.changeCuts(q)
	case opAdd:
		info.Nodes = make([]Node, 1)
		info.Nodes[0], err = s.add(q.Role, q.Rack, q.Machine)
	default:
		err = s.changeNodes(q)
	}
	s.log.Info(string(q.Op), "nodes", q.Nodes, "links", fmt.Sprintf("%.200s", fmt.Sprint(q.Pairs)), "error", err)
	return info, err
}

func (s *supervisor) describe() Info {
	info := s.plan.describe(s.dir)
	info.Running, info.Warnings, info.Cuts = true, s.warnings, s.cuts.describe(s.plan.Nodes)
	if s.ns.missing != nil {
		info.NoCuts = s.ns.missing.Error()
	}
	for i, n := range info.Nodes {
		info.Nodes[i] = s.describeMember(s.members[n.Name])
	}
	return info
}

func (s *supervisor) describeMember(m *member) Node {
	n := s.plan.describeNode(s.dir, m.planned)
	if c := m.condition(); c != stopped {
		n.PID, n.Paused = m.last.Pid, c == paused
	}
	n.Throttle = s.shaper.limits[m.machine()].rate
	return n
}

func (s *supervisor) changeCuts(q request) error {
	if q.Op == opHealAll {
		return s.cuts.heal(func(flow) bool { return true })
	}
	flows, err := flowsOf(s.plan.describe(s.dir).Nodes, q.Pairs, q.Fault.OneWay)
	if err != nil {
		return err
	}
	if q.Op == opCut {
		return s.cuts.add(flows, q.Fault)
	}
	return s.cuts.heal(func(f flow) bool { return flows[f] })
}

func (s *supervisor) changeNodes(q request) error {
	nodes, err := Select(s.plan.describe(s.dir).Nodes, q.Nodes)
	if err != nil {
		return err
	}
	var members []*member
	for _, n := range nodes {
		members = append(members, s.members[n.Name])
	}
	switch q.Op {
	case opKill:
		return kill(members)
	case opStop:
		return stop(members)
	case opPause:
		return freeze(members, syscall.SIGSTOP, paused)
	case opResume:
		return freeze(members, syscall.SIGCONT, running)
	case opStart:
		return s.restart(members)
	case opWipe:
		return s.wipe(members)
	case opRemove:
		return s.remove(members)
	case opThrottle:
		return s.throttle(members, limit{q.Rate, q.Way})
	}
	return fmt.Errorf("the lab cannot %q", q.Op)
}

// throttle caps the members' machines. The servers on one share its port.
func (s *supervisor) throttle(members []*member, to limit) error {
	ports := map[string][]netip.Addr{}
	for _, m := range members {
		var ips []netip.Addr
		for _, n := range s.plan.on(m.machine()) {
			ips = append(ips, n.ip())
		}
		ports[m.machine()] = ips
	}
	s.shaper.crowded = len(s.members) > crowd
	return s.ns.configure(func() error { return s.shaper.set(ports, to) })
}

// freeze pauses or resumes those of the members that have a process, and waits for that to take hold.
func freeze(members []*member, sig syscall.Signal, want condition) error {
	if !slices.ContainsFunc(members, func(m *member) bool { return m.condition() != stopped }) {
		return fmt.Errorf("%s is not running: run `causeway lab start %[1]s`", members[0].name())
	}
	signal(members, sig)
	start := time.Now()
	for _, m := range members {
		for c := m.condition(); c != want && c != stopped && time.Since(start) < stopGrace; c = m.condition() {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

func (s *supervisor) restart(members []*member) error {
	if !slices.ContainsFunc(members, func(m *member) bool { return m.condition() == stopped }) {
		waitGone(members, time.Second) // someone may just have sent them SIGTERM
	}
	for _, m := range members {
		if m.condition() == stopped {
			if err := s.spawn(m); err != nil {
				return err
			}
		}
	}
	return nil
}

// wipe keeps each directory itself, which may be a mount point. A wiped node starts whether or not it still is one.
func (s *supervisor) wipe(members []*member) error {
	if err := kill(members); err != nil {
		return err
	}
	for _, m := range members {
		if err := os.RemoveAll(mount.NoteBeside(s.dir.settings(m.name()))); err != nil {
			return err
		}
		dir := s.dir.state(m.name())
		entries, err := os.ReadDir(dir)
		if err != nil && !absent(dir) {
			return err
		}
		for _, e := range entries {
			if err := os.RemoveAll(filepath.Join(dir, e.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

var (
	rackPattern    = regexp.MustCompile(`^r[1-9]\d{0,3}$`)
	machinePattern = regexp.MustCompile(`^h[1-9]\d{0,3}$`)
)

func (s *supervisor) add(role cluster.Role, rack, machine string) (Node, error) {
	neighbours := s.plan.on(machine)
	switch {
	case !slices.Contains(roles, role):
		return Node{}, fmt.Errorf("%q is not a kind of node: use manager, server or gateway", role)
	case rack != "" && role != cluster.Server:
		return Node{}, errors.New("only a server has a rack: leave it out")
	case rack != "" && !rackPattern.MatchString(rack):
		return Node{}, fmt.Errorf("%q is not a lab's rack: use r1, r2 and so on", rack)
	case machine != "" && role != cluster.Server:
		return Node{}, errors.New("only servers share a machine: leave it out")
	case machine != "" && !machinePattern.MatchString(machine):
		return Node{}, fmt.Errorf("%q is not a lab's machine with bays: use h1, h2 and so on", machine)
	case rack != "" && len(neighbours) > 0 && rack != neighbours[0].Rack:
		return Node{}, fmt.Errorf("%s is in rack %s: leave the rack out", machine, neighbours[0].Rack)
	case len(neighbours) > 0 && neighbours[0].Bays > 0:
		return Node{}, fmt.Errorf("%s is one process: add a disk to its settings, and send it SIGUSR1", machine)
	case len(s.members) >= maxNodes:
		return Node{}, fmt.Errorf("a lab holds at most %d nodes: remove one first", maxNodes)
	}
	if len(neighbours) > 0 {
		rack = neighbours[0].Rack
	}
	n := s.plan.add(role, rack, machine)
	n.Added = role == cluster.Manager
	err := s.admit([]*planned{n})
	if to, capped := s.shaper.limits[machine]; capped && err == nil {
		err = s.throttle([]*member{s.members[n.name()]}, to)
	}
	if err == nil {
		err = s.spawn(s.members[n.name()])
	}
	if err != nil {
		return Node{}, errors.Join(err, s.remove([]*member{s.members[n.name()]}))
	}
	return s.describeMember(s.members[n.name()]), nil
}

func (s *supervisor) remove(members []*member) error {
	left := slices.DeleteFunc(slices.Clone(s.plan.Nodes), func(n *planned) bool { return slices.Contains(members, s.members[n.name()]) })
	for _, role := range roles {
		if !slices.ContainsFunc(left, func(n *planned) bool { return n.Role == role }) {
			return fmt.Errorf("that would leave the lab no %s: add another first, or run `causeway down`", role)
		}
	}
	if err := stop(members); err != nil {
		return err
	}
	s.plan.Nodes = left
	for _, m := range members {
		delete(s.members, m.name())
		for _, p := range m.ports {
			if p != nil { // an add that failed may have bound only some
				_ = p.file.Close()
			}
		}
	}
	return s.record()
}
