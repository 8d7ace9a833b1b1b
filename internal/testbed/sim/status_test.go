package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
)

func (s *story) cutBetween(on bool, some, others []string) {
	for _, a := range some {
		for _, b := range others {
			s.must(s.Cut([][2]string{{a, b}, {b, a}}, on))
		}
	}
}

// expectCounted checks the story's one unit every second for a while, in the status and in its volume's counts.
func (s *story) expectCounted(unavailable, unknown int, because string) {
	s.Helper()
	for range 10 {
		status := s.status()
		v, err := s.Admin().Volume(s.Context(), "v")
		s.must(err)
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
	for name, kind := range map[string]chaos.Kind{"failed": chaos.FailDisk, "hung": chaos.HangDisk} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				s.must(s.BreakDisk(s.a, kind, true))
				s.must(s.BreakDisk(s.b, kind, true))
				startWrite(s, c, '2')
				time.Sleep(6 * time.Second)
				s.expectCounted(1, 0, "")
				time.Sleep(time.Minute) // the client has given up
				s.expectCounted(1, 0, "disk")
			})
		})
	}
}

// No client sends anything, so only the gateways' tests of their routes can tell.
func TestUnavailableCountsIdleUnits(t *testing.T) {
	for name, c := range map[string]struct {
		cut                  func(s *story, on bool)
		unavailable, unknown int
		because              string
	}{
		"a link with a detour":        {func(s *story, on bool) { s.cutBetween(on, []string{"g1"}, []string{s.a}) }, 0, 0, ""},
		"a fenced gateway":            {func(s *story, on bool) { s.cutBetween(on, []string{"g1"}, s.named("s")) }, 0, 0, ""},
		"one disk hung":               {func(s *story, on bool) { s.Disk(s.a).HangSyncs(on) }, 0, 0, ""},
		"both disks hung":             {func(s *story, on bool) { s.Disk(s.a).HangSyncs(on); s.Disk(s.b).HangSyncs(on) }, 1, 0, "disk"},
		"one copy gone":               {func(s *story, on bool) { s.isolate(on, s.a) }, 0, 0, ""},
		"one gateway gone":            {func(s *story, on bool) { s.isolate(on, "g1") }, 0, 0, ""},
		"every gateway gone":          {func(s *story, on bool) { s.isolate(on, s.named("g")...) }, 1, -1, "g1-3"},
		"nobody reaches the managers": {func(s *story, on bool) { s.isolate(on, s.named("m")...) }, 1, 1, "no reports"},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c.cut(s, true)
				if c.because == "disk" { // an idle disk is found hung only by its next probe
					time.Sleep(20 * time.Second)
				} else if c.unavailable > 0 {
					time.Sleep(8 * time.Second)
				}
				if c.unknown < 0 { // whether they are down depends on the verdict
					c.unknown = s.status().Units.Unknown
				}
				s.expectCounted(c.unavailable, c.unknown, c.because)
				s.expectCounted(c.unavailable, c.unknown, c.because)
				c.cut(s, false)
				time.Sleep(8 * time.Second)
				s.expectCounted(0, 0, "")
			})
		})
	}
}

// A gateway that nobody reaches may be giving its clients errors.
func TestUnavailableCountsAClientOfALostGateway(t *testing.T) {
	for name, writes := range map[string]bool{"a writer": true, "a reader": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				use := func(gateway string) *nbdclient.Client {
					c := s.connect("w1", gateway)
					if writes {
						s.write(c, '1')
					}
					time.Sleep(2 * time.Second)
					return c
				}
				c := use("g1")
				s.isolate(true, "g1")
				s.expectUnavailable(c)
				s.expectCounted(1, 1, "connected to g1")
				c.Close()
				c = use("g2")
				if !writes { // this may as well be a second client on that host
					s.expectCounted(1, 1, "connected to g1")
					s.isolate(false, "g1")
					time.Sleep(8 * time.Second)
				}
				s.expectCounted(0, 0, "")
				c.Disconnect(s.Context())
				s.expectCounted(0, 0, "")
			})
		})
	}
}

func TestUnavailableCountsAReaderThatConnectedJustBeforeTheCut(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		time.Sleep(2 * time.Second)
		c := s.connect("w1", "g1")
		time.Sleep(20 * time.Millisecond)
		s.isolate(true, "g1")
		s.expectUnavailable(c)
		s.expectCounted(1, 1, "connected to g1")
	})
}

// The log lists no readers, and managers that have restarted have lost the gateway's last report.
func TestUnavailableIsUnknownIfNoManagerRemembersALostGateway(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.isolate(true, "g1")
		s.restart(s.named("m")...)
		s.expectUnavailable(c)
		s.expectCounted(1, 1, "g1, which is down")
		s.isolate(false, "g1")
		time.Sleep(8 * time.Second)
		s.expectCounted(0, 0, "")
	})
}

// The primary and the gateways still get their reports out, but no approval can reach them. Each
// gateway gives the write back at once, so only the attach knows how long it has waited.
func TestUnavailableCountsARequestThatIsStuckInAnAttach(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		time.Sleep(2 * time.Second)
		deaf := append(s.named("g"), s.a)
		s.isolate(true, deaf...)
		for _, name := range deaf {
			s.eachManager(func(m string) error { return s.Cut([][2]string{{name, m}}, false) })
		}
		startWrite(s, c, '2')
		time.Sleep(8 * time.Second)
		s.expectCounted(1, 0, "have waited")
	})
}

func TestUnavailableIsUnknownWithoutALeader(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.must(s.Stop("m3", true))
		s.restart(slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return name == "m3" })...)
		if status := s.status(); !status.Stale || status.Units.Unavailable != 1 || status.Units.Unknown != 1 {
			s.Errorf("the status is stale: %v, and the counts are %+v", status.Stale, status.Units)
		}
	})
}

// compareCounts holds the counts of unavailable units against a steady pattern. A client
// that the graph shuts out must show in them, and nothing may if every node reaches every other.
func (s *story) compareCounts(g graph, clients []*steadyClient, shutOut func(*steadyClient) bool) {
	volumes, err := s.Admin().Volumes(s.Context())
	s.must(err)
	connected := len(g.reached(g.nodes[0])) == len(g.nodes)
	for _, v := range volumes {
		c := clients[slices.IndexFunc(clients, func(c *steadyClient) bool { return c.volume == v.Name })]
		if shutOut(c) && v.Units.Unavailable == 0 {
			s.Errorf("%s has no unit unavailable, and cannot be served through %v", v.Name, c.gateways)
		} else if connected && v.Units.Unavailable > 0 {
			s.Errorf("the counts of %s are %+v, though every node reaches every other: %+v", v.Name, v.Units, s.status().Outages)
		}
	}
}
