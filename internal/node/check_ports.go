package node

import (
	"context"
	"errors"
	"fmt"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/node/host"
)

// CheckPorts refuses the addresses at which a server could not listen. Its running process may have any of them, and will give those up.
func CheckPorts(ctx context.Context, settings *config.Node) error {
	runs := false
	for i, address := range settings.Listen {
		err := host.TryTCP(address)
		if errors.Is(err, host.ErrInUse) {
			name := serverAt(ctx, settings, address)
			if name == settings.Self.Name || name == "" && disk.IsLocked(settings.Dir) {
				runs, err = true, nil
			}
		}
		if err != nil {
			return settings.Blame(fmt.Sprint("listen.", i), err)
		}
	}
	if settings.Health.Listen == "" {
		return nil
	}
	err := host.TryTCP(settings.Health.Listen)
	if err == nil || errors.Is(err, host.ErrInUse) && (runs || disk.IsLocked(settings.Dir)) {
		return nil
	}
	return settings.Blame("health.listen", err)
}

// serverAt names this cluster's server that listens at an address, if any.
func serverAt(ctx context.Context, settings *config.Node, address string) string {
	conn, shown, err := meet(ctx, settings, address, cluster.Identity{Role: cluster.Server})
	if err != nil {
		return ""
	}
	_ = conn.Close()
	return shown.Name
}
