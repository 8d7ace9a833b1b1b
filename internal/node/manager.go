package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"

	"causeway/internal/base/connlimit"
	"causeway/internal/base/disk"
	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
)

func (p *process) runManager(ctx context.Context) error {
	l, err := p.listen("admin.listen", p.settings.Admin.Listen)
	if err != nil {
		return err
	}
	m, err := manager.Start(ctx, manager.Config{Link: p.link, Self: p.settings.Self, Managers: p.managers, FS: disk.OS(p.settings.Dir), Log: p.log})
	if err != nil {
		return err
	}
	defer m.Close()
	api := admin.NewService(m, p.link, p.settings.Self.Name, admin.Options{
		Log: p.log, Credentials: p.settings.Credentials, OpenVolumes: os.Getenv(config.OpenVolumesVariable) == "1",
	})
	p.health.registry.MustRegister(api.Collector())
	limit := connlimit.HTTP(maxAdminConns)
	p.serveHTTP(ctx, tls.NewListener(l, p.settings.Credentials.ServerTLS()), func(c net.Conn, state http.ConnState) {
		limit(c, state)
		if state == http.StateClosed {
			api.AuditHandshake(c.(*tls.Conn), p.settings.Credentials.Authority())
		}
	}, api)
	p.joined(m)
	api.RecoverUnattended(ctx)
	return m.Err()
}
