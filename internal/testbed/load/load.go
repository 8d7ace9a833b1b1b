// Package load drives NBD clients whose every request goes into a history, and
// measures what they experience. It runs in real or virtual time.
//
//	h := history.New(history.Full)
//	clients := []load.Client{{Volume: h.Volume("a", false), Dial: load.Addr("tcp", addr), Workload: w}}
//	run, err := load.Start(ctx, load.Config{Clients: clients})
//	...
//	stats := run.Window(from, to)
//	run.Stop()
//	err = errors.Join(load.ReadBack(ctx, clients), h.Check())
package load

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/testbed/history"
	"causeway/internal/testbed/nbdclient"
)

// Dialer makes a connection to an NBD server.
type Dialer func(context.Context) (net.Conn, error)

// Addr dials a "tcp" or "unix" address.
func Addr(network, addr string) Dialer {
	return func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, network, addr) }
}

// ErrReadOnly is why a client that writes gives a new connection up.
var ErrReadOnly = errors.New("the export is read-only: see `causeway volume show` for its owner and who may write")

// Client is a workstation with one connection at a time. When that is lost,
// its requests fail, and the client dials again. It disconnects in order at the
// end. A volume that is not shared can have only one client that writes.
type Client struct {
	Volume  *history.Volume // its name is the export's
	Dial    Dialer
	Options nbdclient.Options
	// Group labels the client in statistics. Each group costs memory.
	Group string
	Workload

	export string // of a client with a tag of its own
}

// Remounted returns the client with a new tag. It needs one to write again after another client has written.
func (c Client) Remounted() Client {
	c.export = c.Volume.Name() + "/" + rand.Text()
	return c
}

func (c *Client) connect(ctx context.Context, toWrite bool) (*nbdclient.Client, error) {
	conn, err := c.Dial(ctx)
	if err != nil {
		return nil, fmt.Errorf("connect to volume %s: %w", c.Volume.Name(), err)
	}
	client, err := nbdclient.Connect(ctx, conn, cmp.Or(c.export, nbdclient.Tagged(c.Volume.Name(), conn)), c.Options)
	switch {
	case err != nil:
		return nil, err
	case c.span(client.Info().Size) == 0:
		err = fmt.Errorf("volume %s has no whole block to use", c.Volume.Name())
	case toWrite && client.Info().ReadOnly:
		err = fmt.Errorf("volume %s: %w", c.Volume.Name(), ErrReadOnly)
	default:
		return client, nil
	}
	client.Close()
	return nil, err
}

// Config describes a run.
type Config struct {
	Clients []Client
	Seed    uint64
	// Resolution is the grain of windows. The default is 100 ms.
	Resolution time.Duration
	// Timeout is how long a client waits for an answer before it counts a hang
	// and drops its connection. The default is a minute.
	Timeout time.Duration
	// Apart fills in Stats.Kinds.
	Apart bool
}

// Run is a load in progress, or its results.
type Run struct {
	config  Config
	start   time.Time
	groups  map[string]*timeline
	drivers []*driver
	sending context.Context
	cancel  func()
	step    atomic.Pointer[step]
	running sync.WaitGroup
}

// Start sets the clients going, and returns at once. They run until Stop, or
// until ctx ends, which also abandons the requests in flight.
func Start(ctx context.Context, config Config) (*Run, error) {
	config.Resolution = cmp.Or(config.Resolution, 100*time.Millisecond)
	config.Timeout = cmp.Or(config.Timeout, time.Minute)
	config.Clients = slices.Clone(config.Clients)
	r := &Run{config: config, start: time.Now(), groups: make(map[string]*timeline)}
	for i, c := range config.Clients {
		if err := c.Validate(); err != nil {
			return nil, fmt.Errorf("client %d: %w", i, err)
		}
		if c.Volume.Shared() { // the clients of one host, or of one credential, would replace each other
			config.Clients[i] = c.Remounted()
		}
		if r.groups[c.Group] == nil {
			r.groups[c.Group] = &timeline{resolution: config.Resolution}
		}
		r.drivers = append(r.drivers, newDriver(r, i))
	}
	r.sending, r.cancel = context.WithCancel(ctx)
	r.beginStep(nil)
	for _, d := range r.drivers {
		r.running.Go(func() { d.drive(ctx, r.sending) })
	}
	return r, nil
}

// Started returns the time from which the resolution divides the run.
func (r *Run) Started() time.Time { return r.start }

func (r *Run) now() time.Duration { return time.Since(r.start) }

// Connected waits until every client has connected once.
func (r *Run) Connected(ctx context.Context) error {
	for _, d := range r.drivers {
		select {
		case <-d.connected:
		case <-ctx.Done():
			return fmt.Errorf("volume %s has no connection: %w", d.Volume.Name(), cmp.Or(r.Total(d.Group).LastError, ctx.Err()))
		}
	}
	return nil
}

// Stop sends no more, waits for the requests in flight, and disconnects in order.
func (r *Run) Stop() {
	r.cancel()
	r.running.Wait()
}

// Total returns the statistics since the start, of some groups or of all.
func (r *Run) Total(groups ...string) Stats { return r.Window(r.start, time.Now(), groups...) }

// Window returns the statistics of some groups, or of all, between two times,
// which are rounded outwards to the resolution. It may be called at any time.
func (r *Run) Window(from, to time.Time, groups ...string) Stats {
	now, grain := r.now(), r.config.Resolution
	begin := max(from.Sub(r.start), 0).Truncate(grain)
	end := (to.Sub(r.start) + grain - 1).Truncate(grain)
	if end >= now {
		end = now.Truncate(grain) + grain
	}
	chosen := func(group string) bool { return len(groups) == 0 || slices.Contains(groups, group) }

	var sum bucket
	for _, d := range r.drivers {
		if !chosen(d.Group) {
			continue
		}
		if due := d.oldestDue(); due < min(end, now) {
			sum.stall = max(sum.stall, now-due)
		}
	}
	for name, t := range r.groups {
		if chosen(name) {
			t.sum(&sum, begin, end)
		}
	}
	return sum.stats(max(min(end, now)-begin, 0))
}
