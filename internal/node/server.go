package node

import (
	"context"
	"sync"

	"causeway/internal/base/disk"
	"causeway/internal/base/portcloser"
	"causeway/internal/cluster/config"
	"causeway/internal/storage/server"
)

func (p *process) runServer(ctx context.Context) error {
	paceCollector(func() int64 { return p.settings.MemoryBytes })
	closePorts := sync.OnceFunc(p.startPortCloser())
	defer closePorts()
	return p.serve(ctx, p.settings, server.Config{Link: p.link, FS: disk.OS(p.settings.Dir), Log: p.log}, func(s *server.Server) {
		p.server.Store(s)
		p.joined(s)
	}, func() {
		closePorts()
		p.link.Close()
	})
}

// serve completes a server's Config from its settings, and runs it until ctx ends. It calls joined once the server runs.
// It calls leave before it closes the store, which takes a tenth of a second or more.
// A server that answered pings meanwhile would have its partners wait for it.
func (p *process) serve(ctx context.Context, settings *config.Node, c server.Config, joined func(*server.Server), leave func()) (err error) {
	if c.Kind, err = checkFileSystem(settings); err != nil {
		return err
	}
	memory := shareMemory(settings.MemoryBytes)
	c.Self, c.Managers, c.Procs = settings.Self, p.managers, &p.procs
	c.ReadAhead, c.SumCache, c.Capacity = memory.readAhead, memory.checksums, settings.CapacityBytes
	c.NeverPutBack, c.Kernel, c.System = settings.NeverPutBack, nameKernel(), nameSystem(settings)

	// A stop interrupts the start, but a server that runs has last words for the log.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	started := context.AfterFunc(ctx, stop)
	s, err := server.Start(running, c)
	if err != nil {
		return err
	}
	started()
	defer s.Close()
	joined(s)
	<-ctx.Done()
	s.PrepareToStop()
	stop()
	leave()
	return nil
}

// startPortCloser returns a function that closes the link's ports now.
func (p *process) startPortCloser() (closePorts func()) {
	stopCloser, err := portcloser.Start(p.linkPorts)
	if err != nil {
		p.log.Warn("if this server is killed, clients will wait longer than they need to", "error", err)
		return func() { closeListeners(p.linkPorts) }
	}
	return func() {
		closeListeners(p.linkPorts) // first, or the link would take the shutdown for a failure
		stopCloser()
	}
}
