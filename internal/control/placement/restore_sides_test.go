package placement

import (
	"cmp"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
)

// sides is a volume of two units. After opposite restores s1 and s2 each have a copy of both, and s2's epochs are the higher.
type sides struct {
	*fixture
	units []cluster.UnitID
	after disks
}

// newSides has s1 accept the first unit alone, and s2 the second. On the servers in writers, a client then writes that unit.
func newSides(t *testing.T, writers ...string) *sides {
	s := &sides{fixture: newFixture(t, 2, 2, 0), after: disks{}}
	for _, u := range s.UnitsOf(s.must(create("v", 2)).Volume.ID) {
		s.units = append(s.units, u.ID)
	}
	s.must(s.start("s3", "other3"))
	s.must(s.start("s4", "other4"))
	backup, before, base := s.Snapshot(), s.disks(), cluster.Head{Epoch: s.Epoch(), Seq: 1}
	for _, id := range s.units {
		before.write("s1", id, base)
		before.write("s2", id, base)
	}
	halves := [][]string{{"s1", "s3"}, {"s2", "s4"}}
	for i, half := range halves {
		finish := s.beginRestore(backup, before, halves[1-i]...)
		finish.Rebuild.Leap = cluster.Epoch(i) * MaxLeap / 2
		s.must(finish)
		s.must(Command{Accept: &Accept{Server: half[0], Units: []Ref{s.Unit(s.units[i]).Ref()}}})
		s.after[half[0]], s.after[half[1]] = s.disks()[half[0]], s.disks()[half[1]]
		s.after.write(half[0], s.units[1-i], base)
		s.after.write(half[0], s.units[i], cluster.Head{Epoch: s.Epoch(), Seq: 5})
		if slices.Contains(writers, half[0]) {
			h := &s.after[half[0]].Holdings[i]
			h.Generation, h.Written = s.p.Generation+1, s.p.Generation+1
		}
	}
	return s
}

// offers restores with all the servers, and returns whose copy status offers for each unit, or "" for none.
func (s *sides) offers() (servers []string) {
	s.restore(s.Snapshot(), s.after)
	for _, id := range s.units {
		u := s.Unit(id)
		if !u.Lost || !u.Holds(s.Named("s1").ID) {
			s.t.Errorf("the unit is %+v", u)
		}
		offer := cmp.Or(u.NewestAside(), u.Secondary)
		if u.Side != nil {
			chosen, _ := s.SideCopies(u)
			offer = cmp.Or(chosen...)
		}
		servers = append(servers, s.Name(offer))
	}
	return servers
}

func (s *sides) expectOffers(want ...string) {
	s.t.Helper()
	if got := s.offers(); !slices.Equal(got, want) {
		s.t.Errorf("the offers are %q, want %q", got, want)
	}
}

// saveCatalogs gives some servers the catalogs of the present log, and leaves their data as it is.
func (s *sides) saveCatalogs(servers ...string) {
	for _, server := range servers {
		earlier := s.after[server]
		s.after[server] = s.disks()[server]
		for i := range s.after[server].Holdings {
			h := &s.after[server].Holdings[i]
			if at := slices.IndexFunc(earlier.Holdings, func(o wire.Holding) bool { return o.Unit == h.Unit }); at >= 0 {
				o := earlier.Holdings[at]
				h.Head, h.Generation, h.Written, h.Empty, h.Chunks, h.End = o.Head, o.Generation, o.Written, o.Empty, o.Chunks, o.End
			}
		}
	}
}

func TestAVolumeThatBothSidesWroteIsOfferedFromOne(t *testing.T) {
	if got := newSides(t, "s1", "s2").offers(); !slices.Equal(got, []string{"s2", "s2"}) {
		t.Errorf("the offers are %v", got)
	}
}

func TestAUnitIsOfferedFromTheOnlySideThatWroteItsVolume(t *testing.T) {
	if got := newSides(t, "s1").offers(); got[0] != "s1" {
		t.Errorf("the offers are %v", got)
	}
}

func TestAVolumeIsOfferedFromOneSideThoughThatLacksAUnit(t *testing.T) {
	s := newSides(t, "s1", "s2")
	lacking := &s.after["s2"].Holdings[0]
	lacking.Head, lacking.Empty, lacking.Chunks, lacking.End = cluster.Head{}, true, 0, 0
	s.expectOffers("", "s2")
	s.saveCatalogs("s1", "s2", "s3", "s4")
	s.expectOffers("", "s2")
}

// s2 has accepted the second unit, which moved its head, and has written nothing.
func TestASideThatOnlyAcceptedAUnitIsNotOfferedOverTheOneThatWroteIt(t *testing.T) {
	s := newSides(t, "s1")
	first, second := &s.after["s1"].Holdings[0], &s.after["s1"].Holdings[1]
	second.Head, second.Generation, second.Written = first.Head, first.Generation, first.Written
	if got := s.offers(); !slices.Equal(got, []string{"s1", "s1"}) {
		t.Errorf("the offers are %v", got)
	}
}

