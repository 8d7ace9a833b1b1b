package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// expectCounted checks the story's one unit every second for a while, in the status and in its volume's counts.
func expectCounted(s *sim.Story, unavailable, unknown int, because string) {
	s.Helper()
	for range 10 {
		status := s.Status()
		v, err := s.Admin().Volume(s.Context(), "v")
		s.Must(err)
		explained := because == "" || slices.ContainsFunc(status.Outages, func(o admin.Outage) bool { return strings.Contains(o.Reason, because) })
		for _, counts := range []admin.UnitCounts{status.Units, v.Units} {
			if counts.Unavailable != unavailable || counts.Unknown != unknown || !explained {
				s.Fatalf("the counts are %+v and the outages %+v, want %d unavailable and %d unknown, because of %q", counts, status.Outages, unavailable, unknown, because)
			}
		}
		time.Sleep(time.Second)
	}
}

func TestUnavailableCountsAUnitWithNoWorkingDisk(t *testing.T) {
	t.Parallel()
	for name, kind := range map[string]chaos.Kind{"failed": chaos.FailDisk, "hung": chaos.HangDisk} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				s.Must(s.BreakDisk(s.A, kind, true))
				s.Must(s.BreakDisk(s.B, kind, true))
				sim.StartWrite(s, c, '2')
				time.Sleep(6 * time.Second)
				expectCounted(s, 1, 0, "")
				time.Sleep(time.Minute) // the client has given up
				expectCounted(s, 1, 0, "disk")
			})
		})
	}
}

// No client sends anything, so only the gateways' tests of their routes can tell.
func TestUnavailableCountsIdleUnits(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cut                  func(s *sim.Story, on bool)
		unavailable, unknown int
		because              string
	}{
		"a link with a detour":        {func(s *sim.Story, on bool) { s.CutBetween(on, []string{"g1"}, []string{s.A}) }, 0, 0, ""},
		"a fenced gateway":            {func(s *sim.Story, on bool) { s.CutBetween(on, []string{"g1"}, s.Named("s")) }, 0, 0, ""},
		"one disk hung":               {func(s *sim.Story, on bool) { s.Disk(s.A).HangSyncs(on) }, 0, 0, ""},
		"both disks hung":             {func(s *sim.Story, on bool) { s.Disk(s.A).HangSyncs(on); s.Disk(s.B).HangSyncs(on) }, 1, 0, "disk"},
		"one copy gone":               {func(s *sim.Story, on bool) { s.Isolate(on, s.A) }, 0, 0, ""},
		"one gateway gone":            {func(s *sim.Story, on bool) { s.Isolate(on, "g1") }, 0, 0, ""},
		"every gateway gone":          {func(s *sim.Story, on bool) { s.Isolate(on, s.Named("g")...) }, 1, -1, "g1-3"},
		"nobody reaches the managers": {func(s *sim.Story, on bool) { s.Isolate(on, s.Named("m")...) }, 1, 1, "no reports"},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c.cut(s, true)
				if c.because == "disk" { // an idle disk is found hung only by its next probe
					time.Sleep(20 * time.Second)
				} else if c.unavailable > 0 {
					time.Sleep(8 * time.Second)
				}
				if c.unknown < 0 { // whether they are down depends on the verdict
					c.unknown = s.Status().Units.Unknown
				}
				expectCounted(s, c.unavailable, c.unknown, c.because)
				expectCounted(s, c.unavailable, c.unknown, c.because)
				c.cut(s, false)
				time.Sleep(8 * time.Second)
				expectCounted(s, 0, 0, "")
			})
		})
	}
}

// A gateway that nobody reaches may be giving its clients errors.
func TestUnavailableCountsAClientOfALostGateway(t *testing.T) {
	t.Parallel()
	for name, writes := range map[string]bool{"a writer": true, "a reader": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				use := func(gateway string) *nbdclient.Client {
					c := s.Connect("w1", gateway)
					if writes {
						s.Write(c, '1')
					}
					time.Sleep(2 * time.Second)
					return c
				}
				c := use("g1")
				s.Isolate(true, "g1")
				s.ExpectUnavailable(c)
				expectCounted(s, 1, 1, "connected to g1")
				c.Close()
				c = use("g2")
				if !writes { // this may as well be a second client on that host
					expectCounted(s, 1, 1, "connected to g1")
					s.Isolate(false, "g1")
					time.Sleep(8 * time.Second)
				}
				expectCounted(s, 0, 0, "")
				c.Disconnect(s.Context())
				expectCounted(s, 0, 0, "")
			})
		})
	}
}

func TestUnavailableCountsAReaderThatConnectedJustBeforeTheCut(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		time.Sleep(2 * time.Second)
		c := s.Connect("w1", "g1")
		time.Sleep(20 * time.Millisecond)
		s.Isolate(true, "g1")
		s.ExpectUnavailable(c)
		expectCounted(s, 1, 1, "connected to g1")
	})
}

// The log lists no readers, and managers that have restarted have lost the gateway's last report.
func TestUnavailableIsUnknownIfNoManagerRemembersALostGateway(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Isolate(true, "g1")
		s.Restart(s.Named("m")...)
		s.ExpectUnavailable(c)
		expectCounted(s, 1, 1, "g1, which is down")
		s.Isolate(false, "g1")
		time.Sleep(8 * time.Second)
		expectCounted(s, 0, 0, "")
	})
}

// The primary and the gateways still get their reports out, but no approval can reach them. Each
// gateway gives the write back at once, so only the attach knows how long it has waited.
func TestUnavailableCountsARequestThatIsStuckInAnAttach(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		time.Sleep(2 * time.Second)
		deaf := append(s.Named("g"), s.A)
		s.Isolate(true, deaf...)
		for _, name := range deaf {
			s.EachManager(func(m string) error { return s.Cut([][2]string{{name, m}}, false) })
		}
		sim.StartWrite(s, c, '2')
		time.Sleep(8 * time.Second)
		expectCounted(s, 1, 0, "have waited")
	})
}

func TestUnavailableIsUnknownWithoutALeader(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Must(s.Stop("m3", true))
		s.Restart(slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == "m3" })...)
		if status := s.Status(); !status.Stale || status.Units.Unavailable != 1 || status.Units.Unknown != 1 {
			s.Errorf("the status is stale: %v, and the counts are %+v", status.Stale, status.Units)
		}
	})
}
