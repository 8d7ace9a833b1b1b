package node

import (
	"context"

	"causeway/internal/base/portcloser"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/server"
)

func (p *process) runServer(ctx context.Context) error {
	stopCloser, err := portcloser.Start(p.linkPorts)
	if err != nil {
		p.log.Warn("if this server is killed, clients will wait longer than they need to", "error", err)
	} else {
		defer stopCloser()
		defer closeListeners(p.linkPorts) // first, or the link would take the shutdown for a failure
	}
	s, err := server.Start(ctx, server.Config{Link: p.link, Self: p.settings.Self, Managers: p.managers,
		FS: disk.OS(p.settings.Dir), Folder: nameFolder(p.settings.Dir), Capacity: p.settings.CapacityBytes, Procs: &p.procs, Log: p.log})
	if err != nil {
		return err
	}
	defer s.Close()
	p.joined(s)
	<-ctx.Done()
	return nil
}
