package copies

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// One page for each unit takes the returning server's port 12 s, which is longer than a deputy may be silent.
func TestManyUnitsAreRelievedThroughANarrowPortAndAnAwaitedOneFirst(t *testing.T) {
	const units, logged, port = 300, 240 << 10, 2 << 20
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 2}, unitsOf("v", units), func(s *sim.Story) {
		relievable := func() (indexes []int) {
			all, err := s.Admin().Placement(s.Context(), "v")
			s.Must(err)
			for i, u := range all {
				if slices.Equal(u.Copies, []string{"s1", "s2"}) && u.Deputy == "s3" {
					indexes = append(indexes, i)
				}
			}
			return indexes
		}
		c, data := s.Connect("w1", "g1"), bytes.Repeat([]byte{'2'}, logged)
		s.Isolate(true, "s2")
		s.Await("the deputies", func() bool { return len(relievable()) > units/4 })
		time.Sleep(time.Second)
		shared := relievable()
		for _, i := range shared {
			s.Must(c.Write(data, int64(i)*sim.MiB))
		}
		s.Must(s.Throttle("s2", port))
		s.Must(s.Stop("s1", true))
		time.Sleep(verdictTime)
		s.Isolate(false, "s2")
		s.Await("the first relief", func() bool { return len(relievable()) < len(shared) })

		waiting := relievable()
		s.Within(6*time.Second, "a read of the last unit", func() { s.ExpectAt(c, map[int64]byte{int64(waiting[len(waiting)-1]) * sim.MiB: '2'}) })
		if len(relievable()) < len(shared)/4 {
			s.Errorf("only %d of %d units were served after the awaited one", len(relievable()), len(shared))
		}
		s.AwaitWithin(sim.Deadline, "every relief", func() bool { return len(relievable()) == 0 })
		for _, i := range shared {
			s.ExpectAt(c, map[int64]byte{int64(i)*sim.MiB + logged - 4096: '2'})
		}
	})
}

// awayWithLogs cuts s2 off, and writes to each of its units that has a deputy. It returns those units' offsets.
func awayWithLogs(s *sim.Story, logged int) (offsets []int64) {
	isLogged := func(u admin.Unit) bool { return u.Deputy != "" && u.Copies[1] == "s2" }
	lacksDeputy := func(u admin.Unit) bool { return slices.Contains(u.Copies, "s2") && !isLogged(u) }
	c, data := s.Connect("w1", "g1"), bytes.Repeat([]byte{'2'}, logged)
	s.Isolate(true, "s2")
	for i, u := range unitsOfV(s) {
		if slices.Contains(u.Copies, "s2") {
			offsets = append(offsets, int64(i)*sim.MiB)
			s.Must(c.Write(data, int64(i)*sim.MiB))
		}
	}
	s.Await("the deputies", func() bool { return !slices.ContainsFunc(unitsOfV(s), lacksDeputy) })
	return offsets
}

func TestThePagesOfAllDeputiesTogetherDoNotPileUpBeforeASlowDisk(t *testing.T) {
	const servers, logged = 6, 240 << 10
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: servers, Gateways: 2}, unitsOf("v", 450), func(s *sim.Story) {
		offsets := awayWithLogs(s, logged)
		time.Sleep(15 * time.Second) // until the primaries have let their recent writes go
		s.Must(s.Throttle("s2", 50<<20))
		s.Isolate(false, "s2")
		s.Await("the first page", func() bool { return s.Copied("s2") > 0 })
		s.Disk("s2").HangSyncs(true)
		before := s.Copied("s2")
		time.Sleep(3 * time.Second)
		const unstored, flying = 8 * sim.MiB, (servers - 1) * 6 * logged
		if taken := s.Copied("s2") - before; taken > unstored+flying+sim.MiB {
			s.Errorf("%d of %d MiB wait for the disk", taken/sim.MiB, len(offsets)*logged/sim.MiB)
		}
		s.Disk("s2").HangSyncs(false)
		s.AwaitWithin(2*time.Minute, "every return", func() bool { return s.Status().Units.Degraded == 0 })
	})
}

// Each entry has every gateway look at all its waiting requests.
func TestManyReliefsShareEntries(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 2}, unitsOf("v", 1500), func(s *sim.Story) {
		awayWithLogs(s, 8<<10)
		s.Must(s.Throttle("s2", 8<<20))
		s.Must(s.Stop("s1", true))
		time.Sleep(verdictTime)
		s.Await("the units to wait", func() bool { return s.Status().Units.Unavailable > 0 })
		s.Isolate(false, "s2")
		s.AwaitWithin(sim.Deadline, "every relief", func() bool { return s.Status().Units.Unavailable == 0 })
		decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{All: true})
		s.Must(err)
		var entries, units int
		for _, d := range decisions {
			if strings.Contains(d.Reason, "applied a deputy's log") {
				entries, units = entries+1, units+d.UnitCount
			}
		}
		if s.Logf("%d reliefs took %d entries", units, entries); units < 400 || entries > units/3 {
			s.Error("that is too many entries")
		}
	})
}
