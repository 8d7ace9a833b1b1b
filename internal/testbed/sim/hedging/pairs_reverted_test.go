package hedging

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// forgetAWriteOnBoth writes '2' over '1', and reverts both copies to snapshots of their memory from before that.
// Only g1 has heard from them since.
func forgetAWriteOnBoth(s *sim.Story) (viewer *nbdclient.Client) {
	idle := s.Besides("", "g1")
	editor, viewer := s.Connect("w1", "g1"), s.Connect("w2", "g2")
	s.Write(editor, '1')
	s.Must(viewer.Read(make([]byte, 512<<10), 0))
	time.Sleep(3 * time.Second)
	primary, revertPrimary := s.SnapshotMemory(s.A, idle...)
	_, revertSecondary := s.SnapshotMemory(s.B, idle...)
	primary.Handle(wire.KindIO, func(r *link.Request) { r.Reply(wire.OK, sim.AcknowledgeWrite(r.Header), buf.Buf{}) })
	s.Write(editor, '2')
	s.Must(s.Stop("g1", true))
	revertPrimary()
	revertSecondary()
	return viewer
}

func TestAPairThatIsPutBackWithItsMemoryServesNoOldData(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"small read": 4 << 10, "large read": 512 << 10} {
		t.Run(name, func(t *testing.T) {
			atEachLevel(t, func(s *sim.Story) {
				viewer := forgetAWriteOnBoth(s)
				// A hedge would send the secondary in search of the managers, but not every read has one.
				s.LinksOf(s.B).Handle(wire.KindHedge, func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) })
				got, began := make([]byte, size), time.Now()
				if !s.GaveEIO(viewer.Read(got, 0)) {
					s.Errorf("the read gave %q after %v", got[0], time.Since(began))
				}
			})
		})
	}
}

// The one manager that hears of the write never applies its epoch.
func TestAManagerThatIsBehindTheLogPassesOnAFloor(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		behind := s.Besides("m", s.Leader())[0]
		s.Disk(behind).HangSyncs(true)
		defer s.Disk(behind).HangSyncs(false)
		s.CurrentCopies(c, true)
		u := s.Record()
		floor := wire.Floor{Unit: u.ID, Epoch: u.Epoch, Seq: 1000}
		_, err := link.Ask[wire.Remember, wire.Remembered](s.Context(), s.LinksOf(s.A).Peer(behind, link.Main), wire.KindRemember, wire.Remember{Floors: []wire.Floor{floor}})
		s.Must(err)
		time.Sleep(3 * time.Second)
		if s.Floor() != floor.Head() {
			s.Errorf("the log's floor is %v, want %v", s.Floor(), floor.Head())
		}
	})
}

func TestManagersThatAreSteadilySlowAreSoonNotWaitedFor(t *testing.T) {
	t.Parallel()
	for _, trip := range []time.Duration{40 * time.Millisecond, 95 * time.Millisecond} {
		for name, alone := range map[string]bool{"a pair": false, "an only copy": true} {
			t.Run(trip.String()+", "+name, func(t *testing.T) {
				atEachLevel(t, func(s *sim.Story) {
					c := s.Connect("w1", "g1")
					s.Write(c, '1')
					s.CurrentCopies(c, alone)
					time.Sleep(3 * time.Second)
					for _, manager := range s.Named("m") {
						s.Net.Delay(manager, trip/2)
					}
					waitsOfWrites(s, c, time.Millisecond)
					waits := slices.Concat(waitsOfWrites(s, c, 10*time.Millisecond), waitsOfWrites(s, c, 300*time.Millisecond))
					if len(waits) > 0 {
						s.Errorf("writes took %v", waits)
					}
					s.Within(20*time.Millisecond, "a read", func() { s.Expect(c, '2') })
					for _, manager := range s.Named("m") {
						s.Net.Delay(manager, 0)
					}
					expectAWriteToBeTold(s)
				})
			})
		}
	}
}

func TestAnIdleServerFindsThatSlowManagersArePromptAgain(t *testing.T) {
	sim.Tell(t, sharedUnit, func(s *sim.Story) {
		delayManagers := func(trip time.Duration) {
			for _, manager := range s.Named("m") {
				s.Net.Delay(manager, trip/2)
			}
		}
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		delayManagers(40 * time.Millisecond)
		waitsOfWrites(s, c, 10*time.Millisecond)
		time.Sleep(200 * time.Millisecond)
		const brisk = 10 * time.Millisecond
		delayManagers(brisk)
		time.Sleep(5 * time.Second)
		began := time.Now()
		s.Expect(c, '2')
		if took := time.Since(began); took < brisk {
			s.Errorf("a read took %v, so it did not wait for the managers", took)
		}
	})
}
