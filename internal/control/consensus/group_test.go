package consensus

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// group is some managers on a simulated network, with an oracle that fails the
// test if two of them ever apply different commands or lead in the same term.
type group struct {
	t        *testing.T
	net      *simnet.Network
	founders []cluster.Address
	names    []string
	disks    map[string]*disk.Mem

	mu      sync.Mutex
	running map[string]*process
	truth   []string // every command that any manager has applied, in order
	leaders map[Term]string
	serial  int
	// encodingTakes is how long a snapshot takes to make.
	encodingTakes time.Duration
}

// process is one start of a manager, and its Machine.
type process struct {
	*Node
	g    *group
	name string
	link *link.Node
	// Guarded by g.mu.
	commands []string
	dead     bool
}

func (p *process) Foresee([]byte) {}

func (p *process) Format() byte { return 0 }

func (p *process) Apply(_ uint64, command []byte) (any, error) {
	p.g.mu.Lock()
	defer p.g.mu.Unlock()
	p.commands = append(p.commands, string(command))
	p.compare(len(p.commands) - 1)
	return string(command), nil
}

func (p *process) compare(from int) {
	for i := from; i < len(p.commands) && !p.dead; i++ {
		if i == len(p.g.truth) {
			p.g.truth = append(p.g.truth, p.commands[i])
		} else if p.g.truth[i] != p.commands[i] {
			p.g.t.Errorf("%s applied %q as command %d, where %q was committed", p.name, p.commands[i], i, p.g.truth[i])
			p.dead = true
		}
	}
}

func (p *process) Freeze() func() []byte {
	p.g.mu.Lock()
	defer p.g.mu.Unlock()
	state, takes := []byte(strings.Join(p.commands, " ")), p.g.encodingTakes
	return func() []byte {
		time.Sleep(takes)
		return state
	}
}

func (p *process) Restore(_ uint64, b []byte) error {
	p.g.mu.Lock()
	defer p.g.mu.Unlock()
	p.commands = strings.Fields(string(b))
	p.compare(0)
	return nil
}

func (p *process) lead(_ context.Context, term Term) {
	p.g.mu.Lock()
	defer p.g.mu.Unlock()
	if other, ok := p.g.leaders[term]; ok && !p.dead {
		p.g.t.Errorf("%s and %s both led in term %d", other, p.name, term)
	} else if !p.dead {
		p.g.leaders[term] = p.name
	}
}

func address(name string) cluster.Address {
	return cluster.Address{Identity: cluster.Identity{Name: name, Role: cluster.Manager}, Addr: name + ":1"}
}

// simulate runs f on a started group, in virtual time.
func simulate(t *testing.T, size int, seed uint64, f func(*group)) {
	synctest.Test(t, func(t *testing.T) {
		g := &group{t: t, net: simnet.New(seed), disks: map[string]*disk.Mem{}, running: map[string]*process{}, leaders: map[Term]string{}}
		for i := range size {
			name := fmt.Sprint("m", i+1)
			g.names, g.founders = append(g.names, name), append(g.founders, address(name))
			g.disks[name] = disk.NewMem(seed + uint64(i))
		}
		defer func() {
			for name := range g.disks {
				g.kill(name)
			}
			time.Sleep(time.Minute)
		}()
		g.start(g.names...)
		f(g)
	})
}

func (g *group) start(names ...string) {
	for _, name := range names {
		self, host := address(name), g.net.Host(name)
		log := slog.New(slog.NewTextHandler(g.t.Output(), nil)).With("node", name)
		p := &process{g: g, name: name}
		p.link = link.New(link.Config{Self: self.Identity, Network: host, Security: simnet.Security{Identity: self.Identity}, Log: slog.New(slog.DiscardHandler)})
		p.link.Serve(host.Listen(self.Addr))
		g.disks[name].SetLatency(2 * time.Millisecond)
		var err error
		p.Node, err = Start(Config{Link: p.link, Self: self, Managers: g.founders, FS: g.disks[name], Machine: p, Log: log, Lead: p.lead, SnapshotBytes: 8 << 10})
		if err != nil {
			g.t.Fatal(err)
		}
		g.mu.Lock()
		g.running[name] = p
		g.mu.Unlock()
	}
}

func (g *group) kill(names ...string) {
	for _, name := range names {
		g.end(name, (*simnet.Host).Kill, (*disk.Mem).Clone)
	}
}

func (g *group) cutPower(name string) { g.end(name, (*simnet.Host).Crash, (*disk.Mem).Crash) }

func (g *group) end(name string, host func(*simnet.Host), remains func(*disk.Mem) *disk.Mem) {
	g.mu.Lock()
	p := g.running[name]
	if p != nil {
		p.dead = true
		delete(g.running, name)
	}
	g.mu.Unlock()
	if p == nil {
		return
	}
	host(g.net.Host(name))
	old := g.disks[name]
	g.disks[name] = remains(old)
	old.HangSyncs(false)
	p.Close()
	p.link.Close()
}

func (g *group) process(name string) *process {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.running[name]
}

// leader returns the process that leads in the highest term, or nil.
func (g *group) leader() (best *process) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, p := range g.running {
		if s := p.Status(); s.Leading && p.Err() == nil && (best == nil || s.Term > best.Status().Term) {
			best = p
		}
	}
	return best
}

func (g *group) others(name string) []string {
	return slices.DeleteFunc(slices.Clone(g.names), func(n string) bool { return n == name })
}

func (g *group) isolate(name string, from ...string) {
	for _, other := range from {
		g.net.Cut(name, other)
		g.net.Cut(other, name)
	}
}

// try proposes a new command to p, and reports whether it was committed.
func (g *group) try(p *process, wait time.Duration) bool {
	if p == nil {
		return false
	}
	g.mu.Lock()
	g.serial++
	command := fmt.Sprint("c", g.serial)
	g.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	result, err := p.Propose(ctx, p.Status().Term, []byte(command))
	if err == nil && result != command {
		g.t.Errorf("the proposer of %q got the result of %v", command, result)
	}
	return err == nil
}

func (g *group) eventually(limit time.Duration, what string, ok func() bool) {
	g.t.Helper()
	for deadline := time.Now().Add(limit); !ok(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			for name := range g.disks {
				if p := g.process(name); p != nil {
					g.t.Logf("%s: %+v", name, *p.Status())
				}
			}
			g.t.Fatalf("not within %v: %s", limit, what)
		}
	}
}

// commit commits some commands, and returns the last one's leader.
func (g *group) commit(count int) (leader *process) {
	g.t.Helper()
	for range count {
		g.eventually(10*time.Second, "a command commits", func() bool {
			leader = g.leader()
			return g.try(leader, 200*time.Millisecond)
		})
	}
	return leader
}

// converge waits until every running manager votes and has every committed command.
func (g *group) converge() *process {
	g.t.Helper()
	g.commit(1)
	g.eventually(10*time.Second, "all have the whole log", func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		for _, p := range g.running {
			if len(p.commands) != len(g.truth) || p.Status().Waiting != "" {
				return false
			}
		}
		return true
	})
	return g.commit(1)
}

// staysLeaderless checks that nobody leads for a long time, and that a manager says why.
func (g *group) staysLeaderless(name, why string) {
	g.t.Helper()
	for range 200 {
		time.Sleep(100 * time.Millisecond)
		if p := g.leader(); p != nil {
			g.t.Fatalf("%s leads", p.name)
		}
	}
	if waiting := g.process(name).Status().Waiting; !strings.Contains(waiting, why) {
		g.t.Errorf("%s says %q, which lacks %q", name, waiting, why)
	}
}
