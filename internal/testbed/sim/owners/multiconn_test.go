package owners

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestMultiConnIsOfferedOnlyWhereItIsSafe(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		t.Run(map[bool]string{false: "owned", true: "shared"}[shared], func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				plain := s.Connect("w1", "g1")
				attached, detach := s.ConnectByAttach("w2")
				defer detach()
				s.Write(plain, '1')
				if got := []bool{plain.Info().MultiConn, attached.Info().MultiConn, s.Connect("w3", "g1").Info().MultiConn}; !slices.Equal(got, []bool{false, true, !shared}) {
					s.Errorf("a plain writer, an attach and a second client are offered multi-conn: %v", got)
				}
			})
		})
	}
}

// Live connections that fight over one block, with requests of one piece and of several, are all served.
func TestConnectionsOverwriteEachOtherFreely(t *testing.T) {
	t.Parallel()
	fight := func(s *sim.Story, dial load.Dialer) {
		var writing sync.WaitGroup
		for i := range 8 {
			c := s.Tagged(dial, fmt.Sprint(i))
			writing.Go(func() {
				for round := range 40 {
					r := &nbdclient.Request{Command: proto.CmdWrite, Offset: 1 << 20, Data: sim.BlockOf('1')}
					if (round+i)%20 == 0 {
						r = &nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: 3 << 20}
					}
					if err := c.Do(r); err != nil {
						s.Errorf("connection %d, request %d: %v", i, round, err)
					}
				}
			})
		}
		writing.Wait()
	}
	t.Run("on a shared volume", func(t *testing.T) {
		sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) { fight(s, s.Dial("w1", "g1")) })
	})
	t.Run("through attach", func(t *testing.T) {
		sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
			dial, detach := s.Socket("w1")
			defer detach()
			fight(s, dial)
		})
	})
}

// The attach has the write, and no route for it, when its program turns to another open connection.
func TestWriteOfAnotherConnectionToAttachLandsFirst(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		c := s.Open(dial)
		for round := range byte(20) {
			old := s.Open(dial)
			s.Write(old, 0)
			s.Must(s.Kill(s.A))
			s.Must(s.Kill(s.B))
			if sim.StartWrite(s, old, 'x'); round%2 == 0 {
				old.Close()
			}
			time.Sleep(time.Duration(round) * 7 * time.Millisecond)
			sim.StartWrite(s, c, round+1)
			s.Must(s.Start(s.A))
			s.Must(s.Start(s.B))
			time.Sleep(5 * time.Second)
			s.Expect(c, round+1)
		}
	})
}

// The attach reads the write only after its program has closed that connection and written the block on another.
func TestUnreadWriteOfAClosedConnectionToAttachNeverLands(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		old, conn := s.SlowConnect("w1", "w1")
		c := s.Open(dial)
		s.Write(old, '1')
		conn.Latency = 2 * time.Second
		sim.StartWrite(s, old, 'x')
		old.Close()
		s.Write(c, '2')
		time.Sleep(5 * time.Second)
		s.Expect(c, '2')
	})
}

// The zeroing lasts for many seconds.
func TestLongZeroingIsNotFailedByAnotherConnection(t *testing.T) {
	const size = 192 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		zeroer, other := s.Open(dial), s.Open(dial)
		for _, name := range s.Fleet().Servers {
			s.Disk(name).SetLatency(200 * time.Millisecond)
		}
		zeroed := make(chan error, 1)
		go func() {
			zeroed <- zeroer.Do(&nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Length: size})
		}()
		var writing sync.WaitGroup
		for len(zeroed) == 0 {
			writing.Go(func() {
				if err := other.Write(sim.BlockOf('1'), size-4096); err != nil {
					s.Errorf("a write beside the zeroing: %v", err)
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		writing.Wait()
		s.Must(<-zeroed)
	})
}

func TestRivalWritesWithNoRouteFailSoonAfterTheDeadline(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		clients := []*nbdclient.Client{s.Open(dial), s.Open(dial)}
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		took, errs := sim.Flood(24, func(i int) error {
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			return clients[i%2].Write(sim.BlockOf('1'), 0)
		})
		if slices.Contains(errs, nil) || slices.Min(took) < sim.Deadline || slices.Max(took) > sim.Deadline+10*time.Second {
			s.Errorf("after %v to %v the results were %v", slices.Min(took), slices.Max(took), errs)
		}
	})
}
