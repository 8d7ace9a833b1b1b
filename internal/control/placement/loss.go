package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/fact"
)

// Risk is one unit's part in a command that can lose data.
type Risk struct {
	Ref
	Volume string
	// Offset and Length reach from the unit's first byte in the volume to its last. With a Stripe, it has only its runs there.
	Offset, Length int64
	Stripe         cluster.Stripe
	// Loss is what may be lost.
	Loss fact.Fact
}

func (s *State) risk(u *Unit, loss fact.Fact) Risk {
	v := s.volumes[u.ID.Volume()]
	first, last := v.span(u)
	return Risk{u.Ref(), v.Name, first, last + 1 - first, v.Stripe, loss}
}

func (r *Risk) fact() fact.Fact {
	f := fact.Fact{Kind: fact.RangeAtRisk, Name: r.Volume, Offset: r.Offset, Size: r.Length, Cause: &r.Loss}
	if r.Stripe.Run != 0 {
		f.Kind, f.UnitSize, f.Count = fact.RunsAtRisk, r.Stripe.Run, r.Stripe.Width
	}
	return f
}

// Copies is what servers have said that they hold, by server and unit.
type Copies map[cluster.NodeID]map[cluster.UnitID]wire.Holding

// incomplete reports whether a copy lacks data from any time, and not only the
// latest writes. A copy has a head only once it has been filled. One with no
// head and no chunks is whole only if it is current, and nothing shows that the unit was ever written.
func (u *Unit) incomplete(server cluster.NodeID, h wire.Holding) bool {
	return h.Head == cluster.Head{} && !h.Mixed && (!h.Empty || !u.Current(server) || u.Floor != cluster.Head{} || u.Accepted != 0 || u.Lost || u.Lacking)
}

// lacks says what an incomplete copy holds, or is nil if the copy is whole or was not asked about.
func (s *State) lacks(u *Unit, server cluster.NodeID, copies Copies) *fact.Fact {
	switch h, asked := copies[server][u.ID]; {
	case !asked || !u.incomplete(server, h):
		return nil
	case h.Empty:
		return &fact.Fact{Kind: fact.CopyEmpty, Name: s.Name(server)}
	default:
		return &fact.Fact{Kind: fact.CopyIncomplete, Name: s.Name(server), Size: min(h.Chunks*cluster.ChunkSize, u.Size)}
	}
}

// OnlyCopies is the dry run of DiskLost: the units that the server endangers. copies has what their stale copies hold.
func (s *State) OnlyCopies(server cluster.NodeID, copies Copies) []Risk {
	var held, others []Risk // the log's refusals name the first, so this order stays
	for _, u := range s.Endangered(server) {
		risk := s.risk(u, s.lossWithout(u, server, copies))
		if u.DutyOf(server).Has(Holding) {
			held = append(held, risk)
		} else {
			others = append(others, risk)
		}
	}
	return append(held, others...)
}

// lossWithout says what an endangered unit may lose with a server's disk.
func (s *State) lossWithout(u *Unit, server cluster.NodeID, copies Copies) fact.Fact {
	loss := fact.Fact{Name: s.Name(server)}
	switch logMayServe := s.LogMayServe(u) && !u.Deputy.MayBeShort; {
	case u.onlyOn(server) && logMayServe:
		loss.Kind, loss.Cause = fact.RisksOnlyCopy, &fact.Fact{Kind: fact.CopyNeedsLog, Name: s.Name(u.Secondary), Other: s.Name(u.Deputy.Server)}
	case u.onlyOn(server):
		loss.Kind, loss.Cause = fact.RisksOnlyCopy, s.staleCopy(u, copies)
	case u.DeputyIs(server):
		loss.Kind, loss.Other = fact.RisksLastLog, s.Name(u.Primary)
	case server == u.Secondary && logMayServe:
		loss.Kind, loss.Other = fact.RisksLogsCopy, s.Name(u.Deputy.Server)
	case !u.DutyOf(server).Has(MayHaveLastWrites &^ ClosedLog):
		loss.Kind, loss.Other = fact.RisksClosedLog, s.Name(u.Primary)
	default:
		loss.Kind, loss.Other = fact.RisksLastAtHand, s.Name(u.Other(server))
	}
	return loss
}

// onlyOn reports whether the server has the only current copy. One that is Lost counts: a failed disk may yet come back.
func (u *Unit) onlyOn(server cluster.NodeID) bool { return u.Degraded && u.Primary == server }

// staleCopy says what is left of a unit without its primary: the newest whole copy, if any has answered.
func (s *State) staleCopy(u *Unit, copies Copies) *fact.Fact {
	for _, id := range u.StaleCopies() {
		if _, asked := copies[id][u.ID]; asked && s.lacks(u, id, copies) == nil {
			return &fact.Fact{Kind: fact.CopyStale, Name: s.Name(id)}
		}
	}
	return cmp.Or(s.lacks(u, u.Secondary, copies), &fact.Fact{Kind: fact.CopyUnknown, Name: s.Name(u.Secondary)})
}

