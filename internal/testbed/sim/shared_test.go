package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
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
				if listed := len(s.ownership().Writers); listed != 1 {
					s.Errorf("%d connections of one identity may write", listed)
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
		given := s.ownership().Writers[0].Generation
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		s.must(s.Pause(placed[1].Copies[0], true))
		s.must(s.Pause(placed[1].Copies[1], true))
		s.must(old.Start(&nbdclient.Request{Command: load.Write, Offset: second, Data: blockOf('x'), Done: func(error) {}}))
		time.Sleep(10 * time.Millisecond)
		s.slowly(time.Minute, old.Close)
		c := s.connect("w1+b", "g2")
		startWrite(s, c, '2')
		written := s.begin(c, nbdclient.Request{Command: load.Write, Offset: second, Data: blockOf('3')})
		s.must(s.Pause("g1", true))
		s.must(s.Pause(placed[1].Copies[0], false))
		s.must(s.Pause(placed[1].Copies[1], false))
		s.must(written())
		if o := s.ownership(); len(o.Writers) != 1 || !o.Fence.Refuses(given) || o.Required < given {
			s.Fatalf("a write went to a unit where one that was given up may still land: %+v", o)
		}
		s.must(s.Pause("g1", false))
		time.Sleep(20 * time.Second)
		got := make([]byte, 4096)
		if s.must(c.Read(got, second)); got[0] != '3' {
			s.Fatalf("the block holds %q", got[0])
		}
	})
}

func TestASharedConnectionThatWasReplacedWhileAliveStaysFenced(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		first := s.connect("w1", "g1")
		s.write(first, '1')
		s.must(s.Pause("g1", true))
		second := s.connect("w1", "g2")
		s.write(second, '2')
		s.must(s.Pause("g1", false))
		s.expectError("the write that met the fence", first.Write(blockOf('3'), 0), nbd.EPERM)
		s.expectRefused(first)
		s.write(second, '4')
		s.release(true)
		s.expectRefused(second)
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
		for i := range 24 { // in pairs of one identity
			connections = append(connections, s.tagged(s.Dial("w1", s.named("g")[(i+i/2)%2]), fmt.Sprint(i/2)))
		}
		s.isolate(true, s.a, s.b)
		s.cutBetween(true, []string{"g1"}, []string{"g2"})
		for i := 0; i < len(connections); i += 2 {
			c := connections[i+1]
			s.must(connections[i].Start(&nbdclient.Request{Command: load.Write, Data: blockOf('x'), Done: func(error) {}}))
			time.Sleep(3 * time.Second)
			s.within(time.Second, "a first write", func() { s.must(c.Write(blockOf('1'), int64(far<<20+i*4096))) })
		}
		if listed := len(s.ownership().Writers); listed != len(connections)/2 {
			s.Errorf("%d connections of %d identities may write", listed, len(connections)/2)
		}
	})
}
