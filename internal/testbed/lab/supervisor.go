package lab

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"causeway/internal/base/unixsock"
	"causeway/internal/cluster"
)

// The supervisor inherits the lab's lock and a lifeline to Up. On that it
// sends started or the reason why not, and may receive detach.
const (
	lockFD, lifelineFD = 3, 4
	started            = "started"
	detach             = 'd'
)

// supervisor is the process that a lab's nodes are children of.
type supervisor struct {
	dir    directory
	binary string
	lock   *os.File
	log    *slog.Logger
	ns     *namespace
	cuts   *cuts
	quit   context.CancelFunc
	page   atomic.Pointer[http.Handler]

	mu       sync.Mutex // held for the whole of each request
	plan     *plan
	members  map[string]*member
	shaper   shaper
	warnings []string
	stopping bool
}

// Supervise is the body of the process that Up starts. It returns when the lab is down.
func Supervise(ctx context.Context, dir string, log *slog.Logger) error {
	if kind, err := syscall.GetsockoptInt(lifelineFD, syscall.SOL_SOCKET, syscall.SO_DOMAIN); err != nil || kind != syscall.AF_UNIX {
		return errors.New("this command is the lab's own: run `causeway up`")
	}
	syscall.CloseOnExec(lockFD)
	syscall.CloseOnExec(lifelineFD)
	lifeline := os.NewFile(lifelineFD, "lifeline")
	ctx, quit := context.WithCancel(ctx)
	defer quit()
	s := &supervisor{dir: directory(dir), lock: os.NewFile(lockFD, "lock"), log: log, ns: newNamespace(), quit: quit, members: map[string]*member{}}
	s.cuts = &cuts{ns: s.ns, log: log}
	control, err := s.start()
	report := started
	if err != nil {
		report = err.Error()
	}
	_, _ = lifeline.WriteString(report)
	_ = syscall.Shutdown(lifelineFD, syscall.SHUT_WR)
	if err != nil {
		return errors.Join(err, s.stop())
	}
	go func() {
		if n, _ := lifeline.Read(make([]byte, 1)); n == 0 {
			log.Info("the process that started the lab has ended")
			quit()
		}
	}()
	go serveControl(control, s.handle)
	<-ctx.Done()
	return errors.Join(control.Close(), s.stop())
}

func (s *supervisor) start() (control net.Listener, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.binary, err = os.Executable(); err != nil {
		return nil, err
	}
	if s.plan, err = loadPlan(s.dir); err != nil {
		return nil, err
	}
	if s.ns.missing != nil {
		s.warnings = append(s.warnings, s.ns.missing.Error())
	} else if err := s.ns.configure(raiseLoopback); err != nil {
		return nil, err
	}
	var web *port
	if err := s.admit(s.plan.Nodes, claim{"the web page", &s.plan.WebPort, &web}); err != nil {
		return nil, err
	}
	if err := s.serveWeb(web); err != nil {
		return nil, err
	}
	s.log.Info("lab started", "nodes", len(s.members))
	return unixsock.Listen(s.dir.socket())
}

// admit gives nodes of the plan their ports and files.
func (s *supervisor) admit(nodes []*planned, claims ...claim) error {
	for _, n := range nodes {
		m := &member{planned: n, ports: make([]*port, len(n.Ports))}
		s.members[n.name()] = m
		for i := range n.Ports {
			claims = append(claims, claim{n.name(), &n.Ports[i], &m.ports[i]})
		}
	}
	highest := s.plan.WebPort
	for _, n := range s.plan.Nodes {
		highest = max(highest, slices.Max(n.Ports))
	}
	warnings, err := bindAll(claims, highest)
	if err != nil {
		return err
	}
	s.warnings = append(s.warnings, warnings...)
	return s.record()
}

func (s *supervisor) record() error {
	if err := s.plan.save(s.dir); err != nil {
		return err
	}
	if err := s.plan.provision(s.dir); err != nil {
		return err
	}
	return s.renewPage()
}

// stop ends the managers first, so that they log no decisions about a cluster that is merely stopping.
func (s *supervisor) stop() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping = true
	var first, last []*member
	for _, m := range s.members {
		if m.Role != cluster.Manager {
			last = append(last, m)
		} else {
			first = append(first, m)
		}
	}
	return errors.Join(stop(first), stop(last))
}