// Risks is the dry run of Accept. policy.Planner.Stuck chooses the units, or
// Quarantine does. copies has what the server holds of them.
func (s *State) Risks(server cluster.NodeID, units []cluster.UnitID, copies Copies) []Risk {
	return s.risks(server, units, copies, Format)
}

// risks words them as the entries of a format do.
func (s *State) risks(server cluster.NodeID, units []cluster.UnitID, copies Copies, format byte) []Risk {
	released := format < 5
	var risks []Risk
	for _, id := range units {
		u := s.Unit(id)
		if u == nil || s.acceptable(u, server) != nil {
			continue
		}
		h, asked := copies[server][id] // it was not in formats 1 and 2, whose decisions keep their words
		loss := fact.Fact{Name: s.Name(server), Other: s.Name(u.Other(server)), Cause: s.lacks(u, server, copies)}
		switch {
		case loss.Cause != nil:
			loss.Kind = fact.RisksIncomplete
		case h.Mixed:
			loss.Kind = fact.RisksMixed
		case asked && u.Current(server) && u.Outrun() != 0 && format >= 9: // the floor is that disk's head, which no client need have seen
			loss.Kind, loss.Other = fact.RisksOutrun, s.Name(u.Outrun())
		case asked && u.Current(server) && format >= 9 && s.MayHaveForked(u) != 0:
			loss.Kind = fact.RisksBypassedLog
		case asked && u.Current(server) && h.Head.Compare(u.Floor) < 0:
			loss.Kind = fact.RisksKnownWrites
		case s.doubt(u, server) != "":
			loss.Kind = s.doubt(u, server)
		case u.Current(server) && !u.Lacking && s.learnerAhead(u) != 0:
			loss.Kind, loss.Other = fact.RisksOldManagers, s.Name(s.learnerAhead(u))
		case u.QuarantinedOn(server) != nil:
			loss.Kind, loss.Other = fact.RisksGoingBack, s.Name(u.Primary)
		case !u.Degraded:
			loss.Kind = fact.RisksOldDisk
		case u.Stale(server) && (released || !asked || !u.LostInRestore()): // after a restore, Primary only fills the place
			loss.Kind, loss.On = fact.RisksWritesAlone, u.CopyCount() > cluster.MinCopies
		case asked && u.Incomplete && !released:
			loss.Kind = fact.RisksStillIncomplete
		case asked:
			loss.Kind = fact.RisksLaterWrites
		case server == u.Primary:
			loss.Kind = fact.RisksStaleCopy
		default:
			loss.Kind = fact.RisksEverything
		}
		if u.HasDeputy() && u.MayLackLogged(server) && format >= 9 {
			loss = fact.Fact{Kind: fact.RisksEndsLog, Name: s.Name(server), Other: s.Name(u.Deputy.Server), Cause: new(loss)}
		}
		if asked && !h.Empty && s.needsFormerParent(u, server, h) && !s.isReadable(s.Volume(id.Volume()).Flattened.From) {
			loss = fact.Fact{Kind: fact.RisksLostParent, Cause: new(loss)}
		}
		risks = append(risks, s.risk(u, loss))
	}
	return risks
}

// Unasked is Risks for copies that are set aside on a server which cannot be asked.
func (s *State) Unasked(server cluster.NodeID, units []cluster.UnitID) (risks []Risk) {
	for _, id := range units {
		risks = append(risks, s.risk(s.Unit(id), fact.Fact{Kind: fact.RisksUnknown, Name: s.Name(server)}))
	}
	return risks
}

// CheckNotShownSince refuses a Discard if one of its copies has shown its head since the dry run.
// The operator then chose without knowing that the copy may have writes which its unit lacks.
func (s *State) CheckNotShownSince(c *Discard) error {
	n := s.Named(c.Server)
	for _, ref := range c.Units {
		u := s.Unit(ref.Unit)
		if n == nil || u == nil {
			continue
		}
		if quarantined := u.QuarantinedOn(n.ID); quarantined != nil && quarantined.Shown > ref.Epoch {
			return errChanged(ref.Unit)
		}
	}
	return nil
}

func (s *State) acceptable(u *Unit, server cluster.NodeID) error {
	n := s.Node(server)
	switch {
	case n == nil || n.Role != cluster.Server || n.Removed:
		return errors.New("only a server's copy can be accepted")
	case n.DiskLost:
		return fmt.Errorf("%s's disk is lost: start it on a working disk first, or accept another server", n.Name)
	case !u.HasCopy(server) && u.QuarantinedOn(server) == nil && !u.Lost:
		return fmt.Errorf("%s has no copy of unit %s: accept %s", n.Name, u.ID, strings.Join(s.Names(u.Copies()), " or "))
	}
	return nil
}

