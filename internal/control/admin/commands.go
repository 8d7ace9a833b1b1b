package admin

import (
	"bytes"
	"context"
	"maps"
	"net"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/consensus"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

// The log checks each command against its own state. This file only turns the API's calls into those commands.
func (s *Service) handleCommands() {
	type cmd = placement.Command
	flip := func(t toggle) *placement.Switch { return &placement.Switch{Name: t.Name, On: t.On} }

	handle(s, opCreateVolume, s.createVolume)
	handle(s, opResizeVolume, func(ctx context.Context, c Call, r resize) (Volume, error) {
		return s.commitSize(ctx, c, cmd{ResizeVolume: &placement.ResizeVolume{Name: r.Name, Size: r.Size}})
	})
	handle(s, opRenameVolume, s.renameVolume)
	handle(s, opSetLimit, s.setLimit)
	handle(s, opSetCopies, s.setCopies)
	s.handleAccess()
	s.handleGroups()

	s.handleDrains()
	commit(s, opRebalance, func(t toggle) cmd { return cmd{Rebalance: flip(t)} })
	commit(s, opPauseMoves, func(t toggle) cmd { return cmd{PauseMoves: flip(t)} })
	commit(s, opApproveRack, func(t toggle) cmd { return cmd{ApproveRack: flip(t)} })
	handle(s, opRemove, s.remove)

	handle(s, opSet, s.set)
	s.handleLosses()
	handle(s, opRecover, s.recoverWithout)
	handle(s, opFinishRestore, s.finishRestore)
	handle(s, opRestoreChallenge, s.restoreChallenge)
	handle(s, opAddManager, s.addManager)
	handle(s, opRemoveManager, s.removeManager)
	handle(s, opReleaseManagers, s.releaseManagers)
}

func (s *Service) set(ctx context.Context, c Call, values settingValues) (Done, error) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if _, err := cluster.ReadSetting(name, values[name]); err != nil {
			return Done{}, err
		}
	}
	result, err := s.commit(ctx, c, placement.Command{Set: values})
	return Done{result.Epoch}, err
}

// checkNewLists refuses a new volume unless it is clear who may use it.
func (s *Service) checkNewLists(c Call, readers, writers []string, open bool) error {
	listed := len(readers)+len(writers) > 0
	listsGiven := readers != nil || writers != nil
	switch {
	case listed && open:
		return errorf(Invalid, "a volume that is open has no readers or writers: give either the lists or --open")
	case listsGiven && !listed && !open: // as by a script's unset variable
		return errorf(Invalid, "the readers and writers that were given are empty: name at least one, or give --open instead")
	case !listed && !open && !s.options.OpenVolumes && !s.repeated(c): // an earlier release may have taken it
		return errorf(Invalid, `say who may use the volume: name some --writers or --readers, `+
			`or add --open ("open": true) to let every admitted client write`)
	}
	return checkNetworks(readers, writers)
}

func (s *Service) createVolume(ctx context.Context, c Call, v NewVolume) (Volume, error) {
	if err := s.checkNewLists(c, v.Readers, v.Writers, v.Open); err != nil {
		return Volume{}, err
	}
	layout, err := s.chooseLayout(v.Size, v.UnitSize, v.Striping)
	if err != nil {
		return Volume{}, err
	}
	create := &placement.CreateVolume{Name: v.Name, Size: v.Size, UnitSize: layout.UnitSize, Stripe: layout.Stripe,
		Shared: v.Shared, Readers: v.Readers, Writers: v.Writers, Copies: v.Copies}
	return s.commitSize(ctx, c, placement.Command{CreateVolume: create})
}

func (s *Service) commitSize(ctx context.Context, c Call, cmd placement.Command) (Volume, error) {
	v, err := s.commitVolume(ctx, c, cmd)
	s.warnOfSize(&v)
	return v, err
}

func commit[Args any](s *Service, o op[Args, Done], word func(Args) placement.Command) {
	handle(s, o, func(ctx context.Context, c Call, args Args) (Done, error) {
		result, err := s.commit(ctx, c, word(args))
		return Done{result.Epoch}, err
	})
}

func changeVolume[Args any](s *Service, o op[Args, Volume], word func(Args) placement.Command) {
	handle(s, o, func(ctx context.Context, c Call, args Args) (Volume, error) {
		return s.commitVolume(ctx, c, word(args))
	})
}

// commitVolume commits a change to one volume, which is pending for as long as the volume may still be served as it was.
func (s *Service) commitVolume(ctx context.Context, c Call, cmd placement.Command) (Volume, error) {
	result, err := s.commitForGateways(ctx, c, cmd)
	if err == nil && !result.Completed && !onlyAdds(&cmd) {
		err = s.awaitInForce(ctx, &cmd, result)
	}
	if err != nil && !IsPending(err) {
		return Volume{}, err
	}
	return s.describe(result), err
}

