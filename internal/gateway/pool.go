package gateway

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"causeway/internal/buf"
	"causeway/internal/cluster"
	"causeway/internal/wire"
	"causeway/internal/writers"
)

// checkWait bounds a handshake's wait to learn whether a writer has been displaced.
const checkWait = time.Second

// pool gives connections their writers. Those from one address to one volume
// share a writer while any is open, which is what multi-conn needs. A shared
// volume's writer outlives its connections, since there a newer generation does
// not shut out the late writes of an older one.
//
// The open connection may be one that the client gave up long ago, and it may
// have left a write with another gateway since. So a connection that joins a
// writer gets a generation too, and raises the writer to it at its first write.
type pool struct {
	dispatcher *dispatcher
	issue      func(context.Context, *cluster.Volume) (cluster.Generation, error)
	deadline   func() time.Duration
	counts     counters

	mu      sync.Mutex
	clients map[clientKey]*client
}

type clientKey struct {
	volume cluster.VolumeID
	addr   netip.Addr
	name   string // tells apart workstations behind one proxy
}

type client struct {
	connections int                 // guarded by pool.mu
	turn        *semaphore.Weighted // held while a handshake chooses the writer
	writer      *writer             // guarded by turn
}

func (p *pool) init(d *dispatcher, issue func(context.Context, *cluster.Volume) (cluster.Generation, error), deadline func() time.Duration) {
	p.dispatcher, p.issue, p.deadline = d, issue, deadline
	p.clients = map[clientKey]*client{}
	p.counts.latency = newLatency()
}

// open makes the export for one connection.
func (p *pool) open(ctx context.Context, v cluster.Volume, who caller, readOnly bool) (*export, error) {
	e := &export{pool: p, volume: v, key: clientKey{v.ID, who.addr, who.name}}
	p.counts.clients.Add(1)
	if readOnly {
		return e, nil
	}
	p.mu.Lock()
	c := p.clients[e.key]
	if c == nil {
		c = &client{turn: semaphore.NewWeighted(1)}
		p.clients[e.key] = c
	}
	c.connections++
	p.mu.Unlock()
	var err error
	if e.writer, err = p.writerFor(ctx, c, e); err != nil {
		p.counts.clients.Add(-1)
		p.leave(e)
		return nil, fmt.Errorf("no manager could register a writer for this volume; try again once they have a leader: %w", err)
	}
	e.writer.ghosts.join(&e.seat)
	return e, nil
}

func (p *pool) writerFor(ctx context.Context, c *client, e *export) (*writer, error) {
	v := &e.volume
	if err := c.turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer c.turn.Release(1)
	if c.writer != nil && !p.displaced(c.writer, v) {
		// This connection may be replacing one that has died unnoticed.
		c.writer.setBarrier()
		var err error
		if !v.Shared {
			e.generation, err = p.issue(ctx, v)
		}
		return c.writer, err
	}
	generation, err := p.issue(ctx, v)
	if err != nil {
		return nil, err
	}
	c.writer = &writer{dispatcher: p.dispatcher, newest: generation, shared: v.Shared, units: map[cluster.UnitID]*sequence{}}
	return c.writer, nil
}

// displaced reports whether a newer writer has taken the volume, so that a new
// connection does not join a writer that can only fail.
func (p *pool) displaced(w *writer, v *cluster.Volume) bool {
	if w.shared || w.displaced.Load() {
		return w.displaced.Load()
	}
	answer, now, asked := make(chan wire.Code, 1), time.Now(), w.generation()
	p.dispatcher.submit(&piece{
		io:    wire.IO{Op: wire.Check, Unit: cluster.UnitOf(v.ID, 0), Writer: writers.Stamp{Generation: asked}},
		began: now, deadline: now.Add(checkWait),
		done: func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code },
	})
	// Another of the writer's connections may have raised it meanwhile, and so displaced what was asked about.
	return <-answer == wire.Displaced && (w.generation() == asked || p.displaced(w, v))
}

func (p *pool) leave(e *export) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.clients[e.key]; c != nil {
		if c.connections--; c.connections == 0 && !e.volume.Shared {
			delete(p.clients, e.key)
		}
	}
}

// forget drops the writers of volumes that no longer exist.
func (p *pool) forget(exists func(cluster.VolumeID) bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key := range p.clients {
		if !exists(key.volume) {
			delete(p.clients, key)
		}
	}
}
