package admin

import (
	"context"
)

var (
	opNodes           = op[none, []Node]{"nodes", question}
	opDrain           = op[toggle, Done]{"drain", command}
	opDrainServers    = op[serversToggle, Done]{"drain-servers", command}
	opMaintenance     = op[toggle, Done]{"maintenance", command}
	opMaintainServers = op[serversToggle, Done]{"maintain-servers", command}
	opRebalance       = op[toggle, Done]{"rebalance", command}
	opPauseMoves      = op[toggle, Done]{"pause-moves", command}
	opApproveRack     = op[toggle, Done]{"approve-rack", command}
)

type serversToggle struct {
	Servers []string `json:"servers"`
	On      bool     `json:"on"`
}

// Nodes returns the servers, then the gateways.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) { return do(ctx, c, opNodes, none{}) }

// Drain starts or stops the draining of a server or gateway. It does not wait for it.
func (c *Client) Drain(ctx context.Context, node string, on bool) (Done, error) {
	return do(ctx, c, opDrain, toggle{node, on})
}

// DrainServers is Drain for all of some servers, such as a machine's, or none.
func (c *Client) DrainServers(ctx context.Context, servers []string, on bool) (Done, error) {
	return do(ctx, c, opDrainServers, serversToggle{servers, on})
}

// Maintenance says whether a server's absence moves nothing; with no name, any server's.
func (c *Client) Maintenance(ctx context.Context, server string, on bool) (Done, error) {
	return do(ctx, c, opMaintenance, toggle{server, on})
}

// MaintainServers is Maintenance for all of some servers, or none. It is refused if every copy of a unit would be in maintenance.
func (c *Client) MaintainServers(ctx context.Context, servers []string, on bool) (Done, error) {
	return do(ctx, c, opMaintainServers, serversToggle{servers, on})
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
