package attach

import (
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/frontend"
	"causeway/internal/gateway"
)

// On a shared volume all the processes on an attach's socket that give no tag are one writer. But each has a cache of its own, which
// must not reach a later volume of the name, and which keeps the writer's clean disconnect from counting. So each also has
// a token, from its first connection until it exits. That token is never shown to the log.

// sharedWriters are the processes that have a shared volume open.
type sharedWriters struct {
	mu   sync.Mutex // held while their tokens change
	open map[sharedWriterKey]*sharedWriter
}

type sharedWriterKey struct {
	volume  cluster.VolumeID
	process frontend.Process
}

type sharedWriter struct {
	connections int
	// lost means that a connection of the process has ended without a clean disconnect, and that it has not written since.
	lost bool
}

// sharing is a shared writer's connection.
type sharing struct {
	frontend.Export
	writer *gateway.Writer
	a      *Attachment
	key    sharedWriterKey
	wrote  bool
}

// share stores a process's token before it can read.
func (a *Attachment) share(e frontend.Export, w *gateway.Writer, process frontend.Process) (frontend.Export, error) {
	key, generation := sharedWriterKey{w.Request().Volume, process}, w.Identity().Generation
	a.sharedWriters.mu.Lock()
	defer a.sharedWriters.mu.Unlock()
	s := a.sharedWriters.open[key]
	if s == nil {
		s = &sharedWriter{}
		err := a.changeTokens(key.volume, func(list []token) []token {
			s.lost = slices.ContainsFunc(list, func(k token) bool { return a.tokenOf(process)(k) && !k.DisconnectedCleanly })
			return a.withToken(list, token{Process: process, Token: cluster.NewNonce(), Generation: generation})
		})
		if err != nil {
			e.Withdraw()
			return nil, err
		}
		a.sharedWriters.open[key] = s
	}
	s.connections++
	return &sharing{Export: e, writer: w, a: a, key: key}, nil
}

// Submit implements frontend.Export.
func (c *sharing) Submit(req *frontend.Request) {
	c.wrote = c.wrote || req.Op.Writes()
	c.Export.Submit(req)
}

// Close implements frontend.Export.
func (c *sharing) Close(orderly bool) {
	c.part(orderly && !c.writer.Standing().TurnedAway)
	c.Export.Close(orderly)
}

// Withdraw implements frontend.Export.
func (c *sharing) Withdraw() {
	c.part(true)
	c.Export.Withdraw()
}

func (c *sharing) part(orderly bool) {
	a := c.a
	a.sharedWriters.mu.Lock()
	defer a.sharedWriters.mu.Unlock()
	s := a.sharedWriters.open[c.key]
	s.lost = !orderly || s.lost && !c.wrote
	if s.connections--; s.connections > 0 {
		return
	}
	delete(a.sharedWriters.open, c.key)
	if s.lost {
		return
	}
	a.tidyTokens(c.key.volume, func(list []token) []token {
		for i, k := range list {
			list[i].DisconnectedCleanly = k.DisconnectedCleanly || a.tokenOf(c.key.process)(k)
		}
		return list
	})
}

// remembersSharedWriters reports whether a process that still runs has a shared volume open, or has lost its connection to it.
func (a *Attachment) remembersSharedWriters(volume cluster.VolumeID) bool {
	list, err := a.tokens.of(volume)
	return err != nil || slices.ContainsFunc(list, func(k token) bool {
		return k.Process != "" && !k.Outdated && !k.DisconnectedCleanly && !a.cfg.Exited(k.Process)
	})
}
