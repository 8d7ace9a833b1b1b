package copies

import (
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// returnUnderAVerdict has B given up, and answer again while the verdict stands.
func returnUnderAVerdict(s *sim.Story) {
	c := s.Connect("w1", "g1")
	s.Write(c, '1')
	time.Sleep(3 * verdictTime)
	s.Must(s.Pause(s.B, true))
	s.Write(c, '2')
	time.Sleep(200 * time.Millisecond)
	s.Must(s.Pause(s.B, false))
	time.Sleep(400 * time.Millisecond)
}

func TestIdleUnitsDoNotPollAServerThatIsBack(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		const polling = 100 << 10 // a padded probe at each tick comes to over twice this, and the routine ones to a seventh
		returnUnderAVerdict(s)
		before := s.Net.Sent(s.A, s.B)
		time.Sleep(500 * time.Millisecond)
		if len(s.Status().Verdicts) == 0 {
			s.Fatal("the verdict has gone already")
		}
		if sent := s.Net.Sent(s.A, s.B) - before; sent > polling {
			s.Errorf("the survivor sent %d bytes in half a second", sent)
		}
	})
}

// No second verdict tells them.
func TestIdleUnitsGoOnWithoutAServerThatIsLostAgainUnderItsVerdict(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		returnUnderAVerdict(s)
		s.Must(s.Stop(s.B, true))
		time.Sleep(verdictTime + lastingAbsence)
		if u, verdicts := unitCounts(s), s.Decided("mark-down"); u.Degraded != idleUnits || verdicts != 1 {
			s.Errorf("after %d verdicts the units are %+v", verdicts, u)
		}
	})
}

// Its partner hears of the new process, and sends its Opens, while the server still waits for its records.
func TestIdleUnitsDoNotKeepAskingAServerThatIsSlowToStart(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		s.Write(s.Connect("w1", "g1"), '1')
		time.Sleep(3 * verdictTime)
		costOfARestart := func(damage simnet.Damage) int64 {
			before := s.Net.Sent(s.A, s.B)
			s.Must(s.Kill(s.B))
			for _, manager := range s.Named("m") {
				s.Net.Impair(manager, s.B, damage)
			}
			s.Must(s.Start(s.B))
			time.Sleep(verdictTime)
			s.Whole()
			return s.Net.Sent(s.A, s.B) - before
		}
		quick, slow := costOfARestart(simnet.Damage{}), costOfARestart(simnet.Damage{MaxPacket: 20_000})
		if slow > 10*quick {
			s.Errorf("its partner sent %d bytes, and %d at a quick start", slow, quick)
		}
	})
}

func TestNoClientWaitsForAServerThatIsStillStarting(t *testing.T) {
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			withIdleUnits(t, func(s *sim.Story) {
				lost := map[string]string{"primary": s.A, "secondary": s.B}[role]
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				loseServer(s, lost)
				for _, manager := range s.Named("m") {
					s.Net.Impair(manager, lost, simnet.Damage{MaxPacket: 20_000}) // its records do not arrive
				}
				joined := func() (epoch cluster.Epoch) {
					s.View(func(state *placement.State) { epoch = state.Named(lost).Joined })
					return epoch
				}
				before := joined()
				s.Must(s.Start(lost))
				s.Await("its new process", func() bool { return joined() > before })
				time.Sleep(300 * time.Millisecond)
				s.Within(100*time.Millisecond, "a write to a unit that was idle", func() { s.Write(c, '2') })
				s.Whole()
				s.Expect(c, '2')
			})
		})
	}
}

// A server that has just started is busy with handshakes, and misses pings.
func TestIdleUnitsThatAreOpeningDropNoCopyForAMissedPing(t *testing.T) {
	shape := sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}
	sim.TellOn(t, shape, admin.NewVolume{Size: idleUnits * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		time.Sleep(3 * verdictTime)
		s.Must(s.Stop(s.B, true))
		s.Must(s.Start(s.B))
		for range 10 {
			time.Sleep(10 * time.Millisecond)
			s.PauseFor(s.B, 40*time.Millisecond)
		}
		s.Whole()
		if drops := s.Decided("drop-copy"); drops > 0 {
			s.Errorf("%d decisions dropped a copy", drops)
		}
	})
}

func TestIdleUnitsThatTakeTurnsToCompareAreNoOutage(t *testing.T) {
	withIdleUnits(t, func(s *sim.Story) {
		time.Sleep(3 * verdictTime)
		s.SlowDisks(50 * time.Millisecond)
		s.Must(s.Stop(s.B, true))
		s.Must(s.Start(s.B))
		var status admin.Status
		s.Await("units that wait only for their partner", func() bool {
			status = s.Status()
			return len(status.Waits) == 1 && strings.Contains(status.Waits[0].Reason, "waits for "+s.A)
		})
		if u := status.Units; u.Unavailable == 0 || u.Unknown != u.Unavailable {
			s.Errorf("the units are %+v, and status says %q", u, status.Serving.Headline)
		}
		s.Whole()
	})
}

func TestARestartedServerCallsEveryGatewayAtOnceOnlyIfNoPartnerVouches(t *testing.T) {
	const gateways, atOnce = 12, 5 * time.Millisecond
	shape := sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: gateways, AsIfLarge: true}
	for name, alone := range map[string]bool{"vouched for": false, "an only copy": true} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, shape, admin.NewVolume{Size: 200 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
				if alone {
					s.FailOver(s.A)
				}
				loseServer(s, s.B)
				asked := make(chan time.Time, gateways)
				for _, gateway := range s.Named("g") {
					note := sync.OnceFunc(func() { asked <- time.Now() })
					s.LinksOf(gateway).Handle(wire.KindSeen, func(call *link.Request) {
						note()
						call.Reply(wire.Busy, nil, buf.Buf{})
					})
				}
				s.Must(s.Start(s.B))
				s.Await("a question to each gateway", func() bool { return len(asked) == gateways })
				first := <-asked
				for len(asked) > 1 {
					<-asked
				}
				if span := (<-asked).Sub(first); span < atOnce != alone {
					s.Errorf("it asked them within %v", span)
				}
			})
		})
	}
}
