package admin

import (
	"context"

	"causeway/internal/cluster"
)

// op ties an operation's name to its arguments and its result, for the Client and the Service alike.
type op[Args, Result any] struct {
	name string
	kind opKind
}

// opKind says which manager may answer.
type opKind int

const (
	question opKind = iota // the leader, or failing that any manager, marked stale
	command                // only the leader
	local                  // whichever is asked; it needs no leader
)

var (
	opStatus     = op[none, Status]{"status", question}
	opMatrix     = op[none, Matrix]{"matrix", question}
	opNodes      = op[none, []Node]{"nodes", question}
	opPlacement  = op[named, []Unit]{"placement", question}
	opDecisions  = op[DecisionFilter, []Decision]{"decisions", question}
	opExplain    = op[Done, Explanation]{"explain", question}
	opVolumes    = op[none, []Volume]{"volumes", question}
	opVolume     = op[named, Volume]{"volume", question}
	opSettings   = op[none, []Setting]{"settings", question}
	opStuck      = op[named, []Risk]{"stuck", question}
	opOnlyCopies = op[named, []Risk]{"only-copies", question}
	opBackup     = op[none, Backup]{"backup", question}

	opCreateVolume    = op[NewVolume, Volume]{"create-volume", command}
	opResizeVolume    = op[resize, Volume]{"resize-volume", command}
	opSetAccess       = op[Access, AccessChange]{"set-access", command}
	opEditAccess      = op[AccessEdit, AccessChange]{"edit-access", command}
	opDrain           = op[toggle, Done]{"drain", command}
	opMaintenance     = op[toggle, Done]{"maintenance", command}
	opRebalance       = op[toggle, Done]{"rebalance", command}
	opPauseMoves      = op[toggle, Done]{"pause-moves", command}
	opApproveRack     = op[toggle, Done]{"approve-rack", command}
	opDiskLost        = op[acceptance, Done]{"disk-lost", command}
	opAcceptLoss      = op[acceptance, Done]{"accept-loss", command}
	opSet             = op[settingValues, Done]{"set", command}
	opAddManager      = op[newManager, Done]{"add-manager", command}
	opRemoveManager   = op[named, Done]{"remove-manager", command}
	opFinishRestore   = op[restoration, Explanation]{"finish-restore", command}
	opReleaseManagers = op[none, Done]{"release-managers", local}
)

type (
	none          struct{}
	settingValues = map[string]string
	named         struct {
		Name string `json:"name"`
	}
	toggle struct {
		Name string `json:"name"`
		On   bool   `json:"on"`
	}
	resize struct {
		Name string `json:"name"`
		Size int64  `json:"size"`
	}
	restoration struct {
		Gone []string `json:"gone"`
	}
	acceptance struct {
		Name  string `json:"name"`
		Risks []Risk `json:"risks"`
	}
	newManager struct {
		Name string `json:"name"`
		Addr string `json:"addr"`
	}
)

// DecisionFilter chooses decisions. Its zero value chooses all that the log retains.
type DecisionFilter struct {
	// Since leaves out that epoch and all before it.
	Since cluster.Epoch `json:"since"`
	// Last, unless zero, keeps only so many of the newest.
	Last int `json:"last"`
	// Changes asks for the units that each decision changed.
	Changes bool `json:"changes"`
}

// Backup is the managers' state at one epoch.
type Backup struct {
	Epoch cluster.Epoch `json:"epoch"`
	Data  []byte        `json:"data"`
}

// Status returns the state of the cluster in brief.
func (c *Client) Status(ctx context.Context) (Status, error) { return do(ctx, c, opStatus, none{}) }

// Matrix returns the state of the links between servers and gateways.
func (c *Client) Matrix(ctx context.Context) (Matrix, error) { return do(ctx, c, opMatrix, none{}) }

// Nodes returns the servers, then the gateways.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) { return do(ctx, c, opNodes, none{}) }

// Placement returns a volume's units, or with no name every volume's.
func (c *Client) Placement(ctx context.Context, volume string) ([]Unit, error) {
	return do(ctx, c, opPlacement, named{volume})
}

// Decisions returns decisions, oldest first.
func (c *Client) Decisions(ctx context.Context, f DecisionFilter) ([]Decision, error) {
	return do(ctx, c, opDecisions, f)
}

