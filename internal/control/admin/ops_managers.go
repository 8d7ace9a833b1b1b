package admin

import (
	"context"

	"causeway/internal/cluster"
)

var (
	opBackup          = op[none, Backup]{"backup", question}
	opAddManager      = op[newManager, Done]{"add-manager", command}
	opRemoveManager   = op[named, Done]{"remove-manager", command}
	opFinishRestore   = op[restoration, Explanation]{"finish-restore", command}
	opReleaseManagers = op[none, Done]{"release-managers", local}
)

type restoration struct {
	Gone []string `json:"gone"`
	// Consent goes with Gone. It signs "causeway finish-restore CHALLENGE SERVER,SERVER" with the authority's key, or the leader's.
	Consent []byte `json:"consent,omitempty"`
}

type newManager struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
}

// Backup is the managers' state at one epoch.
type Backup struct {
	Epoch cluster.Epoch `json:"epoch"`
	Data  []byte        `json:"data"`
}

// Backup returns the managers' state.
func (c *Client) Backup(ctx context.Context) (Backup, error) { return do(ctx, c, opBackup, none{}) }

// AddManager returns once a running manager, whose links listen at addr, has copied the log and votes.
func (c *Client) AddManager(ctx context.Context, name, addr string) (Done, error) {
	return do(ctx, c, opAddManager, newManager{name, addr})
}

// RemoveManager takes a manager out of the log's membership, if it is in it.
func (c *Client) RemoveManager(ctx context.Context, name string) (Done, error) {
	return do(ctx, c, opRemoveManager, named{name})
}

// FinishRestore ends a restore from a backup, and says what it found. It is
// refused while a server is unheard, unless gone gives that server's data up.
func (c *Client) FinishRestore(ctx context.Context, gone []string) (Explanation, error) {
	return do(ctx, c, opFinishRestore, restoration{Gone: gone})
}

// ReleaseManagers ends the restarted managers' wait for those that they cannot
// hear. Any decision that only the missing ones remember is lost.
func (c *Client) ReleaseManagers(ctx context.Context) (Done, error) {
	return do(ctx, c, opReleaseManagers, none{})
}
