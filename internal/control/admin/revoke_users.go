package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/consensus"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var opSerialUsers = op[Serials, SerialUsers]{"serial-users", question}

// Serials are certificates' serial numbers.
type Serials struct {
	Serials []string `json:"serials"`
}

// SerialUsers are those that revoking some serial numbers would cut off. Each counts by the certificate that it last showed.
type SerialUsers struct {
	// Nodes are managers, servers and gateways.
	Nodes []string `json:"nodes"`
	// Volumes are those with such a writer.
	Volumes []string `json:"volumes"`
}

// SerialUsers returns who still uses some certificates that are not revoked yet.
func (c *Client) SerialUsers(ctx context.Context, serials []string) (SerialUsers, error) {
	return do(ctx, c, opSerialUsers, Serials{serials})
}

// respell writes serial numbers as credentials have them.
func respell(serials []string) (err error) {
	for i, text := range serials {
		if serials[i], err = cluster.ParseSerial(text); err == nil {
			err = cluster.CheckSerial(serials[i])
		}
		if err != nil {
			return &Error{Code: Invalid, Message: err.Error()}
		}
	}
	return nil
}

func (s *Service) serialUsers(_ context.Context, _ Call, q Serials) (SerialUsers, error) {
	users := SerialUsers{[]string{}, []string{}}
	if err := respell(q.Serials); err != nil {
		return users, err
	}
	asked, managers := cluster.Revocations{Serials: slices.Sorted(slices.Values(q.Serials))}, s.manager.Status().Members
	s.manager.Survey(func(state *placement.State) {
		uses := func(c cluster.Credential) bool { return asked.Covers(c) && !state.Revoked().Covers(c) }
		for _, m := range managers {
			if uses(s.link.LastShown(m.Name)) {
				users.Nodes = append(users.Nodes, m.Name)
			}
		}
		for _, n := range state.Nodes() {
			if !n.Removed && uses(s.link.LastShown(n.Name)) && !slices.Contains(users.Nodes, cluster.ProcessOf(n.Name)) {
				users.Nodes = append(users.Nodes, cluster.ProcessOf(n.Name))
			}
		}
		writes := func(w cluster.Writer) bool { return uses(w.Caller.Credential) }
		for _, v := range state.Volumes() {
			if o := state.Ownership(v.ID); o.Owner != nil && writes(*o.Owner) || v.Shared && slices.ContainsFunc(o.Writers, writes) {
				users.Volumes = append(users.Volumes, v.Name)
			}
		}
	})
	return users, nil
}

func (s *Service) cutsOff(r Revocation, node string) bool {
	return slices.Contains(r.Names, node) || slices.Contains(r.Serials, s.link.LastShown(node).Serial)
}

// managersAtStake calls the managers' roll, if a revocation cuts one off.
func (s *Service) managersAtStake(ctx context.Context, r Revocation) []manager.Peer {
	if !slices.ContainsFunc(s.manager.Status().Members, func(m consensus.Member) bool { return s.cutsOff(r, m.Name) }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	return s.manager.Peers(ctx)
}

// keepsQuorum refuses a revocation that leaves too few managers that answer. With no leader, nothing could repair the cluster.
func (s *Service) keepsQuorum(managers []manager.Peer, earlier cluster.Revocations, r Revocation) error {
	var voters, left int
	var cut []string
	for _, m := range managers {
		if m.Learner {
			continue
		}
		voters++
		switch {
		case earlier.Covers(s.link.LastShown(m.Name)):
		case s.cutsOff(r, m.Name):
			cut = append(cut, m.Name)
		case m.Status != nil:
			left++
		}
	}
	if len(cut) == 0 || left > voters/2 {
		return nil
	}
	return fmt.Errorf("without %s the managers would have no quorum, so nothing was done: start or add others, revoke one at a time, "+
		"or run `causeway credential renew`, install the new file, and then revoke the old serial number", words.And(cut))
}
