package writes

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In these stories a client with an old cache, or an old write, sends just what a sound one would.
// Both are refused, but for the two that the fault model leaves out.

func expectReadOnly(s *sim.Story, c *nbdclient.Client) {
	s.Helper()
	if !c.Info().ReadOnly {
		s.Fatal("an outdated client was offered a writable export")
	}
}

// A migration's source and target send the same.
func TestAWriteGivenUpOnALaterConnectionNeverLandsOnAnEarlierOnes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		earlier := s.Connect("w1", "g1")
		later, conn := s.SlowConnect("w1", "g1")
		conn.Latency = 5 * time.Second
		late := s.Begin(later, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('x')})
		time.Sleep(time.Second)
		s.Write(earlier, '1')
		s.ExpectHungUpOn(later, late())
		s.Expect(earlier, '1')
	})
}

// The first guest's own return sends the same.
func TestASecondGuestWithNoStartNeverTakesTheVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Write(s.OpenToOwn(s.Dial("w1", "g1")), '1')
		s.Restart("g1")
		_, err := s.OpenExport(s.Dial("w2", "g2"), "v/guest/own")
		s.ExpectRefusal(err, "VOLUME/TAG/own/START")
		expectReadOnly(s, s.Boot(s.Dial("w2", "g2"), "second"))
	})
}

// A program that is run twice sends the same.
func TestAClientThatKeepsItsCachePastAGoodbyeIsOutdated(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		c.Disconnect(s.Context())
		s.TakeTurn('2')
		expectReadOnly(s, s.Open(dial))
	})
}

// A tool that is run twice sends the same.
func TestAnUntaggedClientThatKeepsItsCachePastAGoodbyeIsOutdated(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Untagged(s.Dial("w1", "g1"))
		s.Write(c, '1')
		c.Disconnect(s.Context())
		s.TakeTurn('2')
		expectReadOnly(s, s.Reopen(c))
	})
}

func TestAClientThatHasOnlyReadIsOutdatedPastItsGoodbye(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Expect(c, 0)
		c.Disconnect(s.Context())
		s.TakeTurn('2')
		expectReadOnly(s, s.Open(dial))
	})
}

func TestAClientComesAndGoesForAsLongAsNoOtherWrites(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		for b := range byte(3) {
			c := s.Open(dial)
			s.Write(c, b)
			c.Disconnect(s.Context())
			s.Open(dial).Disconnect(s.Context())
			s.Connect("w2", "g2").Disconnect(s.Context())
		}
		s.Readmit(s.Volume().Outdated[0])
		s.TakeTurn('3')
	})
}

// The package's unit for nbd-client names each of its starts.
func TestMountsTakeTurnsAndOutliveTheirGatewaysWithNoOperator(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint("shared: ", shared), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				s.Write(s.Tagged(s.Dial("w1", "g1"), "w1/wait/lost"), '1')
				s.Must(s.Kill("g1"))
				for i, host := range []string{"w1", "w2", "w1", "w2"} {
					c := s.Tagged(s.Dial(host, "g2"), fmt.Sprint(host, "/wait/", i))
					s.Write(c, '2')
					c.Disconnect(s.Context())
				}
				if v := s.Volume(); len(v.Outdated)+len(v.Away) > 0 {
					s.Errorf("%q are outdated, and %q away", v.Outdated, v.Away)
				}
			})
		})
	}
}

// A new program sends the same.
func TestAClientBehindAForkingRelayIsKnownAgain(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		s.Connect("w1+b", "w1").Close()
		s.TakeTurn('1')
		expectReadOnly(s, s.Connect("w1+c", "w1"))
		s.Readmit("w1")
		s.Write(s.Connect("w1+d", "w1"), '2')
	})
}

// Another host's tool sends the same, beside a reader that is still there.
func TestAnUntaggedClientThatMovesBehindAProxyIsKnownAgain(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Untagged(s.Dial("w1", "g1"))
		s.TakeTurn('1')
		expectReadOnly(s, s.Untagged(s.Dial("w3", "g1")))
	})
}

