package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
)

// A command acts once it is in the log, but succeeds only once its effect holds and a restore would keep it. Until then it is
// pending. Nothing can make a unit that is cut off with its client stop serving, so all that a command can do is not to claim that.
//
// A client is served only through a gateway and a server with a current copy, and either refuses one that it knows to be shut out.
// So a change holds once every gateway has heard, or every such server has, and one dead node delays nothing for long.
// An archive is served by the servers of its shards, which count likewise.
// But only its servers can stop a write that a gateway has already let in from an attach: see wire.Judged.

// IsPending reports whether an error is that of a command which is in the log, and whose effect does not hold everywhere yet.
func IsPending(err error) bool {
	e, ok := errors.AsType[*Error](err)
	return ok && e.Pending
}

func pendingf(format string, args ...any) *Error {
	e := errorf(Unavailable, format, args...)
	e.Pending = true
	return e
}

// notInForce returns nil if a change to a volume waits for no server.
func notInForce(change string, behind []string, volume string) error {
	if len(behind) == 0 {
		return nil
	}
	return pendingf("%s is committed, but has not reached %s, where whoever it shuts out may still be served: "+
		"stop that workstation, or wait until `causeway volume show %s` lists no unfenced units", change, someOf(behind), volume)
}

// onlyAdds reports whether a command takes nothing from any client. A node that has not heard of it serves less, but nothing wrong.
func onlyAdds(c *placement.Command) bool {
	return c.CreateVolume != nil || c.ResizeVolume != nil || c.Undelete != nil || c.StateSizes != nil || c.Readmit != nil || c.SetCopies != nil
}

// awaitInForce returns nil once no client can be served as before a command that has changed a volume.
func (s *Service) awaitInForce(ctx context.Context, c *placement.Command, result placement.Result) error {
	v := result.Volume // by the time of a repeat, the name that the command gave may be another's
	if c.Release != nil {
		return notInForce("the release of "+v.Name, s.lackingFence(ctx, v.ID), v.Name)
	}
	behind := await(ctx, func() []string { return s.uninformed(v.ID, result.Epoch) })
	if len(behind) == 0 {
		return nil
	}
	return pendingf("the change to %s is committed, but has not reached %s, where the volume may still be served as it was: "+
		"bring those servers back in reach, or stop its clients", v.Name, someOf(behind))
}

// await gives a list of servers until fenceWait to become empty, and returns it as it last was.
func await(ctx context.Context, behind func() []string) []string {
	const lookEvery = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, fenceWait)
	defer cancel()
	for {
		servers := behind()
		if len(servers) == 0 || !wait.Sleep(ctx, lookEvery) {
			return servers
		}
	}
}

// uninformed returns the servers that may serve a volume as it was before an epoch, through a gateway that has not heard either.
func (s *Service) uninformed(id cluster.VolumeID, epoch cluster.Epoch) []string {
	var attached bool
	s.manager.View(func(state *placement.State) { attached = writtenByAttach(state.Ownership(id)) })
	if !attached && s.manager.GatewaysHave(epoch) {
		return nil
	}
	return merged(s.manager.UninformedServers(id, epoch), s.uninformedKeepers(id, epoch))
}

// uninformedKeepers is the part of uninformed that is for the readers of archives, whom a gateway that has heard stops by itself.
func (s *Service) uninformedKeepers(id cluster.VolumeID, epoch cluster.Epoch) []string {
	if s.manager.MemberGatewaysHave(epoch) {
		return nil
	}
	return s.manager.UninformedKeepers(id, epoch)
}

func merged(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func writtenByAttach(o owners.Ownership) bool {
	return o.Owner != nil && o.Owner.Attach || slices.ContainsFunc(o.Writers, func(w cluster.Writer) bool { return w.Attach })
}

// savedByOneRack are the commands that an outage calls for. A restore that has lost one lets no client in, and deletes no copy.
// A snapshot is as safe as the copies that have it.
var savedByOneRack = []string{
	opDiskLost.name, opAcceptLoss.name, opUseAside.name, opDiscardAside.name, opGiveUp.name,
	opReadmit.name, opApproveRack.name, opAddManager.name, opRemoveManager.name,
	opCreateSnapshot.name, opDeleteSnapshot.name,
}

// saved holds a command's reply back until a restore would keep its outcome. A refusal stands either way: it has changed nothing.
func (s *Service) saved(ctx context.Context, c Call, reply Reply) Reply {
	first, found := s.answered(c)
	if !found || first.Completed {
		return reply
	}
	racks, enough := s.manager.AwaitCatalogs(ctx, c.ID)
	switch {
	case ctx.Err() != nil: // its repeats may share this reply
		return s.failed(s.cutShort(ctx))
	case reply.Error != nil, enough:
	case len(racks) == 0:
		reply.Error = pendingf("this is committed, but no server could record it, so a restore of the managers would undo it: " +
			"start a server, or run `causeway managers backup`")
	case !slices.Contains(savedByOneRack, c.Op) && !s.switchesOnlyServersOf(racks, c):
		reply.Error = pendingf("this is committed, but only one rack could record it, so a restore of the managers without that rack would undo it: " +
			"start a server of another rack, or run `causeway managers backup`")
	}
	return reply
}

// completed has the log note a success, so that its repeats succeed too, whichever nodes are away by then.
func (s *Service) completed(ctx context.Context, c Call, reply Reply) Reply {
	if first, _ := s.answered(c); reply.Error != nil || first.Completed {
		return reply
	}
	if _, err := s.manager.Propose(ctx, &placement.Command{Completed: c.ID}); err != nil {
		return s.failed(s.cutShort(ctx))
	}
	return reply
}

var opUnfencedUnits = op[named, []int]{"unfenced-units", question}

// UnfencedUnits returns the indexes of a volume's units that may still serve a client whom a release or its access lists have shut out.
func (c *Client) UnfencedUnits(ctx context.Context, volume string) ([]int, error) {
	return do(ctx, c, opUnfencedUnits, named{volume})
}

func (s *Service) unfencedUnits(ctx context.Context, _ Call, n named) (_ []int, err error) {
	const answerWait = time.Second
	var v cluster.Volume
	var listed cluster.Epoch
	s.manager.View(func(state *placement.State) {
		v, err = findVolume(state, n.Name)
		listed = state.Listed(v.ID)
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	behind := slices.Concat(s.lackingFence(ctx, v.ID), s.uninformed(v.ID, listed))
	indexes := []int{}
	s.manager.View(func(state *placement.State) {
		for _, u := range state.UnitsOf(v.ID) {
			lags := func(server string) bool { n := state.Named(server); return n != nil && u.MayAnswer(n) }
			if slices.ContainsFunc(behind, lags) {
				indexes = append(indexes, u.ID.Index())
			}
		}
	})
	return indexes, nil
}