// Explain returns an epoch's decision with its grounds.
func (c *Client) Explain(ctx context.Context, e cluster.Epoch) (Explanation, error) {
	return do(ctx, c, opExplain, Done{e})
}

// Volumes returns every volume, sorted by name.
func (c *Client) Volumes(ctx context.Context) ([]Volume, error) { return do(ctx, c, opVolumes, none{}) }

// Volume returns one volume.
func (c *Client) Volume(ctx context.Context, name string) (Volume, error) {
	return do(ctx, c, opVolume, named{name})
}

// Settings returns the cluster-wide settings.
func (c *Client) Settings(ctx context.Context) ([]Setting, error) {
	return do(ctx, c, opSettings, none{})
}

// Stuck is the dry run of AcceptLoss: it lists the units that wait on the server, and what serving them may lose.
func (c *Client) Stuck(ctx context.Context, server string) ([]Risk, error) {
	return do(ctx, c, opStuck, named{server})
}

// OnlyCopies is the dry run of DiskLost: it lists the units whose only current copy is on the server.
func (c *Client) OnlyCopies(ctx context.Context, server string) ([]Risk, error) {
	return do(ctx, c, opOnlyCopies, named{server})
}

// Backup returns the managers' state.
func (c *Client) Backup(ctx context.Context) (Backup, error) { return do(ctx, c, opBackup, none{}) }

// CreateVolume returns once every reachable gateway can serve the new volume.
func (c *Client) CreateVolume(ctx context.Context, v NewVolume) (Volume, error) {
	return do(ctx, c, opCreateVolume, v)
}

// ResizeVolume grows a volume. Like the other changes to a volume, it returns
// once every reachable gateway knows.
func (c *Client) ResizeVolume(ctx context.Context, name string, size int64) (Volume, error) {
	return do(ctx, c, opResizeVolume, resize{name, size})
}

// Drain starts or stops the draining of a server or gateway. It does not wait for it.
func (c *Client) Drain(ctx context.Context, node string, on bool) (Done, error) {
	return do(ctx, c, opDrain, toggle{node, on})
}

// Maintenance says whether a server's absence moves nothing; with no name, any server's.
func (c *Client) Maintenance(ctx context.Context, server string, on bool) (Done, error) {
	return do(ctx, c, opMaintenance, toggle{server, on})
}

// Rebalance starts or stops moving units from the fullest servers to the emptiest.
func (c *Client) Rebalance(ctx context.Context, on bool) (Done, error) {
	return do(ctx, c, opRebalance, toggle{On: on})
}

// PauseMoves pauses or resumes all moves.
func (c *Client) PauseMoves(ctx context.Context, on bool) (Done, error) {
	return do(ctx, c, opPauseMoves, toggle{On: on})
}

// ApproveRack gives or withdraws permission for a whole rack to evacuate.
func (c *Client) ApproveRack(ctx context.Context, rack string, on bool) (Done, error) {
	return do(ctx, c, opApproveRack, toggle{rack, on})
}

// DiskLost declares that a server's data will not come back, so that it is
// rebuilt at once. It is refused if it would lose more than OnlyCopies listed.
func (c *Client) DiskLost(ctx context.Context, server string, risks []Risk) (Done, error) {
	return do(ctx, c, opDiskLost, acceptance{server, risks})
}

// AcceptLoss makes the server serve what it has of the units that Stuck
// listed. It is refused if any of them has changed since.
func (c *Client) AcceptLoss(ctx context.Context, server string, risks []Risk) (Done, error) {
	return do(ctx, c, opAcceptLoss, acceptance{server, risks})
}

// Set changes settings, all or none.
func (c *Client) Set(ctx context.Context, values map[string]string) (Done, error) {
	return do(ctx, c, opSet, values)
}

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
	return do(ctx, c, opFinishRestore, restoration{gone})
}

// ReleaseManagers ends the restarted managers' wait for those that they cannot
// hear. Decisions that only the missing ones remember are lost.
func (c *Client) ReleaseManagers(ctx context.Context) (Done, error) {
	return do(ctx, c, opReleaseManagers, none{})
}
