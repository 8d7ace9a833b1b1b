package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/wording"
)

// The operations that can lose data, and their dry runs. A dry run is what an
// operator consents to, so a stale one is never given, and each asks the copies
// that would be left what they hold.
var (
	opAside         = op[named, []Risk]{"aside", question}
	opUseAside      = op[acceptance, Done]{"use-aside", command}
	opDiscardAside  = op[acceptance, Done]{"discard-aside", command}
	opRecoverVolume = op[Recovery, Volume]{"recover-volume", command}
)

// Recovery states what a restore could not learn of a volume. Size, UnitSize and Stripe have no defaults.
type Recovery struct {
	Name     string `json:"name"`
	Size     int64  `json:"size"`
	UnitSize int64  `json:"unit_size"`
	Striping
	Shared bool `json:"shared"`
	// As, if set, is the volume's new name.
	As string `json:"as"`
	// Parent is the VOLUME@SNAPSHOT that a clone was made from, or "lost".
	Parent string `json:"parent,omitempty"`
}

// Aside is the dry run of UseAside and DiscardAside: it lists the quarantined copies
// on the server, and what going back to each would lose.
func (c *Client) Aside(ctx context.Context, server string) ([]Risk, error) {
	return do(ctx, c, opAside, named{server})
}

// UseAside goes back to copies that Aside listed, and quarantines those that
// have served since. It is refused while one of their volumes is in use.
func (c *Client) UseAside(ctx context.Context, server string, risks []Risk) (Done, error) {
	return do(ctx, c, opUseAside, acceptance{server, risks})
}

// DiscardAside gives up copies that Aside listed, for good.
func (c *Client) DiscardAside(ctx context.Context, server string, risks []Risk) (Done, error) {
	return do(ctx, c, opDiscardAside, acceptance{server, risks})
}

// RecoverVolume states the sizes of a volume that a restore found with no description.
func (c *Client) RecoverVolume(ctx context.Context, r Recovery) (Volume, error) {
	return do(ctx, c, opRecoverVolume, r)
}

func (s *Service) handleLosses() {
	handle(s, opOnlyCopies, s.onlyCopies)
	handle(s, opStuck, s.stuckRisks)
	handle(s, opAside, s.quarantined)
	handle(s, opAcceptLoss, s.acceptLoss)
	handle(s, opUseAside, s.useAside)
	handle(s, opDiscardAside, s.discardAside)
	handle(s, opDiskLost, s.diskLost)
	handle(s, opRecoverVolume, s.recoverVolume)
}

// offer lists the units of which a server's copy may be accepted.
type offer func(manager.Evidence, cluster.NodeID) []cluster.UnitID

func stuck(e manager.Evidence, server cluster.NodeID) []cluster.UnitID {
	return e.Planner.Stuck(server)
}

func quarantinedUnits(e manager.Evidence, server cluster.NodeID) []cluster.UnitID {
	return each(e.State.QuarantinedUnits(server), func(u *placement.Unit) cluster.UnitID { return u.ID })
}

// aboutServer shows f the leader's evidence.
func (s *Service) aboutServer(c Call, server string, f func(manager.Evidence, cluster.NodeID)) (err error) {
	s.manager.Inspect(func(e manager.Evidence) {
		var id cluster.NodeID
		if e.Planner == nil || c.stale {
			err = manager.ErrNotLeader
		} else if id, err = findServer(e.State, server); err == nil {
			f(e, id)
		}
	})
	return err
}

