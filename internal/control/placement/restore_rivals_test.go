package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

// sides is a unit that was written after each of two restores, which gave up each other's servers.
type sides struct {
	*fixture
	unit cluster.UnitID
	// halves has each side's servers, the one with its copy first.
	halves  [2][]string
	backups map[string][]byte
	after   disks
}

func newSides(t *testing.T, leaps [2]cluster.Epoch, then func(f *fixture, side int)) *sides {
	f, u := withOneUnit(t, 2, 4)
	s := &sides{fixture: f, unit: u.ID, backups: map[string][]byte{"before both": f.Snapshot()}, after: disks{}}
	s.halves[0] = f.Names([]cluster.NodeID{u.Primary, f.neighbour(u.Secondary).ID})
	s.halves[1] = f.Names([]cluster.NodeID{u.Secondary, f.neighbour(u.Primary).ID})
	before := f.disks()
	for _, half := range s.halves {
		before.write(half[0], u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	}
	for i, half := range s.halves {
		q := f.hear(s.backups["before both"], before, s.halves[1-i]...)
		q.Leap = leaps[i]
		f.must(f.finish(q))
		f.order(Command{Accept: &Accept{Server: half[0], Units: []Ref{f.Unit(u.ID).Ref()}}})
		then(f, i)
		s.backups[fmt.Sprint("of side ", i)] = f.Snapshot()
		for _, server := range half {
			s.after[server] = f.disks()[server]
			if f.Unit(u.ID) != nil {
				s.after.write(server, u.ID, cluster.Head{Epoch: f.Unit(u.ID).Epoch, Seq: uint64(5 + i)})
			}
		}
	}
	return s
}

func (s *sides) advice(side int) string {
	return "`--gone " + strings.Join(slices.Sorted(slices.Values(s.halves[1-side])), ",") + "`"
}

// offersOnly reports whether the unit has a side's copy and no other. It has only that one, and servers are gone, so it waits.
func (s *sides) offersOnly(side int) bool {
	u := s.Unit(s.unit)
	return u.Lost && s.Name(u.Secondary) == s.halves[side][0] && len(u.Quarantined) == 0 && u.Floor.Seq == uint64(5+side)
}

var bothOrders = [][2]cluster.Epoch{{0, MaxLeap / 2}, {MaxLeap / 2, 0}, {0, 1}}

func TestARestoreRefusesTheDisksOfOppositeRestoresAndFollowsEither(t *testing.T) {
	for _, leaps := range bothOrders {
		for side := range 2 {
			s := newSides(t, leaps, func(f *fixture, side int) { f.allow(fmt.Sprint("w", side)) })
			for from, backup := range s.backups {
				t.Run(fmt.Sprint(leaps, " side ", side, ", a backup ", from), func(t *testing.T) {
					s.t = t
					q := s.hear(backup, s.after)
					s.refuse(s.finish(q), s.advice(side))
					q.Gone = s.halves[1-side] // they still run
					s.must(s.finish(q))
					u := s.Unit(s.unit)
					if !s.offersOnly(side) {
						t.Errorf("the unit is %+v", u)
					}
					if v := s.VolumeNamed("v"); !slices.Equal(v.Writers, []string{fmt.Sprint("w", side)}) {
						t.Errorf("the writers are %v", v.Writers)
					}
					rival := s.restart(s.Named(q.Gone[0]).ID)
					rival.Join.Cluster = s.Cluster()
					s.refuse(rival, "was not seen")
				})
			}
			s.t = t
		}
	}
}

func TestTheSideThatWasGivenUpStaysARival(t *testing.T) {
	for _, leaps := range bothOrders {
		s := newSides(t, leaps, func(*fixture, int) {})
		s.restore(s.backups["before both"], s.after, s.halves[1]...)
		for _, server := range s.halves[0] {
			s.after[server] = s.disks()[server]
		}
		s.refuse(s.beginRestore(s.Snapshot(), s.after), s.advice(0))
	}
}

func TestADeletionOnOneSideSparesTheOthersData(t *testing.T) {
	for _, leaps := range bothOrders {
		s := newSides(t, leaps, func(f *fixture, side int) {
			if side == 1 {
				f.order(Command{DeleteVolume: "v"})
			}
		})
		for from, backup := range s.backups {
			s.refuse(s.beginRestore(backup, s.after), s.advice(0))
			s.restore(backup, s.after, s.halves[1]...)
			if u := s.Unit(s.unit); s.Destroyed(s.unit.Volume()) || u == nil || !s.offersOnly(0) {
				t.Errorf("from a backup %s, the unit is %+v", from, u)
			}
		}
	}
}

func TestADiskFromAnEarlierRestoreOfTheSameLineIsNoRival(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup, away := f.Snapshot(), f.neighbour(u.Primary).Name
	f.restore(backup, f.disks())
	first := f.disks()
	f.restore(backup, first, away)
	f.restore(backup, f.disks(), away)
	d := f.disks()
	d[away] = first[away]
	f.restore(backup, d)
	if f.Named(away).DiskLost {
		t.Error("its disk was left out")
	}
}

// b302a5a5 merged the sides, and could leave a unit waiting with an offer of one.
func TestAUnitThatWaitsSinceAMergeIsStillMarkedAfterARestore(t *testing.T) {
	f, u := withOneUnit(t, 2, 4)
	backup := f.Snapshot()
	f.restore(backup, f.disks(), f.Name(u.Primary))
	f.Unit(u.ID).Side = &cluster.Side{}
	f.restore(backup, f.disks())
	if now := f.Unit(u.ID); !now.Lost || now.Side == nil {
		t.Errorf("the unit is %+v", now)
	}
}
