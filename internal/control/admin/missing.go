package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var (
	opSources = op[named, []Risk]{"sources", question}
	opGiveUp  = op[acceptance, Done]{"give-up", command}
)

// Missing is a unit whose copies lack blocks that could not be read when they were made.
type Missing struct {
	Volume string `json:"volume"`
	Index  int    `json:"index"`
	// Bytes is the most that one of its current copies lacks, and On names those that lack any.
	Bytes int64    `json:"bytes"`
	On    []string `json:"on"`
	// KeptOn lists the servers that the unit has left, which keep their copies until the blocks are had.
	KeptOn []string `json:"kept_on"`
	// Next is the next step, in a sentence.
	Next string `json:"next"`

	unit cluster.UnitID
}

// Sources is the dry run of GiveUp: it lists the copies that the server keeps for blocks that others are missing.
func (c *Client) Sources(ctx context.Context, server string) ([]Risk, error) {
	return do(ctx, c, opSources, named{server})
}

// GiveUp deletes the copies that Sources listed. It is refused if any of them has changed since.
func (c *Client) GiveUp(ctx context.Context, server string, risks []Risk) (Done, error) {
	return do(ctx, c, opGiveUp, acceptance{Name: server, Risks: risks})
}

func (s *Service) handleMissing() {
	inspect(s, opSources, sources)
	handle(s, opGiveUp, s.giveUp)
}

func (s *Service) giveUp(ctx context.Context, c Call, a acceptance) (_ Done, err error) {
	if !s.repeated(c) {
		var risks []Risk
		s.manager.Inspect(func(e manager.Evidence) { risks, err = sources(evidence{Evidence: e}, named{a.Name}) })
		if err == nil {
			err = a.checkAgainst(risks, s.unchanged(a.Risks))
		}
		if err != nil {
			return Done{}, err
		}
	}
	result, err := s.commit(ctx, c, placement.Command{GiveUp: &placement.GiveUp{Server: a.Name, Units: a.units()}})
	return Done{result.Epoch}, err
}

func sources(e evidence, n named) ([]Risk, error) {
	if e.stale {
		return nil, manager.ErrNotLeader
	}
	id, err := findServer(e.State, n.Name)
	if err != nil {
		return nil, err
	}
	missing := e.missingByUnit()
	return each(e.State.SourceRisks(id, func(u *placement.Unit) fact.Fact {
		if m := missing[u.ID]; m.Bytes > 0 {
			return fact.Fact{Kind: fact.BlocksMissing, Count: int(m.Bytes / cluster.BlockSize), Names: m.On}
		}
		return fact.Fact{Kind: fact.BlocksUnreported}
	}), describeRisk(e.State)), nil
}

// missingByUnit joins the servers' last reports with the sources that the log keeps.
func (e evidence) missingByUnit() map[cluster.UnitID]*Missing {
	all := map[cluster.UnitID]*Missing{}
	of := func(u *placement.Unit) *Missing {
		if all[u.ID] == nil {
			all[u.ID] = &Missing{Volume: volumeName(e.State, u.ID), Index: u.ID.Index(), On: []string{}, KeptOn: e.State.Names(u.Sources), unit: u.ID}
		}
		return all[u.ID]
	}
	for _, n := range e.State.Nodes() {
		for _, u := range e.State.UnitsWith(n.ID, placement.SourceCopy) {
			of(u)
		}
		if report, _ := e.Matrix.Latest(n.ID); report != nil {
			for _, short := range report.Status.Missing {
				if u := e.State.Unit(short.Unit); u != nil && u.Current(n.ID) {
					m := of(u)
					m.Bytes, m.On = max(m.Bytes, short.Bytes), append(m.On, n.Name)
				}
			}
		}
	}
	return all
}

// countMissing lists first the units that lack most.
func (s *Status) countMissing(e evidence) {
	var all []*Missing
	for _, m := range e.missingByUnit() {
		all = append(all, m)
		s.MissingBytes += m.Bytes
	}
	slices.SortFunc(all, func(a, b *Missing) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.unit, b.unit)) })
	s.Units.Missing = len(all)
	s.noteDamaged(e)
	s.Missing = each(first(all), func(m *Missing) Missing {
		m.Next = e.nextForMissing(m)
		return *m
	})
}

func (e evidence) nextForMissing(m *Missing) string {
	const fetched = "They are fetched once %s can read them: check its disk, and that it runs. "
	if len(m.KeptOn) > 0 {
		return fmt.Sprintf(fetched+"If it never will, `causeway node give-up %s` deletes the copy that it keeps for them.", words.And(m.KeptOn), m.KeptOn[0])
	}
	u := e.State.Unit(m.unit)
	if len(u.Quarantined) > 0 {
		return fmt.Sprintf("They are fetched if a quarantined copy, on %s, has them unchanged and can read them: bring it back, and discard nothing until then. "+
			"Failing that, write those blocks again from a backup.", e.State.List(u.Retained()))
	}
	for _, id := range u.Copies() {
		if name := e.State.Name(id); !slices.Contains(m.On, name) {
			return fmt.Sprintf(fetched+"If it never will, write those blocks again from a backup.", name)
		}
	}
	if u.CopyCount() > cluster.MinCopies {
		return "Every copy lacks blocks, and no other is kept. Those that none has give I/O errors: write them again from a backup."
	}
	return "The copies all lack blocks, and no other is kept. Those that none has give I/O errors: write them again from a backup."
}

// noteDamaged names the servers that keep the files of a damaged store, or blocks that a resync has overwritten.
func (s *Status) noteDamaged(e evidence) {
	for _, n := range e.State.Nodes() {
		report, _ := e.Matrix.Latest(n.ID)
		if n.Removed {
			continue
		}
		if n.KeptFiles || report != nil && report.Status.Kept {
			s.Notes = append(s.Notes, fmt.Sprintf("%s keeps a stale copy's blocks, which no current copy could read, as kept-* in its directory. They may be old. "+
				"To put them back, see docs/runbook.md#bad-blocks. To give them up, delete them.", n.Name))
		}
		if report != nil && report.Status.Damaged {
			s.Notes = append(s.Notes, fmt.Sprintf("%s keeps the files of a store that would not open, as damaged-* in its directory. They go once its units are whole "+
				"without them. If a unit waits or has lost data, they may have it: see docs/disk-format.md#damage. To give them up, delete them.", n.Name))
		}
	}
}
