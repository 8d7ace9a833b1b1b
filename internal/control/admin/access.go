package admin

import (
	"context"
	"net/netip"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Access is a volume's lists of who may read and who may write.
type Access struct {
	Name    string   `json:"name"`
	Readers []string `json:"readers"`
	Writers []string `json:"writers"`
	// Open must be set if both lists are empty, which lets every admitted client write.
	Open bool `json:"open"`
	// Force allows a change that may cut off a connected writer.
	Force bool `json:"force"`
}

// AccessEdit changes single entries of a volume's lists. An entry that is added to one leaves the other.
type AccessEdit struct {
	Name       string   `json:"name"`
	AddReaders []string `json:"add_readers"`
	AddWriters []string `json:"add_writers"`
	Remove     []string `json:"remove"`
	Force      bool     `json:"force"`
	// LetWrite allows the removal of a reader that a group or network of writers may then cover.
	LetWrite bool `json:"let_write,omitempty"`
}

// AccessChange answers a change of a volume's lists.
type AccessChange struct {
	Volume
	// Unheard are the gateways that have yet to hear of it, and while it is pending, the servers that it waits for.
	Unheard []string `json:"unheard"`
	// StillAdmitted has up to 100 of those that were taken off and can still get in, or were made readers and can write.
	StillAdmitted []Admission `json:"still_admitted,omitempty"`
}

// SetAccess replaces both lists.
func (c *Client) SetAccess(ctx context.Context, a Access) (AccessChange, error) {
	return do(ctx, c, opSetAccess, a)
}

// EditAccess changes some entries, and leaves the others as they are.
func (c *Client) EditAccess(ctx context.Context, e AccessEdit) (AccessChange, error) {
	return do(ctx, c, opEditAccess, e)
}

func (s *Service) handleAccess() {
	handle(s, opSetAccess, func(ctx context.Context, c Call, a Access) (AccessChange, error) {
		if err := checkLists(c, a.Readers, a.Writers, a.Open); err != nil {
			return AccessChange{}, err
		}
		return s.changeAccess(ctx, c, placement.SetAccess{Name: a.Name, Readers: a.Readers, Writers: a.Writers, Careful: !a.Force})
	})
	handle(s, opEditAccess, func(ctx context.Context, c Call, e AccessEdit) (AccessChange, error) {
		if err := checkNetworks(e.AddReaders, e.AddWriters); err != nil {
			return AccessChange{}, err
		}
		edit := &placement.AccessEdit{AddReaders: e.AddReaders, AddWriters: e.AddWriters, Remove: e.Remove, Closes: true, LetWrite: e.LetWrite}
		return s.changeAccess(ctx, c, placement.SetAccess{Name: e.Name, Edit: edit, Careful: !e.Force})
	})
}

func checkLists(c Call, readers, writers []string, open bool) error {
	empty := len(readers)+len(writers) == 0
	if empty != open {
		return errorf(Invalid, `%s needs either some readers or writers, or "open": true to let every admitted client write`, c.Op)
	}
	return checkNetworks(readers, writers)
}

// checkNetworks refuses an IPv4 network that is written as IPv6. It would match nobody, since clients' addresses never are.
func checkNetworks(lists ...[]string) error {
	for _, entry := range slices.Concat(lists...) {
		if network, err := netip.ParsePrefix(entry); err == nil && network.Masked().Addr().Is4In6() {
			return errorf(Invalid, "%s matches no client: write it as %s", entry, netip.PrefixFrom(network.Addr().Unmap(), network.Bits()-96))
		}
	}
	return nil
}

func (s *Service) changeAccess(ctx context.Context, c Call, set placement.SetAccess) (AccessChange, error) {
	readers := dropped(set.Readers, set.Writers)
	if set.Edit != nil {
		readers = set.Edit.AddReaders
	}
	result, err := s.commit(ctx, c, placement.Command{SetAccess: &set})
	if err != nil {
		return AccessChange{}, err
	}
	id := result.Volume.ID
	unheard := s.unheard(ctx, result.Epoch, cluster.Gateway)
	var behind []string
	if !result.Completed {
		behind = await(ctx, func() []string { return s.uninformed(id, result.Epoch) })
	}
	if !result.Completed && len(behind) == 0 && !set.Careful { // only a forced change fences anybody
		behind = s.lackingFence(ctx, id)
	}
	answer := AccessChange{s.describe(result), append(unheard, behind...), s.stillAdmitted([]cluster.VolumeID{id}, result.Dropped, readers)}
	return answer, notInForce("the change of access to "+set.Name, behind, set.Name)
}

// unheard gives the nodes of some roles a while to hear of an epoch, and returns those that have not.
func (s *Service) unheard(ctx context.Context, epoch cluster.Epoch, roles ...cluster.Role) []string {
	ctx, cancel := context.WithTimeout(ctx, fenceWait)
	defer cancel()
	return list(s.manager.Unheard(ctx, epoch, roles...))
}
