package node

import (
	"context"
	"sync"

	"causeway/internal/base/disk"
	"causeway/internal/base/portcloser"
	"causeway/internal/storage/server"
)

func (p *process) runServer(ctx context.Context) error {
	kind, err := checkFileSystem(p.settings)
	if err != nil {
		return err
	}
	paceCollector(p.settings.MemoryBytes)
	closePorts := sync.OnceFunc(p.startPortCloser())
	defer closePorts()
	// A stop interrupts the start, but a server that runs has last words for the log.
	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	started := context.AfterFunc(ctx, stop)
	memory := shareMemory(p.settings.MemoryBytes)
	s, err := server.Start(running, server.Config{Link: p.link, Self: p.settings.Self, Managers: p.managers,
		ReadAhead: memory.readAhead, SumCache: memory.checksums, NeverPutBack: p.settings.NeverPutBack,
		FS: disk.OS(p.settings.Dir), Kind: kind, Kernel: nameKernel(), System: nameSystem(p.settings), Capacity: p.settings.CapacityBytes, Procs: &p.procs, Log: p.log})
	if err != nil {
		return err
	}
	started()
	defer s.Close()
	p.server.Store(s)
	p.joined(s)
	<-ctx.Done()
	s.PrepareToStop()
	stop()
	// Closing the store takes a tenth of a second or more. A server that answered pings meanwhile would have its partners wait for it.
	closePorts()
	p.link.Close()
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
