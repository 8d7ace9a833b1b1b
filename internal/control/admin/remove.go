package admin

import (
	"context"
	"fmt"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var opRemove = op[removal, Done]{"remove", command}

type removal struct {
	Name  string `json:"name"`
	Force bool   `json:"force"`
}

// Remove takes out a gateway, or a server that holds nothing. Unless forced, it is refused if that may
// cut off clients, or lose kept files or the only knowledge of a write.
//
// RemovalLoss says which.
func (c *Client) Remove(ctx context.Context, node string) (Done, error) {
	return do(ctx, c, opRemove, removal{Name: node})
}

// ForceRemove is Remove for an operator who accepts that loss.
func (c *Client) ForceRemove(ctx context.Context, node string) (Done, error) {
	return do(ctx, c, opRemove, removal{Name: node, Force: true})
}

// RemovalLoss says what the removal of a node may cost, or is empty. A unit that is served has its writes on running servers.
// Of any other, a gateway may be the last witness, even if the unit's servers have yet to start and ask it.
// An unheard server may have its latest writes, though the log knows of no copy there.
func RemovalLoss(n Node, s Status) string {
	loss := ownLoss(n)
	allServed := s.Units.Unavailable == 0 && len(s.Waits) == 0
	if allServed || n.Role != cluster.Gateway && !n.Unheard {
		return loss
	}
	if loss != "" {
		loss += "; and "
	}
	if n.Unheard {
		return loss + fmt.Sprintf("some units are not being served, and %s has not been heard since most managers restarted. "+
			"If the managers' disks were reverted to an earlier state, it may have the only copy of later writes: this gives those up, and serves old data", n.Name)
	}
	return loss + fmt.Sprintf("some units are not being served, and %s may be the last to know of their latest writes. "+
		"If a server's disk was reverted to an earlier state, or a running server was cloned, this loses those writes and serves old data", n.Name)
}

// ownLoss is the part of RemovalLoss that holds whether or not the units are served.
func ownLoss(n Node) string {
	if n.KeptFiles {
		return fmt.Sprintf("the kept-* files in the directory of %s may be the last good copy of some blocks: "+
			"copy them elsewhere before its disk goes, and see docs/runbook.md#bad-blocks", n.Name)
	}
	if n.GivenUp && n.Copies == 0 { // with copies, it is refused in any case
		advice := "keep it running until it has deleted those copies, or keep its disk"
		if n.Aside > 0 {
			advice = "it also has quarantined copies, and " + placement.QuarantineChoice(n.Name) + "; then drain it again"
		}
		return fmt.Sprintf("%s may have the last good copy of some blocks, in the copies that were given up or in kept-* files in its directory: "+
			"%s, and see docs/runbook.md#bad-blocks", n.Name, advice)
	}
	if n.LastClients > 0 {
		return fmt.Sprintf("this cuts off %s of %s", words.Count(n.LastClients, "client"), n.Name)
	}
	return ""
}

func (s *Service) remove(ctx context.Context, c Call, r removal) (Done, error) {
	if !r.Force && !s.repeated(c) {
		var nodes []Node
		s.manager.Inspect(func(e manager.Evidence) { nodes = describeNodes(evidence{Evidence: e}) })
		for _, n := range nodes {
			if n.Name != r.Name {
				continue
			}
			if loss := RemovalLoss(n, s.summarise(false)); loss != "" {
				return Done{}, fmt.Errorf(`%s. Nothing was done: add --yes, or "force": true, to go ahead`, loss)
			}
		}
	}
	result, err := s.commitInTurn(ctx, c, placement.Command{Remove: r.Name}, func() (err error) {
		s.manager.View(func(state *placement.State) { err = state.CheckRemoval(r.Name) })
		return err
	})
	return Done{result.Epoch}, err
}
