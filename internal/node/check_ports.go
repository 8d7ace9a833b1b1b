package node

import (
	"context"
	"errors"
	"fmt"
	"slices"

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
			if name == settings.Self.Name || name == "" && hasProcess(settings) {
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
	if err == nil || errors.Is(err, host.ErrInUse) && (runs || hasProcess(settings)) {
		return nil
	}
	return settings.Blame("health.listen", err)
}

// hasProcess reports whether one runs on any of the settings' directories.
func hasProcess(settings *config.Node) bool {
	return slices.ContainsFunc(settings.Servers(), func(s *config.Node) bool { return disk.IsLocked(s.Dir) })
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
