package placement

import (
	"cmp"
	"slices"
	"testing"

	"causeway/internal/cluster"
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
			s.after[half[0]].Holdings[i].Generation = s.p.Generation + 1
		}
	}
	return s
}

// offers restores with all the servers, and returns whose copy status offers for each unit.
func (s *sides) offers() (servers []string) {
	s.restore(s.Snapshot(), s.after)
	for _, id := range s.units {
		u := s.Unit(id)
		if !u.Lost || !u.Holds(s.Named("s1").ID) {
			s.t.Errorf("the unit is %+v", u)
		}
		servers = append(servers, s.Name(cmp.Or(u.NewestAside(), u.Secondary)))
	}
	return servers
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
	got := s.offers()
	known.Bug(t, known.Always, got[0] != got[1], "the offers mix the two sides")
}

// s2 has accepted the second unit, which moved its head, and has written nothing.
func TestASideThatOnlyAcceptedAUnitIsNotOfferedOverTheOneThatWroteIt(t *testing.T) {
	s := newSides(t, "s1")
	first, second := &s.after["s1"].Holdings[0], &s.after["s1"].Holdings[1]
	second.Head, second.Generation = first.Head, first.Generation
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
	earlier := s.after
	s.after = s.disks() // with the third restore's catalogs, and the same data
	for _, server := range []string{"s1", "s2"} {
		for i, h := range earlier[server].Holdings {
			s.after.write(server, h.Unit, h.Head)
			s.after[server].Holdings[i].Generation = h.Generation
		}
	}
	got := s.offers()
	known.Bug(t, known.Always, got[0] != got[1], "the offers mix the two sides")
}

// s1 has written the first unit, and trimmed all of the second. s2 has written nothing.
func TestTheOnlySideThatWroteIsOfferedThoughItEmptiedAUnit(t *testing.T) {
	s := newSides(t, "s1")
	first, second := &s.after["s1"].Holdings[0], &s.after["s1"].Holdings[1]
	second.Head, second.Generation = first.Head, first.Generation
	second.Empty, second.Chunks, second.End = true, 0, 0
	s.restore(s.Snapshot(), s.after)
	u := s.Unit(s.units[1])
	known.Bug(t, known.Always, !u.Lost && s.Name(u.Primary) == "s2", "the trimmed unit is served from the other side")
}

// Both sides have written, s1 with the later generation. Then s2's side is restored again by itself.
func TestASideThatWasRestoredTwiceIsStillOfferedThroughout(t *testing.T) {
	s := newSides(t, "s1", "s2")
	s.after["s1"].Holdings[0].Generation += 1 << 40
	s.must(s.beginRestore(s.Snapshot(), s.after, "s1", "s3"))
	earlier, later := s.after["s2"], s.disks()
	s.after["s2"], s.after["s4"] = later["s2"], later["s4"]
	for i, h := range earlier.Holdings {
		s.after.write("s2", h.Unit, h.Head)
		s.after["s2"].Holdings[i].Generation = h.Generation
	}
	got := s.offers()
	known.Bug(t, known.Always, got[0] != got[1], "the offers mix the two sides")
}
