package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// ErrNoManager means that CheckRack could not ask.
var ErrNoManager = errors.New("no manager answered")

// CheckRack asks the managers whether they would admit a server with its rack
// and address. It joins nothing, and leaves the server's running process alone.
func CheckRack(ctx context.Context, settings *config.Node) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	l := link.New(link.Config{Self: settings.Self.Identity, Network: link.TCP{Source: settings.SourceIP},
		Security: link.TLS(settings.Credentials), Log: slog.New(slog.DiscardHandler)})
	defer l.Close()
	managers := config.Addresses(cluster.Manager, settings.Managers)
	l.Learn(managers...)
	site := wire.Site{Address: settings.Self, Kernel: nameKernel(), System: nameSystem(settings)}
	refusals := make(chan string, len(managers))
	for _, m := range managers {
		go func() {
			// A manager would take a connection on the main lane for the running process's.
			if refusal, err := link.Ask[wire.Site, string](ctx, l.Peer(m.Name, link.Bulk), wire.KindCheckRack, site); err == nil {
				refusals <- refusal
			}
		}()
	}
	select {
	case <-ctx.Done():
		return ErrNoManager
	case refusal := <-refusals:
		if refusal != "" {
			return settings.Blame("rack", errors.New(refusal))
		}
		return nil
	}
}