func (s *Service) describe(result placement.Result) (v Volume) {
	s.manager.Inspect(func(e manager.Evidence) {
		v = describeVolume(e.State, result.Volume, evidence{Evidence: e}.serviceOf(result.Volume.ID))
	})
	if result.ListsUnknown {
		v.Readers, v.Writers, v.Copies = nil, nil, 0
	}
	return v
}

func (s *Service) commit(ctx context.Context, c Call, cmd placement.Command) (placement.Result, error) {
	// A name or list left empty would make a command that does nothing and succeeds.
	if bytes.Equal(cmd.Encode(), (&placement.Command{Confirmed: cmd.Confirmed}).Encode()) {
		return placement.Result{}, errorf(Invalid, "%s names nothing to act on: see docs/api.md", c.Op)
	}
	if s.manager.Revokes(c.Credential) {
		return placement.Result{}, errRevokedMeanwhile
	}
	cmd.Operator, cmd.Request, cmd.RequestKey = c.Operator, c.ID, c.Key
	if len(c.closed.volumes) > 0 && !s.repeated(c) {
		return s.proposeIfClosed(ctx, &cmd, c.closed)
	}
	return s.manager.Propose(ctx, &cmd)
}

// gatewayWait leaves the caller time to hear that its command is committed.
const gatewayWait = 10 * time.Second

// commitForGateways also waits until every reachable gateway acts on the command.
func (s *Service) commitForGateways(ctx context.Context, c Call, cmd placement.Command) (placement.Result, error) {
	result, err := s.commit(ctx, c, cmd)
	if err != nil {
		return result, err
	}
	patient, cancel := context.WithTimeout(ctx, gatewayWait)
	defer cancel()
	behind := s.manager.Unheard(patient, result.Epoch, cluster.Gateway)
	if len(behind) > 0 && patient.Err() == nil && onlyAdds(&cmd) && !result.Completed {
		behind = s.manager.UnheardUnlessDown(patient, result.Epoch)
	}
	if patient.Err() != nil && ctx.Err() == nil && len(behind) > 0 {
		return result, pendingf("this is committed, but %s may not act on it yet: wait, and see `causeway status`", someOf(behind))
	}
	return result, ctx.Err()
}

// actOnce makes a change that is not one of the log's commands, such as one of Raft's membership. That carries no call's ID, so an
// empty command follows with it. Until that commits the call has no answer, and a repeat finds nothing left to do.
func (s *Service) actOnce(ctx context.Context, c Call, change func() error) (Done, error) {
	if !s.repeated(c) {
		if err := change(); err != nil {
			return Done{}, err
		}
	}
	result, err := s.manager.Propose(ctx, &placement.Command{Operator: c.Operator, Request: c.ID, RequestKey: c.Key})
	if notedInRestore(result) {
		err = nil
	}
	return Done{result.Epoch}, err
}

func (s *Service) addManager(ctx context.Context, c Call, m newManager) (Done, error) {
	if err := pki.CheckName(m.Name); err != nil {
		return Done{}, &Error{Code: Invalid, Message: err.Error()}
	}
	if host, port, err := net.SplitHostPort(m.Addr); err != nil || host == "" || port == "" {
		return Done{}, errorf(Invalid, "%q is not host:port: give the address in the new manager's settings", m.Addr)
	}
	return s.actOnce(ctx, c, func() error {
		return s.manager.AddManager(ctx, cluster.Address{Identity: cluster.Identity{Name: m.Name}, Addr: m.Addr})
	})
}

func (s *Service) removeManager(ctx context.Context, c Call, n named) (Done, error) {
	return s.actOnce(ctx, c, func() error {
		if !slices.ContainsFunc(s.manager.Status().Members, func(m consensus.Member) bool { return m.Name == n.Name }) {
			return nil
		}
		return s.manager.RemoveManager(ctx, n.Name)
	})
}

func (s *Service) done(err error) (d Done, _ error) {
	s.manager.View(func(state *placement.State) { d.Epoch = state.Epoch() })
	return d, err
}

func (a acceptance) units() []placement.Ref {
	return each(a.Risks, func(r Risk) placement.Ref { return placement.Ref{Unit: r.Unit, Epoch: r.Epoch} })
}

func (s *Service) finishRestore(ctx context.Context, c Call, r restoration) (e Explanation, err error) {
	if err := s.checkConsent(c, r); err != nil {
		return e, err
	}
	result, err := s.manager.FinishRestore(ctx, c.ID, c.Key, c.Operator, r.Gone)
	if err == nil {
		s.manager.View(func(state *placement.State) { e, err = explain(state, Done{result.Epoch}) })
	}
	return e, err
}
