package admin

import (
	"context"
)

var (
	opNodes           = op[none, []Node]{"nodes", question}
	opDrain           = op[nodeToggle, Done]{"drain", command}
	opDrainServers    = op[serversToggle, Done]{"drain-servers", command}
	opMaintenance     = op[nodeToggle, Done]{"maintenance", command}
	opMaintainServers = op[maintenanceToggle, Done]{"maintain-servers", command}
	opRebalance       = op[toggle, Done]{"rebalance", command}
	opPauseMoves      = op[toggle, Done]{"pause-moves", command}
	opApproveRack     = op[toggle, Done]{"approve-rack", command}
)

type serversToggle struct {
	Servers []string `json:"servers"`
	On      bool     `json:"on"`
}

type nodeToggle struct {
	toggle
	// Force goes on even if clients are left with no gateway.
	Force bool `json:"force,omitempty"`
}

type maintenanceToggle struct {
	serversToggle
	// Force goes on even if clients are left with no gateway.
	Force bool `json:"force,omitempty"`
}

// Nodes returns the servers, then the gateways.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) { return do(ctx, c, opNodes, none{}) }

// Drain starts or stops the draining of a server or gateway. It does not wait for it. It refuses the last gateway that takes clients.
func (c *Client) Drain(ctx context.Context, node string, on bool) (Done, error) {
	return do(ctx, c, opDrain, nodeToggle{toggle: toggle{node, on}})
}

// ForceDrain starts a drain, even of the last gateway.
func (c *Client) ForceDrain(ctx context.Context, node string) (Done, error) {
	return do(ctx, c, opDrain, nodeToggle{toggle{node, true}, true})
}

// DrainServers is Drain for all of some servers, such as a machine's, or none.
func (c *Client) DrainServers(ctx context.Context, servers []string, on bool) (Done, error) {
	return do(ctx, c, opDrainServers, serversToggle{servers, on})
}

// Maintenance says whether a server's absence moves nothing; with no name, any server's.
func (c *Client) Maintenance(ctx context.Context, server string, on bool) (Done, error) {
	return do(ctx, c, opMaintenance, nodeToggle{toggle: toggle{server, on}})
}

// MaintainServers is Maintenance for all of some servers, or none. It is refused if two copies of a unit would be in maintenance,
// or the machine of the last gateway.
func (c *Client) MaintainServers(ctx context.Context, servers []string, on, force bool) (Done, error) {
	return do(ctx, c, opMaintainServers, maintenanceToggle{serversToggle{servers, on}, force})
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