func TestAFourthRestoreStillOffersOneSide(t *testing.T) {
	s := newSides(t, "s1", "s2")
	s.after["s1"].Holdings[0].Head.Epoch++ // the unit had another record after its acceptance, as a resync gives it
	if got := s.offers(); got[0] != got[1] {
		t.Fatalf("the third restore offers %v", got)
	}
	s.saveCatalogs("s1", "s2", "s3", "s4")
	s.expectOffers("s2", "s2")
}

// The third restore sees nothing of s1's write, since it gives s1 up. The fourth has s1 again.
func TestARivalThatReturnsAfterTheChoiceIsNotOffered(t *testing.T) {
	s := newSides(t, "s1", "s2")
	s.after["s3"].Catalog.Volumes = s.after["s1"].Catalog.Volumes
	s.restore(s.Snapshot(), s.after, "s1")
	s.saveCatalogs("s2", "s3", "s4")
	if got := s.offers(); got[0] == "s1" || got[1] != "s2" {
		t.Errorf("the offers are %q", got)
	}
}

// The operator takes the side that was not offered, and a client writes there before any catalog has been saved.
func TestARecordedSideIsNotOfferedOverLaterWrites(t *testing.T) {
	s := newSides(t, "s1", "s2")
	s.expectOffers("s2", "s2")
	s.saveCatalogs("s1", "s2", "s3", "s4")
	backup := s.Snapshot()
	s.must(Command{Accept: &Accept{Server: "s1", Units: []Ref{s.Unit(s.units[0]).Ref()}}})
	s.after.write("s1", s.units[0], cluster.Head{Epoch: s.Epoch(), Seq: 1})
	s.restore(backup, s.after, "s4")
	if u := s.Unit(s.units[0]); u.Side != nil {
		t.Errorf("the unit is offered from %v", u.Side.Servers)
	}
}

// s1 has written the first unit, and trimmed all of the second. s2 has written nothing.
func TestTheOnlySideThatWroteIsOfferedThoughItEmptiedAUnit(t *testing.T) {
	s := newSides(t, "s1")
	first, second := &s.after["s1"].Holdings[0], &s.after["s1"].Holdings[1]
	second.Head, second.Generation, second.Written = first.Head, first.Generation, first.Written
	second.Empty, second.Chunks, second.End = true, 0, 0
	s.expectOffers("s1", "s1")
	s.saveCatalogs("s1", "s2", "s3", "s4")
	s.expectOffers("s1", "s1")
}

// Both sides have written, s1 with the later generation. Then s2's side is restored again by itself.
func TestASideThatWasRestoredTwiceIsStillOfferedThroughout(t *testing.T) {
	s := newSides(t, "s1", "s2")
	s.after["s1"].Holdings[0].Generation += 1 << 40
	s.after["s1"].Holdings[0].Written += 1 << 40
	s.must(s.beginRestore(s.Snapshot(), s.after, "s1", "s3"))
	s.saveCatalogs("s2", "s4")
	s.expectOffers("s2", "s2")
}

// The third restore gives up the writing side's first server. The second has only the side's earlier writes.
func TestANewerCopyOfTheChosenSideIsOfferedWhenItReturns(t *testing.T) {
	for current, stale := range map[string]string{"s1": "s3", "s2": "s4"} {
		s := newSides(t, current)
		s.after[stale].Catalog.Volumes = s.after[current].Catalog.Volumes
		for i := range s.after[current].Holdings {
			h := &s.after[current].Holdings[i]
			h.Head.Epoch, h.Generation, h.Written = s.after[current].Catalog.Epoch, s.p.Generation+1, s.p.Generation+1
		}
		s.after[stale].Holdings = slices.Clone(s.after[current].Holdings)
		for i := range s.after[current].Holdings {
			s.after[current].Holdings[i].Head.Seq++
		}
		s.restore(s.Snapshot(), s.after, current)
		if side := s.Unit(s.units[0]).Side; side == nil || !slices.Equal(side.Servers, []string{stale}) {
			t.Fatalf("without %s the side is %+v", current, side)
		}
		s.saveCatalogs(slices.DeleteFunc([]string{"s1", "s2", "s3", "s4"}, func(name string) bool { return name == current })...)
		s.expectOffers(current, current)
		s.saveCatalogs("s1", "s2", "s3", "s4")
		s.expectOffers(current, current)
	}
}

