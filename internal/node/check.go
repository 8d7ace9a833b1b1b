package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/server"
	"causeway/internal/transport/link"
)

// ErrNoManager means that CheckRack could not ask.
var ErrNoManager = errors.New("no manager answered")

// CheckRack asks the managers whether they would admit a server with its rack,
// address and folder. It joins nothing, and leaves the server's running process alone.
func CheckRack(ctx context.Context, settings *config.Node) error {
	folder, err := server.CheckFolder(disk.OS(settings.Dir), settings.Self.Name)
	if err != nil {
		return settings.Blame("dir", err)
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	l := link.New(link.Config{Self: settings.Self.Identity, Network: link.TCP{Source: settings.SourceIP},
		Security: link.TLS(settings.Credentials), Log: slog.New(slog.DiscardHandler)})
	defer l.Close()
	managers := config.Addresses(cluster.Manager, settings.Managers)
	l.Learn(managers...)
	site := wire.Site{Address: settings.Self, Kernel: nameKernel(), System: nameSystem(settings)}
	check := wire.Check{Site: site, Disk: folder}
	refusals := make(chan string, len(managers))
	for _, m := range managers {
		go func() {
			// A manager would take a connection on the main lane for the running process's.
			if refusal, err := link.Ask[wire.Check, string](ctx, l.Peer(m.Name, link.Bulk), wire.KindCheckRack, check); err == nil {
				refusals <- refusal
			}
		}()
	}
	select {
	case <-ctx.Done():
		return ErrNoManager
	case refusal := <-refusals:
		switch {
		case refusal == "":
			return nil
		case strings.Contains(refusal, " rack "):
			return settings.Blame("rack", errors.New(refusal))
		}
		return errors.New(refusal)
	}
}
