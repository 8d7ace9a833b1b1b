package bench

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
)

// withTLS runs a row through gateways that demand TLS, as the deployment guide's do.
func withTLS(run videoRun) videoRun {
	return func(l *videoLab, ctx context.Context) ([]float64, error) {
		if l.owners[0].Options.TLS == nil {
			if err := l.demandTLS(ctx); err != nil {
				return nil, err
			}
		}
		return run(l, ctx)
	}
}

// demandTLS restarts the gateways with TLS, and gives the volumes' owners the lab's client credential.
func (l *videoLab) demandTLS(ctx context.Context) error {
	credentials, err := pki.Load(config.CredentialPath(l.Lab.Dir(), "client"))
	if err != nil {
		return err
	}
	for i := range l.owners {
		l.owners[i].Options.TLS = credentials.ClientTLS(cluster.Identity{Role: cluster.Gateway})
	}
	for _, g := range l.Gateways {
		err := config.Amend(g.Settings, func(file *config.NodeFile) bool {
			file.NBD.TLS = true
			return true
		})
		if err != nil {
			return err
		}
	}
	if err := l.Lab.Stop("gateways"); err != nil {
		return err
	}
	if err := l.Lab.Start("gateways"); err != nil {
		return err
	}
	if err := l.Lab.WaitHealthy(ctx, "gateways"); err != nil {
		return err
	}
	return l.awaitCalm(ctx)
}