// risks says what accepting a server's copies would lose, and what it holds of
// them. It leaves out a unit that changed while the server was asked.
func (s *Service) risks(ctx context.Context, c Call, server string, offered offer) (risks []Risk, held map[cluster.UnitID]wire.Holding, err error) {
	var ids []cluster.UnitID
	var asked cluster.Epoch
	err = s.aboutServer(c, server, func(e manager.Evidence, id cluster.NodeID) { ids, asked = offered(e, id), e.State.Epoch() })
	if err != nil || len(ids) == 0 {
		return []Risk{}, nil, err
	}
	if held, err = s.manager.Holdings(ctx, server, ids); err != nil {
		return nil, nil, err
	}
	err = s.aboutServer(c, server, func(e manager.Evidence, id cluster.NodeID) {
		ids = slices.DeleteFunc(offered(e, id), func(u cluster.UnitID) bool { return held[u].Unit != u || e.State.Unit(u).Epoch > asked })
		risks = each(e.State.Risks(id, ids, placement.Copies{id: held}), describeRisk(e.State))
		for i, r := range risks {
			risks[i].noteQuarantine(e.State, id)
			risks[i].Loss += hiddenSnapshots(e.State, id, held[r.Unit])
			risks[i].Digest = digestOf(risks[i].Loss)
		}
	})
	return risks, held, err
}

// A unit stops waiting, with no new epoch, when its current copy comes back, and
// a stale copy stops being whole when its resync begins. The log shows neither,
// so both are checked here. Units that have changed are left to the log, which
// knows a repeat of this call from a late one.
func (s *Service) accept(ctx context.Context, c Call, a acceptance, offered offer) (Done, error) {
	accept := &placement.Accept{Server: a.Name, Units: a.units(), Closed: len(c.closed.volumes) > 0, Evict: true}
	if !s.repeated(c) {
		var err error
		if accept.Copies, err = s.agreedCopies(ctx, c, a, offered); err != nil {
			return Done{}, err
		}
	}
	result, err := s.commitForGateways(ctx, c, placement.Command{Accept: accept})
	if err != nil || result.Completed {
		return Done{result.Epoch}, err
	}
	return Done{result.Epoch}, s.awaitEviction(ctx, accept.Units, result.Epoch)
}

// awaitEviction returns nil once no connection from before an epoch can write to the volumes of some units.
func (s *Service) awaitEviction(ctx context.Context, units []placement.Ref, epoch cluster.Epoch) error {
	volumes := map[cluster.VolumeID]bool{}
	for _, ref := range units {
		volumes[ref.Unit.Volume()] = true
	}
	ids := each(units, func(ref placement.Ref) cluster.UnitID { return ref.Unit })
	behind := await(ctx, func() (servers []string) {
		for id := range volumes {
			servers = append(servers, s.uninformed(id, epoch)...)
		}
		servers = append(servers, s.manager.UninformedQuarantined(ids, epoch)...)
		slices.Sort(servers)
		return slices.Compact(servers)
	})
	if len(behind) == 0 {
		return nil
	}
	return pendingf("the copies are accepted, but neither %s nor every gateway has heard, so a client from before may still be served: "+
		"bring those back in reach, remove a gateway that is stopped, or stop the volume's clients", someOf(behind))
}

// agreedCopies returns what the server holds of each unit, unless that is no longer what the operator agreed to.
func (s *Service) agreedCopies(ctx context.Context, c Call, a acceptance, offered offer) (copies []wire.Holding, _ error) {
	risks, held, err := s.risks(ctx, c, a.Name, offered)
	if err != nil {
		return nil, err
	}
	for _, r := range a.Risks {
		h := held[r.Unit]
		h.Unit, h.Snapshots, h.Listed, h.TakesLog = r.Unit, nil, false, false // no entry has these
		copies = append(copies, h)
	}
	return copies, a.checkAgainst(risks, s.unchanged(a.Risks))
}

// unchanged leaves out the risks whose units have a new epoch. The log refuses those by itself.
func (s *Service) unchanged(risks []Risk) (same []Risk) {
	s.manager.View(func(state *placement.State) {
		same = slices.DeleteFunc(slices.Clone(risks), func(r Risk) bool {
			u := state.Unit(r.Unit)
			return u == nil || u.Epoch != r.Epoch
		})
	})
	return same
}

