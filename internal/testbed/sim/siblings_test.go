package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of several connections of one identity to a shared volume.

func TestAConnectionThatWaitsForADeadUnitHoldsUpNoOther(t *testing.T) {
	for name, op := range map[string]load.Op{"reading": load.Read, "writing": load.Write} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 1 << 20, Shared: true}, func(s *story) {
				placed, err := s.Admin().Placement(s.Context(), "v")
				s.must(err)
				far := slices.IndexFunc(placed, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.a) && !slices.Contains(u.Copies, s.b) })
				var connections []*nbdclient.Client
				s.within(500*time.Millisecond, "the handshakes", func() {
					for i := range 16 {
						connections = append(connections, s.connect("w1", s.named("g")[i%2]))
					}
				})
				s.must(s.kill(s.a))
				s.must(s.kill(s.b))
				s.must(connections[0].Start(&nbdclient.Request{Command: op, Data: blockOf('x'), Done: func(error) {}}))
				time.Sleep(time.Second)
				for i, c := range connections[1:] {
					s.within(200*time.Millisecond, "a first write", func() { s.must(c.Write(blockOf('1'), int64(far<<20+i*4096))) })
				}
				if listed := len(s.ownership().Writers); listed != len(connections) {
					s.Errorf("%d of %d live connections are left", listed, len(connections))
				}
			})
		})
	}
}

// The old connection's gateway has a write for the second unit, and no route for it. The new one first writes elsewhere.
func TestAWriteThatWasGivenUpNeverLandsOnALaterUnit(t *testing.T) {
	const second = 1 << 20
	tell(t, admin.NewVolume{UnitSize: second, Shared: true}, func(s *story) {
		old := s.connect("w1", "g1")
		s.write(old, '1')
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		s.must(s.Pause(placed[1].Copies[0], true))
		s.must(s.Pause(placed[1].Copies[1], true))
		s.must(old.Start(&nbdclient.Request{Command: load.Write, Offset: second, Data: blockOf('x'), Done: func(error) {}}))
		time.Sleep(10 * time.Millisecond)
		s.slowly(time.Minute, old.Close)
		c := s.connect("w1+b", "g2")
		startWrite(s, c, '2')
		if listed := len(s.ownership().Writers); listed != 2 {
			s.Fatalf("%d writers are listed, so this test shows nothing", listed)
		}
		s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: second, Data: blockOf('3'), Done: func(error) {}}))
		time.Sleep(frontend.SilentAfter + time.Second)
		if listed := len(s.ownership().Writers); listed != 1 {
			s.Fatal("a write went to a unit where one that was given up may still land")
		}
	})
}

func TestASharedConnectionThatWasFencedWhileAliveCarriesOn(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		first := s.connect("w1", "g1")
		s.write(first, '1')
		s.must(s.Pause("g1", true))
		s.write(s.connect("w1", "g2"), '2')
		s.must(s.Pause("g1", false))
		s.expectError("the write that met the fence", first.Write(blockOf('3'), 0), nbd.EIO)
		s.write(first, '4')
		s.release(true)
		s.expectRefused(first)
	})
}

func TestAVolumeIsSharedAndUnsharedOnlyWhileClosed(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		set := func(shared bool) error {
			_, err := s.Admin().SetShared(s.Context(), "v", shared)
			return err
		}
		refused := func(shared bool) {
			s.Helper()
			if set(shared) == nil {
				s.Fatal("an open volume was changed")
			}
		}
		c := s.connect("w1", "g1")
		refused(true)
		s.write(c, '1')
		c.Disconnect(s.Context())
		s.must(set(true))

		one, other := s.connect("w1", "g1"), s.connect("w2", "g3")
		s.expect(other, '1')
		s.write(other, '2')
		s.write(one, '3')
		s.write(other, '4')
		refused(false)
		one.Disconnect(s.Context())
		s.isolate(true, "g3")
		time.Sleep(10 * time.Second)
		refused(false)
		s.command(placement.Command{SetShared: &placement.SetShared{Name: "v"}}) // the fence holds even without that check
		s.write(s.connect("w1", "g1"), '5')
		s.isolate(false, "g3")
		if other.Write(blockOf('x'), 0) == nil {
			s.Fatal("a writer of the shared volume writes beside its owner")
		}
		reader := s.connect("w3", "g2")
		s.expectReadOnly(reader)
		s.expect(reader, '5')
	})
}

// A cut that stays leaves one unit without a route, and connections on both gateways keep writing to it in turn.
func TestFirstWritesAreServedUnderASteadyCut(t *testing.T) {
	tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 1 << 20, Shared: true}, func(s *story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		far := slices.IndexFunc(placed, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.a) && !slices.Contains(u.Copies, s.b) })
		var connections []*nbdclient.Client
		for i := range 16 {
			connections = append(connections, s.connect("w1", s.named("g")[i%2]))
		}
		s.isolate(true, s.a, s.b)
		s.cutBetween(true, []string{"g1"}, []string{"g2"})
		for i, c := range connections[4:] {
			s.must(connections[i%4].Start(&nbdclient.Request{Command: load.Write, Data: blockOf('x'), Done: func(error) {}}))
			time.Sleep(3 * time.Second)
			s.within(time.Second, "a first write", func() { s.must(c.Write(blockOf('1'), int64(far<<20+i*4096))) })
		}
		if listed := len(s.ownership().Writers); listed != len(connections) {
			s.Errorf("%d of %d live connections are left", listed, len(connections))
		}
	})
}
