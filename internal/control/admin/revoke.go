package admin

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var (
	opRevoked      = op[none, []string]{"revoked", question}
	opRevokedNames = op[none, []RevokedName]{"revoked-names", question}
	opRevoke       = op[Revocation, Done]{"revoke", command}
)

// Revocation names certificates to revoke: single ones, and all that some names hold.
type Revocation struct {
	Serials []string `json:"serials"`
	Names   []string `json:"names"`
}

// RevokedName is a name whose certificates from before Epoch are revoked.
type RevokedName struct {
	Name  string        `json:"name"`
	Epoch cluster.Epoch `json:"epoch"`
}

// Revoked returns the serial numbers of the certificates that were revoked one by one.
func (c *Client) Revoked(ctx context.Context) ([]string, error) { return do(ctx, c, opRevoked, none{}) }

// RevokedNames returns the names that were revoked, each with the last epoch at which it was.
func (c *Client) RevokedNames(ctx context.Context) ([]RevokedName, error) {
	return do(ctx, c, opRevokedNames, none{})
}

// Revoke makes every node refuse certificates for good. It returns once every reachable gateway does.
func (c *Client) Revoke(ctx context.Context, r Revocation) (Done, error) {
	return do(ctx, c, opRevoke, r)
}

func (s *Service) handleRevocations() {
	view(s, opRevoked, func(state *placement.State, _ none) ([]string, error) { return list(state.Revoked().Serials), nil })
	view(s, opRevokedNames, func(state *placement.State, _ none) ([]RevokedName, error) {
		return each(state.Revoked().Names, func(n cluster.RevokedName) RevokedName { return RevokedName(n) }), nil
	})
	handle(s, opRevoke, func(ctx context.Context, c Call, r Revocation) (Done, error) {
		result, err := s.commitForGateways(ctx, c, placement.Command{Revoke: r.Serials, RevokeNames: r.Names})
		return Done{result.Epoch}, err
	})
}