// diskLost always has the server's copies set aside. That it has just reported does not show that its partners
// have compared heads with it, and one of them may be on an old disk.
func (s *Service) diskLost(ctx context.Context, c Call, a acceptance) (Done, error) {
	if a.Name != "" && !s.repeated(c) {
		risks, err := s.onlyCopies(ctx, c, named{a.Name})
		if err == nil {
			err = a.checkAgainst(risks, stillListed(a.Risks, risks))
		}
		if err == nil {
			err = s.guardDisk(ctx, a.Name)
		}
		if err != nil {
			return Done{}, err
		}
	}
	result, err := s.commitGuarded(ctx, c, placement.Command{DiskLost: a.Name, Confirmed: &placement.Confirmed{Units: a.units(), KeepCopies: true}})
	return Done{result.Epoch}, err
}

func (s *Service) discardAside(ctx context.Context, c Call, a acceptance) (Done, error) {
	discard := &placement.Discard{Server: a.Name, Units: a.units()}
	if !s.repeated(c) {
		risks, err := s.quarantined(ctx, c, named{a.Name})
		if err == nil {
			err = a.checkAgainst(risks, a.Risks)
		}
		if err == nil {
			discard.Whole, err = s.guardDiscard(ctx, a.Name, each(a.Risks, func(r Risk) cluster.UnitID { return r.Unit }))
		}
		if err == nil {
			s.manager.View(func(state *placement.State) { err = state.CheckNotShownSince(discard) })
		}
		if err == nil {
			err = s.guardChoice(c, a)
		}
		if err != nil {
			return Done{}, err
		}
	}
	result, err := s.commit(ctx, c, placement.Command{Discard: discard})
	return Done{result.Epoch}, err
}

// guardChoice refuses to discard a copy for which its unit waits. The unit would go on waiting, and nothing would show why.
func (s *Service) guardChoice(c Call, a acceptance) (refusal error) {
	err := s.aboutServer(c, a.Name, func(e manager.Evidence, id cluster.NodeID) {
		offers := e.Planner.AwaitsChoice(id)
		if at := slices.IndexFunc(a.Risks, func(r Risk) bool { return offers[r.Unit] != 0 }); at >= 0 {
			unit := a.Risks[at].Unit
			refusal = fmt.Errorf("unit %s waits for a choice between the copies on %s and %s, so nothing was done: "+
				"to keep %[3]s's, run `causeway node accept-loss %[3]s` first", unit, a.Name, e.State.Name(offers[unit]))
		}
	})
	return cmp.Or(err, refusal)
}

// quarantined answers even if the server does not, since its copies must be discarded before it can be removed.
func (s *Service) quarantined(ctx context.Context, c Call, n named) (risks []Risk, err error) {
	if risks, _, err = s.risks(ctx, c, n.Name, quarantinedUnits); err == nil && len(risks) > 0 {
		return risks, nil
	}
	err = s.aboutServer(c, n.Name, func(e manager.Evidence, id cluster.NodeID) {
		risks = each(e.State.Unasked(id, quarantinedUnits(e, id)), describeRisk(e.State))
		for i := range risks {
			risks[i].noteQuarantine(e.State, id)
		}
	})
	return risks, err
}

// noteQuarantine adds how a server's copy came to be set aside, if it is.
func (r *Risk) noteQuarantine(state *placement.State, server cluster.NodeID) {
	if quarantined := state.Unit(r.Unit).QuarantinedOn(server); quarantined != nil {
		r.Second, r.Uncompared = quarantined.Second, quarantined.Uncompared
	}
}

// Data that changes under a mounted file system destroys it.
func (s *Service) useAside(ctx context.Context, c Call, a acceptance) (Done, error) {
	if err := s.guardLogs(ctx, c, a); err != nil {
		return Done{}, err
	}
	volumes := map[cluster.VolumeID]cluster.Volume{}
	s.manager.View(func(state *placement.State) {
		for _, r := range a.Risks {
			if u := state.Unit(r.Unit); u != nil && u.Epoch == r.Epoch {
				volumes[r.Unit.Volume()] = *state.Volume(r.Unit.Volume())
			}
		}
	})
	c.closed.volumes = slices.Collect(maps.Values(volumes))
	return s.accept(ctx, c, a, quarantinedUnits)
}

