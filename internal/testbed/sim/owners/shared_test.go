package owners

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
	"causeway/internal/testbed/sim"
)

// These are stories of several connections of one identity to a shared volume.

func TestAConnectionThatWaitsForADeadUnitHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	for name, op := range map[string]load.Op{"reading": load.Read, "writing": load.Write} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 1 << 20, Shared: true}, func(s *sim.Story) {
				placed, err := s.Admin().Placement(s.Context(), "v")
				s.Must(err)
				far := slices.IndexFunc(placed, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.A) && !slices.Contains(u.Copies, s.B) })
				var connections []*nbdclient.Client
				s.Within(500*time.Millisecond, "the handshakes", func() {
					for i := range 16 {
						connections = append(connections, s.Connect("w1", s.Named("g")[i%2]))
					}
				})
				s.Must(s.Kill(s.A))
				s.Must(s.Kill(s.B))
				s.Must(connections[0].Start(&nbdclient.Request{Command: op, Data: sim.BlockOf('x'), Done: func(error) {}}))
				time.Sleep(time.Second)
				for i, c := range connections[1:] {
					s.Within(200*time.Millisecond, "a first write", func() {
						err := c.Write(sim.BlockOf('1'), int64(far<<20+i*4096))
						if i == 0 && op == load.Read { // no earlier connection has written
							s.Must(err)
						} else {
							s.ExpectHungUpOn(c, err)
						}
					})
				}
				for i, c := range connections[1:] {
					offset := int64(far<<20 + i*4096)
					s.Within(200*time.Millisecond, "its repeat", func() {
						c = s.Reopen(c)
						s.Must(c.Write(sim.BlockOf('2'), offset))
					})
					s.ExpectAt(c, map[int64]byte{offset: '2'})
				}
				if listed := len(s.Ownership().Writers); listed != 1 {
					s.Errorf("%d connections of one identity may write", listed)
				}
			})
		})
	}
}

// The old connection's gateway has a write for the second unit, and no route for it. The new one first writes elsewhere.
func TestAWriteThatWasGivenUpNeverLandsOnALaterUnit(t *testing.T) {
	const second = 1 << 20
	sim.Tell(t, admin.NewVolume{UnitSize: second, Shared: true}, func(s *sim.Story) {
		old := s.Connect("w1", "g1")
		s.Write(old, '1')
		given := s.Ownership().Writers[0].Generation
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		s.Must(s.Pause(placed[1].Copies[0], true))
		s.Must(s.Pause(placed[1].Copies[1], true))
		s.Must(old.Start(&nbdclient.Request{Command: load.Write, Offset: second, Data: sim.BlockOf('x'), Done: func(error) {}}))
		time.Sleep(10 * time.Millisecond)
		s.Slowly(time.Minute, old.Close)
		c := s.Connect("w1+b", "g2")
		sim.StartWrite(s, c, '2')
		written := s.Begin(c, nbdclient.Request{Command: load.Write, Offset: second, Data: sim.BlockOf('3')})
		s.Must(s.Pause("g1", true))
		s.Must(s.Pause(placed[1].Copies[0], false))
		s.Must(s.Pause(placed[1].Copies[1], false))
		s.Must(written())
		if o := s.Ownership(); len(o.Writers) != 1 || !o.Fence.Refuses(given) || o.Required < given {
			s.Fatalf("a write went to a unit where one that was given up may still land: %+v", o)
		}
		s.Must(s.Pause("g1", false))
		time.Sleep(20 * time.Second)
		got := make([]byte, 4096)
		if s.Must(c.Read(got, second)); got[0] != '3' {
			s.Fatalf("the block holds %q", got[0])
		}
	})
}

func TestASharedConnectionThatWasReplacedWhileAliveStaysFenced(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first := s.Connect("w1", "g1")
		s.Write(first, '1')
		s.Must(s.Pause("g1", true))
		second := s.Connect("w1", "g2")
		second = s.TakeOver(second, '2')
		s.Must(s.Pause("g1", false))
		s.ExpectError("the write that met the fence", first.Write(sim.BlockOf('3'), 0), nbd.EPERM)
		s.ExpectRefused(first)
		s.Write(second, '4')
		s.Release(true)
		s.ExpectRefused(second)
	})
}

func TestAVolumeIsSharedAndUnsharedOnlyWhileClosed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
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
		c := s.Connect("w1", "g1")
		refused(true)
		s.Write(c, '1')
		c.Disconnect(s.Context())
		s.Must(set(true))

		one, other := s.Connect("w1", "g1"), s.Connect("w2", "g3")
		s.Expect(other, '1')
		s.Write(other, '2')
		s.Write(one, '3')
		s.Write(other, '4')
		refused(false)
		one.Disconnect(s.Context())
		s.Isolate(true, "g3")
		time.Sleep(10 * time.Second)
		refused(false)
		s.Command(placement.Command{SetShared: &placement.SetShared{Name: "v"}}) // the fence holds even without that check
		expectReadOnly(s, s.Connect("w1", "g1"))                                 // the other wrote after it
		s.Write(s.Tagged(s.Dial("w1", "g1"), "afresh"), '5')
		s.Isolate(false, "g3")
		if other.Write(sim.BlockOf('x'), 0) == nil {
			s.Fatal("a writer of the shared volume writes beside its owner")
		}
		reader := s.Connect("w3", "g2")
		expectReadOnly(s, reader)
		s.Expect(reader, '5')
	})
}

// A cut that stays leaves one unit without a route, and connections on both gateways keep writing to it in turn.
func TestFirstWritesAreServedUnderASteadyCut(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 1 << 20, Shared: true}, func(s *sim.Story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		far := slices.IndexFunc(placed, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.A) && !slices.Contains(u.Copies, s.B) })
		var connections []*nbdclient.Client
		for i := range 24 { // in pairs of one identity
			connections = append(connections, s.Tagged(s.Dial("w1", s.Named("g")[(i+i/2)%2]), fmt.Sprint(i/2)))
		}
		s.Isolate(true, s.A, s.B)
		s.CutBetween(true, []string{"g1"}, []string{"g2"})
		for i := 0; i < len(connections); i += 2 {
			c := connections[i+1]
			s.Must(connections[i].Start(&nbdclient.Request{Command: load.Write, Data: sim.BlockOf('x'), Done: func(error) {}}))
			time.Sleep(3 * time.Second)
			s.Within(time.Second, "a first write", func() { s.TakeOverAt(c, '1', int64(far<<20+i*4096)) })
		}
		if listed := len(s.Ownership().Writers); listed != len(connections)/2 {
			s.Errorf("%d connections of %d identities may write", listed, len(connections)/2)
		}
	})
}