// The lower side accepted an empty copy of a unit that it lacked, and a client read that.
func TestARivalsEmptyCopyThatWasOnlyReadIsNoData(t *testing.T) {
	s := newSides(t)
	read := &s.after["s1"].Holdings[0]
	read.Empty, read.Chunks, read.End, read.Generation = true, 0, 0, s.p.Generation+1
	s.restore(s.Snapshot(), s.after)
	if u := s.Unit(s.units[0]); u.Side != nil || u.AsideOn(s.Named("s1").ID) != nil {
		t.Errorf("the unit is %+v", u)
	}
}

func TestTheOnlyOneOfThreeSidesThatWroteIsOffered(t *testing.T) {
	thirds := [][]string{{"s1", "s4"}, {"s2", "s5"}, {"s3", "s6"}}
	for _, writer := range []string{"s1", "s2", "s3"} {
		s := &sides{fixture: newFixture(t, 2, 2, 0), after: disks{}}
		id := s.UnitsOf(s.must(create("v", 1)).Volume.ID)[0].ID
		for _, name := range []string{"s3", "s4", "s5", "s6"} {
			s.must(s.start(name, "other"+name))
		}
		backup, before, base := s.Snapshot(), s.disks(), cluster.Head{Epoch: s.Epoch(), Seq: 1}
		before.write("s1", id, base)
		before.write("s2", id, base)
		for i, third := range thirds {
			finish := s.beginRestore(backup, before, slices.Concat(thirds[(i+1)%3], thirds[(i+2)%3])...)
			finish.Rebuild.Leap = cluster.Epoch(i) * MaxLeap / 3
			s.must(finish)
			s.must(Command{Accept: &Accept{Server: third[0], Units: []Ref{s.Unit(id).Ref()}}})
			s.after[third[0]], s.after[third[1]] = s.disks()[third[0]], s.disks()[third[1]]
			s.after.write(third[0], id, cluster.Head{Epoch: s.Epoch(), Seq: 5})
			if h := &s.after[third[0]].Holdings[0]; third[0] == writer {
				h.Generation, h.Written = s.p.Generation+1, s.p.Generation+1
			}
		}
		s.units = []cluster.UnitID{id}
		s.expectOffers(writer)
	}
}

// Two servers have the writing side's copy. The first is put back to a snapshot before a fourth restore.
func TestAServerOfTheChosenSideThatWasPutBackIsNotOffered(t *testing.T) {
	s := newSides(t, "s1")
	s.after["s3"].Catalog.Volumes = s.after["s1"].Catalog.Volumes
	for i := range s.after["s1"].Holdings {
		h := &s.after["s1"].Holdings[i]
		h.Head.Epoch, h.Generation, h.Written = s.after["s1"].Catalog.Epoch, s.p.Generation+1, s.p.Generation+1
		h.Head.Seq++
	}
	s.after["s3"].Holdings = slices.Clone(s.after["s1"].Holdings)
	s.expectOffers("s1", "s1")
	s.saveCatalogs("s1", "s2", "s3", "s4")
	for i := range s.after["s1"].Holdings {
		s.after["s1"].Holdings[i].Head.Seq--
	}
	s.expectOffers("s3", "s3")
	if side := s.Unit(s.units[0]).Side; !slices.Equal(side.Servers, []string{"s3"}) {
		t.Errorf("while s3 is away, the offer would pass to the rest of %v", side.Servers)
	}
}

// The side's only server has an old disk during a fourth restore, and its right one during a fifth.
func TestTheRightDiskOfTheChosenSideIsOfferedWhenItReturns(t *testing.T) {
	s := newSides(t, "s1")
	if got := s.offers(); got[0] != "s1" {
		t.Fatalf("the offers are %v", got)
	}
	s.saveCatalogs("s1", "s2", "s3", "s4")
	s.after["s1"].Holdings[0].Head.Seq--
	s.offers()
	s.saveCatalogs("s1", "s2", "s3", "s4")
	s.after["s1"].Holdings[0].Head.Seq++
	known.Bug(t, known.Always, s.offers()[0] == "", "nothing is offered")
}

// Nobody has written. The higher side lacked the second unit, and accepted an empty copy.
func TestASidesEmptyCopyIsNotOfferedOverTheOthersWholeOne(t *testing.T) {
	s := newSides(t)
	empty := &s.after["s2"].Holdings[1]
	empty.Empty, empty.Chunks, empty.End, empty.Standing.Incomplete = true, 0, 0, true
	known.Bug(t, known.Always, s.offers()[1] == "s2", "the empty copy is offered")
}

func TestASidesOnlyServerIsNotOfferedOnceItsDiskIsEmpty(t *testing.T) {
	s := newSides(t, "s1")
	if got := s.offers(); got[0] != "s1" {
		t.Fatalf("the offers are %v", got)
	}
	join := s.start("s1", s.Named("s1").Rack)
	join.Join.Earlier = nil
	s.must(join)
	chosen, _ := s.SideCopies(s.Unit(s.units[0]))
	known.Bug(t, known.Always, len(chosen) > 0, "the empty disk is offered")
}