// A saved guest keeps its start.
func TestASavedGuestIsOutdatedByAnotherWithItsTag(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		for _, start := range []string{"saved", "other"} {
			c := s.Boot(s.Dial("w1", "g1"), start)
			s.Write(c, '1')
			c.Disconnect(s.Context())
		}
		expectReadOnly(s, s.Boot(s.Dial("w1", "g1"), "saved"))
		s.Write(s.Boot(s.Dial("w1", "g1"), "third"), '2')
	})
}

// One guest that is saved and resumed twice sends the same.
func TestASavedGuestThatTakesANewStartIsOutdatedByAnotherWithItsTag(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		for _, start := range []string{"saved", "other"} {
			c := s.Boot(s.Dial("w1", "g1"), start)
			s.Write(c, '1')
			c.Disconnect(s.Context())
		}
		resumed := s.Boot(s.Dial("w1", "g1"), "resumed")
		known.Bug(s.T, known.Always, !resumed.Info().ReadOnly, "a saved guest got a writable export after another with its tag had written")
	})
}

// No server has heard of the fence, so only the earlier connection's gateway can stop its write.
func TestASiblingThatWasFoundIdleWritesNoMore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		earlier, later := s.Connect("w1", "g1"), s.Connect("w1", "g2")
		s.Isolate(true, s.A, s.B)
		written := s.Begin(later, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('1')})
		time.Sleep(time.Second)
		s.Within(100*time.Millisecond, "the refusal", func() { s.ExpectHungUpOn(earlier, earlier.Write(sim.BlockOf('2'), 0)) })
		s.Isolate(false, s.A, s.B)
		s.Must(written())
		s.Expect(later, '1')
	})
}

// The unit has not heard that the earliest connection is fenced, and nor has its gateway.
func TestAWriteGivenUpOnAThirdConnectionNeverLandsOnAFencedOnes(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		_, detach := s.Socket("w1")
		defer detach()
		_, detachTwin := s.Socket("w1+b")
		defer detachTwin()
		earliest := s.Connect("w9", "w1+b")
		s.Write(earliest, '0')
		s.Isolate(true, "g1", s.A, s.B)
		second := s.Connect("w9", "w1")
		s.ExpectHungUpOn(second, second.Write(sim.BlockOf('x'), 0))
		third, conn := s.SlowConnect("w9", "w1")
		conn.Latency = 5 * time.Second
		late := s.Begin(third, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('x')})
		s.Write(earliest, '1')
		s.Isolate(false, "g1", s.A, s.B)
		s.ExpectHungUpOn(third, late())
		fourth := s.Reopen(third)
		s.Expect(fourth, '1')
		s.Write(fourth, '2')
	})
}

// It is not the connection's first write, and its other units are served throughout.
func TestAWriteToAUnitThatStillServesAFencedSiblingWaitsAndIsHungUpOn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 1 << 20, Shared: true}, func(s *sim.Story) {
		far := -1
		s.View(func(state *placement.State) {
			far = slices.IndexFunc(state.UnitsOf(state.VolumeNamed("v").ID), func(u *placement.Unit) bool {
				return !u.Holds(state.Named(s.A).ID) && !u.Holds(state.Named(s.B).ID)
			})
		})
		earliest := s.Connect("w1", "g1")
		s.Write(earliest, '0')
		s.Isolate(true, "g1", s.A, s.B)
		third := s.TakeOverAt(s.Connect("w1", "g2"), 'f', int64(far)<<20)
		held := s.Begin(third, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('x')})
		time.Sleep(time.Second)
		s.Must(third.Write(sim.BlockOf('g'), int64(far)<<20))
		s.Write(earliest, '1')
		s.Isolate(false, "g1", s.A, s.B)
		s.ExpectHungUpOn(third, held())
		fourth := s.Reopen(third)
		s.Expect(fourth, '1')
		s.Write(fourth, '2')
	})
}

// No server's answer comes within a handshake.
func TestAClientLeavesADeadGatewayThoughEveryLinkIsSlow(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '0')
		s.Must(s.Kill("g1"))
		s.Slowly(100*time.Millisecond, func() {
			for range 5 {
				if s.Connect("w1", "g2").Write(sim.BlockOf('1'), 0) == nil {
					return
				}
				time.Sleep(time.Second)
			}
			s.Error("every connection was hung up on")
		})
	})
}
