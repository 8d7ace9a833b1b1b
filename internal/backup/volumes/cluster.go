// Package volumes is the cluster's side of backups: it reads snapshots, and makes the volumes that restores fill.
// It acts as an operator, and moves the data as `attach` does, so the loss of a gateway goes unseen.
package volumes

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/control/admin"
	"causeway/internal/node/workstation"
)

// patience is how long a request waits for a route. Nobody is watching a backup, so it sits out a short outage.
const patience = 5 * time.Minute

// Cluster is the one that a --dir names.
type Cluster struct {
	// Name is its ID, as `status` shows that.
	Name  string
	id    cluster.Nonce
	epoch cluster.Epoch
	admin *admin.Client
	// client is the name in the credential that moves the data.
	client  string
	options workstation.Options
}

// Open asks the managers which cluster they are, so that no other's gateway is used.
func Open(ctx context.Context, dir string, managers *admin.Client, version string, log *slog.Logger) (*Cluster, error) {
	file, err := config.LoadCluster(dir)
	if err != nil {
		return nil, err
	}
	credentials, err := file.Client()
	if err != nil {
		return nil, fmt.Errorf("a volume's backup needs what `attach` does, besides an operator's credential: %w", err)
	}
	status, err := managers.Status(ctx)
	if err != nil {
		return nil, err
	}
	id, err := cluster.ParseID(status.Cluster)
	options := workstation.Options{Cluster: file, Deadline: patience, Version: version, Log: log}
	return &Cluster{status.Cluster, id, status.Epoch, managers, credentials.Identity().Name, options}, err
}

func hasCode(err error, code admin.Code) bool {
	refusal, ok := errors.AsType[*admin.Error](err)
	return ok && refusal.Code == code
}

// logged takes a command for done once the log has it, even if some server that is down has yet to hear.
func logged(err error) error {
	if refusal, ok := errors.AsType[*admin.Error](err); ok && refusal.Pending {
		return nil
	}
	return err
}