func (s *Service) onlyCopies(ctx context.Context, c Call, n named) (risks []Risk, _ error) {
	stale := map[cluster.NodeID][]cluster.UnitID{}
	if err := s.aboutServer(c, n.Name, func(e manager.Evidence, id cluster.NodeID) {
		for _, u := range e.State.Endangered(id) {
			for _, other := range u.StaleCopies() {
				stale[other] = append(stale[other], u.ID)
			}
		}
	}); err != nil {
		return nil, err
	}
	copies := s.manager.HoldingsOfEach(ctx, stale) // the risk says so if there is no answer
	err := s.aboutServer(c, n.Name, func(e manager.Evidence, id cluster.NodeID) {
		risks = each(e.State.OnlyCopies(id, copies), describeRisk(e.State))
	})
	return risks, err
}

func describeRisk(state *placement.State) func(placement.Risk) Risk {
	return func(r placement.Risk) Risk {
		loss := wording.Sentence(r.Loss) + archiveAdvice(state, r.Unit)
		clones := slices.Concat(slices.Collect(maps.Values(state.Clones(r.Unit.Volume())))...)
		if len(clones) > 0 {
			slices.Sort(clones)
			loss += " The volume's clones read from it too: " + words.Some(clones, len(clones)) + "."
		}
		return Risk{Unit: r.Unit, Epoch: r.Epoch, Volume: r.Volume, Offset: r.Offset, Length: r.Length, Loss: loss, Digest: digestOf(loss),
			Striping: stripingOf(r.Stripe), Primary: state.Name(state.Unit(r.Unit).Primary), InTrash: inTrash(state, r.Unit)}
	}
}

func inTrash(state *placement.State, u cluster.UnitID) bool {
	live := state.VolumeNamed(volumeName(state, u))
	return live == nil || live.ID != u.Volume()
}

// volumeLabel tells a volume in the trash from one that has taken its name.
func volumeLabel(state *placement.State, u cluster.UnitID) string {
	if inTrash(state, u) {
		return volumeName(state, u) + " (in the trash)"
	}
	return volumeName(state, u)
}

func unitsOfVolumes(state *placement.State, units []*placement.Unit) string {
	names := slices.Compact(each(units, func(u *placement.Unit) string { return volumeLabel(state, u.ID) }))
	return words.Count(len(units), "unit") + " of " + words.Some(first(names), len(names))
}

// noteLosses adds what is left of accepted losses and of restores.
func (s *Status) noteLosses(state *placement.State, quarantined quarantinedData) {
	for _, n := range state.Nodes() {
		if spares := state.UnitsWith(n.ID, placement.SpareCopy); len(spares) > 0 {
			s.Notes = append(s.Notes, fmt.Sprintf("%s keeps a spare of %s, which moved while on one copy. It is freed once a server in another rack has a current copy too.", n.Name, unitsOfVolumes(state, spares)))
		}
		s.Notes = append(s.Notes, quarantineNotes(state, n, quarantined)...)
	}
	if units := state.Incomplete(); len(units) > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("An incomplete copy was accepted for %s: what it lacked gives I/O errors, unless it has been written since.", unitsOfVolumes(state, units)))
	}
	if units := bereft(state); len(units) > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("A parent's data was lost for %s: what they inherit of that gives I/O errors, unless it has been written since.", unitsOfVolumes(state, units)))
	}
	for _, v := range state.Volumes() {
		if v.SizesUnknown {
			s.Waits = append(s.Waits, Wait{Units: v.Units(), Command: fmt.Sprintf("causeway volume recover %s --size SIZE --unit-size SIZE --stripe SIZE", v.Name),
				Reason: fmt.Sprintf("A restore found volume %s on disks that do not describe it, so it is not served until its sizes are stated.", v.Name)})
		}
	}
}
