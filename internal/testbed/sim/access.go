package sim

import (
	"context"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi"
	"causeway/internal/frontend/nbd"
	"causeway/internal/gateway"
	"causeway/internal/gateway/attach"
	"causeway/internal/storage/server"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/simnet"
)

// Server returns a running server that has joined, or nil.
func (c *Cluster) Server(name string) *server.Server {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p := c.nodes[name].running; p != nil {
		return p.server
	}
	return nil
}

func (c *Cluster) RunningManagers() (running []Process) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range c.Managers {
		if p := c.nodes[a.Name].running; p != nil && p.Manager != nil {
			running = append(running, *p)
		}
	}
	return running
}

// Admin returns a client of the managers that are running now.
func (c *Cluster) Admin() *admin.Client {
	var endpoints []admin.Endpoint
	for _, p := range c.RunningManagers() {
		endpoints = append(endpoints, p.Service)
	}
	client := admin.NewClient(endpoints...)
	client.AcceptStale = true // stories also look at a cluster that has no leader
	return client
}

// View shows f the state of the running manager that has applied the most.
// It reports false if there is none.
func (c *Cluster) View(f func(*placement.State)) bool {
	var newest *manager.Manager
	var epoch cluster.Epoch
	for _, p := range c.RunningManagers() {
		p.Manager.View(func(s *placement.State) {
			if s.Epoch() > epoch {
				newest, epoch = p.Manager, s.Epoch()
			}
		})
	}
	if newest != nil {
		newest.View(f)
	}
	return newest != nil
}

// Leader returns the name of a manager that believes that it leads, or "".
func (c *Cluster) Leader() string {
	for _, a := range c.Managers {
		c.mu.Lock()
		var m *manager.Manager
		if p := c.nodes[a.Name].running; p != nil {
			m = p.Manager
		}
		c.mu.Unlock()
		if m != nil && m.Status().Leader == a.Name {
			return a.Name
		}
	}
	return ""
}

// Dial returns a way for a workstation to reach a gateway's NBD port.
func (c *Cluster) Dial(workstation, gateway string) load.Dialer {
	return func(ctx context.Context) (net.Conn, error) { return c.Net.Host(workstation).Dial(ctx, gateway+":nbd") }
}

// frontEnds opens a host's NBD and iSCSI ports, and returns a way to serve them.
func frontEnds(backend frontend.Backend, host *simnet.Host, name string, log *slog.Logger) func(context.Context) error {
	forNBD, forISCSI, budget := host.Listen(name+":nbd"), host.Listen(name+":iscsi"), core.NewBudget(log)
	return func(ctx context.Context) error {
		var group errgroup.Group
		group.Go(func() error { return (&iscsi.Server{Backend: backend, Budget: budget, Log: log}).Serve(ctx, forISCSI) })
		group.Go(func() error { return (&nbd.Server{Backend: backend, Budget: budget, Log: log}).Serve(ctx, forNBD) })
		return group.Wait()
	}
}

// Attach runs `causeway attach` on a workstation until ctx ends, and returns a way to its socket.
// A name like "w1+b" is a second attach with the credential of w1.
func (c *Cluster) Attach(ctx context.Context, workstation, volume string) (load.Dialer, error) {
	return c.attachWith(ctx, workstation, volume, 0, c.Logger.With("node", workstation))
}

// AttachPatiently is Attach with the deadline of the package's units.
func (c *Cluster) AttachPatiently(ctx context.Context, workstation, volume string) (load.Dialer, error) {
	return c.attachWith(ctx, workstation, volume, time.Hour, slog.New(slog.DiscardHandler))
}

// processKey takes the clients of all the attaches with names like "w1+b@p" and "w2+a@p" for one process, "p".
func processKey(name frontend.Process) string {
	if _, process, found := strings.Cut(string(name), "@"); found {
		return process
	}
	return string(name)
}

func (c *Cluster) attachWith(ctx context.Context, workstation, volume string, deadline time.Duration, log *slog.Logger) (load.Dialer, error) {
	host := c.Net.Host(workstation)
	identity, _, _ := strings.Cut(workstation, "+")
	links := c.Link(cluster.Identity{Name: identity, Role: cluster.Client}, host, log)
	c.mu.Lock()
	c.links[workstation] = links
	c.mu.Unlock()
	tokens := attach.TokenFile{Store: disk.Whole{FS: c.Tokens, Name: workstation + "." + volume}, Path: "the token file"}
	tokens.Lock = func() (io.Closer, error) { return io.NopCloser(nil), nil } // each attach has a file of its own
	a, err := attach.Start(ctx, attach.Config{
		Link: links, Identity: identity, Volume: volume, Gateways: c.Gateways, Tokens: tokens, Deadline: deadline, Log: log,
		Exited: func(frontend.Process) bool { return c.Exited.Load() }, SameProcess: nbd.SameProcess, Place: gateway.NonceFor(workstation),
		ProcessKey: processKey, Heard: heard{&c.heard, identity},
	})
	if err != nil {
		links.Close()
		return nil, err
	}
	serve := frontEnds(a, host, workstation, log)
	c.Tasks.Go(func() {
		defer links.Close()
		defer a.Close()
		if err := a.Serve(ctx, serve); err != nil && ctx.Err() == nil {
			log.Error("exited", "error", err)
		}
	})
	return c.Dial(workstation, workstation), nil
}

// GatewayHealth returns what a running gateway tells load balancers.
func (c *Cluster) GatewayHealth(name string) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[name].running.Gateway.Healthy()
}