func (t *txn) accept(a *Accept) error {
	n, err := t.server(a.Server)
	if err != nil {
		return err
	}
	if len(a.Units) == 0 {
		return fmt.Errorf("no unit waits for a decision about %s's copies: see `causeway status`", n.Name)
	}
	var ids []cluster.UnitID
	for _, ref := range a.Units {
		u := t.at(ref)
		if u == nil {
			return errChanged(ref.Unit)
		}
		if err := t.acceptable(u, n.ID); err != nil {
			return err
		}
		ids = append(ids, u.ID)
	}
	ids = distinct(ids)
	volumes := t.volumesOfUnits(ids)
	if err := t.guardAccept6(a, n.ID); err != nil {
		return err
	}
	if a.Closed {
		if err := t.checkClosed(volumes); err != nil {
			return err
		}
	}
	for _, v := range volumes {
		if a.Evict {
			v.Ownership.Owner = nil // or it could return, as after a lost connection
		}
		if a.Closed || a.Evict {
			t.takeBack(v)
		}
	}
	t.doubtSnapshots(volumes, a)
	t.rejoinParents(a, n.ID)
	held := map[cluster.UnitID]wire.Holding{}
	for _, h := range a.Copies {
		held[h.Unit] = h
	}
	d := Decision{Action: ActionAccept, Servers: []string{n.Name},
		Fact: fact.Fact{Kind: fact.Accepted, Name: n.Name, Count: len(ids)}}
	for _, r := range t.risks(n.ID, ids[:min(len(ids), namedVolumes)], Copies{n.ID: held}, t.cmd.format) {
		d.Details = append(d.Details, r.fact())
	}
	servers := t.placer()
	for _, id := range ids {
		u := t.Unit(id)
		t.edit(u, func() {
			u.keepSpares()
			t.spareRollback(u, n.ID, held[id])
			t.keepDeclared(u)
			switch h, asked := held[id]; {
			case asked:
				incomplete := u.incompleteWith(n.ID, h)
				inUse, lostAt := t.inUse(u, n.ID, h), t.lostAt(u, n.ID, h)
				t.quarantineFor(u, n, servers)
				u.Incomplete, u.InUse, u.LostAt = incomplete, 0, lostAt
				if incomplete && !t.before(5) {
					u.InUse = inUse
				}
			case !u.HasCopy(n.ID): // it takes the place of the copy in its own rack, or else of the lost one
				at := slices.IndexFunc(u.Copies(), func(id cluster.NodeID) bool { return t.Node(id).Rack == n.Rack })
				u.Replace(u.Copies()[max(at, 0)], n.ID)
			}
			u.degradeOnto(n.ID)
			u.Lost, u.Lacking, u.LostBoot, u.Floor, u.Accepted = false, false, 0, cluster.Head{}, t.p.Epoch
			u.StandIns, u.Side = nil, nil
			if a.Closed || a.Evict {
				u.Swapped = t.p.Epoch
			}
			if u.Target != 0 {
				t.endMove(u)
			}
		})
	}
	t.decide(d)
	return nil
}

func (t *txn) declareDiskLost(name string) error {
	n, err := t.server(name)
	if err != nil {
		return err
	}
	d := Decision{Action: ActionDiskLost, Servers: []string{name},
		Fact: fact.Fact{Kind: fact.DiskDeclaredLost, Name: name}}
	onlyAbsent := t.cmd.Confirmed != nil && t.cmd.Confirmed.OnlyAbsent && !t.before(9)
	if n.DiskLost && !n.Failed { // a declaration from before a gap does not show that the server stayed away in a lost end
		n.OnlyAbsent = n.OnlyAbsent && onlyAbsent
		t.setMayBeAhead(n, false)
		t.decide(d)
		return nil
	}
	only, confirmed := 0, map[Ref]bool{}
	if c := t.cmd.Confirmed; c != nil {
		for _, ref := range c.Units {
			confirmed[ref] = true
		}
	}
	for _, r := range t.OnlyCopies(n.ID, nil) {
		if u := t.Unit(r.Unit); u.onlyOn(n.ID) {
			only++
		} else if duty := u.DutyOf(n.ID); t.before(4) || !duty.Has(Holding|SetAside) && (t.before(9) || !duty.Has(DeputyLog)) {
			continue // its dry run did not list this one, or only the leader checks it
		}
		if t.cmd.Confirmed != nil && !confirmed[r.Ref] {
			return errChanged(r.Unit)
		}
		// Only an earlier release's leader leaves KeepCopies out. A later one has asked the copies, and refused by itself.
		running := t.cmd.Confirmed != nil && !t.cmd.Confirmed.KeepCopies && !n.Failed
		if err := t.guardVolume(t.volumes[r.Unit.Volume()]); err != nil && running {
			return err
		}
	}
	if only > 0 {
		d.Details = append(d.Details, fact.Fact{Kind: fact.HadOnlyCopies, Count: only})
	}
	n.OnlyAbsent = onlyAbsent
	t.giveUpDisk(n)
	if kept := t.loseDisk(n, t.cmd.Confirmed != nil && t.cmd.Confirmed.KeepCopies); kept > 0 {
		d.Details = append(d.Details, fact.Fact{Kind: fact.KeptInQuarantine, Count: kept})
	}
	t.decide(d)
	return nil
}
