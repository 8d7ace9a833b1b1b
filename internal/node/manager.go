package node

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"time"

	"causeway/internal/base/connlimit"
	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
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
	go p.keepProcessorsFor(ctx, m)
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

// From manyUnits, a plan or a snapshot of the log takes longer than Go lets one goroutine run. On one processor, each step
// of a failover or a heartbeat would wait that long. So such a manager keeps one for each of the two, and one for the rest.
const manyUnits, processorsForMany = 20_000, 3

func (p *process) keepProcessorsFor(ctx context.Context, m *manager.Manager) {
	for wait.Sleep(ctx, time.Second) {
		least := 1
		m.View(func(s *placement.State) {
			if s.Counts().Units >= manyUnits {
				least = processorsForMany
			}
		})
		p.procs.KeepAtLeast(least)
	}
}
