package admin

import (
	"context"
)

var (
	opStuck      = op[named, []Risk]{"stuck", question}
	opOnlyCopies = op[named, []Risk]{"only-copies", question}
	opDiskLost   = op[acceptance, Done]{"disk-lost", command}
	opAcceptLoss = op[acceptance, Done]{"accept-loss", command}
)

type acceptance struct {
	Name  string `json:"name"`
	Risks []Risk `json:"risks"`
}

// Stuck is the dry run of AcceptLoss: it lists the units that wait on the server, and what serving them may lose.
func (c *Client) Stuck(ctx context.Context, server string) ([]Risk, error) {
	return do(ctx, c, opStuck, named{server})
}

// OnlyCopies is the dry run of DiskLost: it lists the units whose only current copy is on the server.
func (c *Client) OnlyCopies(ctx context.Context, server string) ([]Risk, error) {
	return do(ctx, c, opOnlyCopies, named{server})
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
