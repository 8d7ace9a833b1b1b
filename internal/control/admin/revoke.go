package admin

import (
	"context"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var (
	opRevoked      = op[none, []string]{"revoked", question}
	opRevokedNames = op[none, []RevokedName]{"revoked-names", question}
	opRevoke       = op[Revocation, Revoked]{"revoke", command}
)

// Revocation names certificates to revoke: single ones, and all that some names hold.
type Revocation struct {
	Serials []string `json:"serials"`
	Names   []string `json:"names"`
}

// Revoked answers a Revocation.
type Revoked struct {
	Done
	// Unheard are the servers and gateways that have yet to hear of it.
	Unheard []string `json:"unheard"`
	// Mark is what a new certificate of one of the names must carry. A repeat leaves it out once they have been revoked again.
	Mark string `json:"mark,omitempty"`
}

// RevokedName is a name whose certificates from before Epoch are revoked.
type RevokedName struct {
	Name  string        `json:"name"`
	Epoch cluster.Epoch `json:"epoch"`
	// Mark is what a new certificate of the name must carry.
	Mark string `json:"mark"`
}

// Revoked returns the serial numbers of the certificates that were revoked one by one.
func (c *Client) Revoked(ctx context.Context) ([]string, error) { return do(ctx, c, opRevoked, none{}) }

// RevokedNames returns the names that were revoked, each with the last epoch at which it was.
func (c *Client) RevokedNames(ctx context.Context) ([]RevokedName, error) {
	return do(ctx, c, opRevokedNames, none{})
}

// Revoke makes every node refuse certificates for good. It succeeds once no unit serves their holders.
func (c *Client) Revoke(ctx context.Context, r Revocation) (Revoked, error) {
	return do(ctx, c, opRevoke, r)
}

func (s *Service) handleRevocations() {
	view(s, opRevoked, func(state *placement.State, _ none) ([]string, error) { return list(state.Revoked().Serials), nil })
	view(s, opRevokedNames, func(state *placement.State, _ none) ([]RevokedName, error) {
		return each(state.Revoked().Names, func(n cluster.RevokedName) RevokedName { return RevokedName{n.Name, n.Epoch, n.Mark()} }), nil
	})
	handle(s, opSerialUsers, s.serialUsers)
	handle(s, opRevoke, s.revoke)
}

func (s *Service) revoke(ctx context.Context, c Call, r Revocation) (Revoked, error) {
	if err := respell(r.Serials); err != nil {
		return Revoked{}, err
	}
	if own := c.Credential; slices.Contains(r.Names, own.Name) || slices.Contains(r.Serials, own.Serial) {
		return Revoked{}, fmt.Errorf("that is the credential that this command uses: revoke it as another operator, or run `causeway credential renew %s` and revoke the old serial", own.Name)
	}
	managers := s.managersAtStake(ctx, r)
	result, err := s.commitChecked(ctx, c, placement.Command{Revoke: r.Serials, RevokeNames: r.Names},
		func(state *placement.State) error { return s.keepsQuorum(managers, state.Revoked(), r) })
	if err == nil {
		err = s.admitted.endRevoked(ctx, s.manager.Revokes)
	}
	if err != nil {
		return Revoked{}, err
	}
	unheard := s.unheard(ctx, result.Epoch, cluster.Server, cluster.Gateway)
	unheard = slices.DeleteFunc(unheard, func(name string) bool { return slices.Contains(r.Names, cluster.ProcessOf(name)) })
	revoked := Revoked{Done: Done{result.Epoch}, Unheard: unheard}
	s.manager.View(func(state *placement.State) {
		for _, n := range state.Revoked().Names {
			if n.Epoch == result.Epoch { // the names of one command share a mark
				revoked.Mark = n.Mark()
			}
		}
	})
	if result.Completed {
		return revoked, nil
	}
	// The credential may be a gateway's, so it is not enough that the gateways have heard. It is for a revoked server, which never hears.
	behind := await(ctx, func() []string {
		servers := s.manager.UninformedServers(0, result.Epoch)
		if len(r.Serials) > 0 || !s.manager.MemberGatewaysHave(result.Epoch) {
			servers = merged(servers, s.manager.UninformedKeepers(0, result.Epoch))
		}
		if s.manager.GatewaysHave(result.Epoch) {
			return slices.DeleteFunc(servers, func(name string) bool { return slices.Contains(r.Names, cluster.ProcessOf(name)) })
		}
		return servers
	})
	if len(behind) > 0 {
		return revoked, pendingf("the revocation is committed, but %s may still serve its holder: bring those servers back in reach, "+
			"or stop them, and repeat this command until it succeeds", someOf(behind))
	}
	return revoked, nil
}

// admit refuses a credential that this manager knows to be revoked.
func (s *Service) admit(c cluster.Credential) *Error {
	if s.manager.Revokes(c) {
		return errRevoked(c)
	}
	return nil
}

// runWithoutLeader first asks the other managers about the caller, since this one may have missed a revocation.
func (s *Service) runWithoutLeader(ctx context.Context, c Call) Reply {
	if c.Credential != (cluster.Credential{}) && s.manager.AnotherRevokes(ctx, c.Credential) {
		return s.audited(c, s.failed(errRevoked(c.Credential)))
	}
	return s.run(ctx, c)
}

func errRevoked(c cluster.Credential) *Error {
	return errorf(Denied, "the credential of %s has been revoked: issue a new one", c.Name)
}
