package sim

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// socket runs `causeway attach`, and returns a way for the workstation's own program to reach it.
func (s *story) socket(workstation string) (dial load.Dialer, detach func()) {
	s.Helper()
	ctx, cancel := context.WithCancel(s.Context())
	dial, err := s.Attach(ctx, workstation, "v")
	s.must(err)
	return dial, func() {
		cancel()
		time.Sleep(time.Second)
	}
}

func TestMultiConnIsOfferedOnlyWhereItIsSafe(t *testing.T) {
	for _, shared := range []bool{false, true} {
		t.Run(map[bool]string{false: "owned", true: "shared"}[shared], func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				plain := s.connect("w1", "g1")
				attached, detach := s.attach("w2")
				defer detach()
				s.write(plain, '1')
				if got := []bool{plain.Info().MultiConn, attached.Info().MultiConn, s.connect("w3", "g1").Info().MultiConn}; !slices.Equal(got, []bool{false, true, !shared}) {
					s.Errorf("a plain writer, an attach and a second client are offered multi-conn: %v", got)
				}
			})
		})
	}
}

// Live connections that fight over one block, with requests of one piece and of several, are all served.
func TestConnectionsOverwriteEachOtherFreely(t *testing.T) {
	fight := func(s *story, dial load.Dialer) {
		var writing sync.WaitGroup
		for i := range 8 {
			c := s.tagged(dial, fmt.Sprint(i)) // which a socket ignores
			writing.Go(func() {
				for round := range 40 {
					r := &nbdclient.Request{Command: proto.CmdWrite, Offset: 1 << 20, Data: blockOf('1')}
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
		tell(t, admin.NewVolume{Shared: true}, func(s *story) { fight(s, s.Dial("w1", "g1")) })
	})
	t.Run("through attach", func(t *testing.T) {
		tell(t, admin.NewVolume{}, func(s *story) {
			dial, detach := s.socket("w1")
			defer detach()
			fight(s, dial)
		})
	})
}

// The attach has the write, and no route for it, when its program turns to another open connection.
func TestWriteOfAnotherConnectionToAttachLandsFirst(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		c := s.open(dial)
		for round := range byte(20) {
			old := s.open(dial)
			s.write(old, 0)
			s.must(s.kill(s.a))
			s.must(s.kill(s.b))
			if startWrite(s, old, 'x'); round%2 == 0 {
				old.Close()
			}
			time.Sleep(time.Duration(round) * 7 * time.Millisecond)
			startWrite(s, c, round+1)
			s.must(s.Start(s.a))
			s.must(s.Start(s.b))
			time.Sleep(5 * time.Second)
			s.expect(c, round+1)
		}
	})
}

// The attach reads the write only after its program has closed that connection and written the block on another.
func TestUnreadWriteOfAClosedConnectionToAttachNeverLands(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		old, conn := s.slowConnect("w1", "w1")
		c := s.open(dial)
		s.write(old, '1')
		conn.latency = 2 * time.Second
		startWrite(s, old, 'x')
		old.Close()
		s.write(c, '2')
		time.Sleep(5 * time.Second)
		s.expect(c, '2')
	})
}

// The zeroing lasts for many seconds.
func TestLongZeroingIsNotFailedByAnotherConnection(t *testing.T) {
	const size = 192 << 20
	tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		zeroer, other := s.open(dial), s.open(dial)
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
				if err := other.Write(blockOf('1'), size-4096); err != nil {
					s.Errorf("a write beside the zeroing: %v", err)
				}
			})
			time.Sleep(500 * time.Millisecond)
		}
		writing.Wait()
		s.must(<-zeroed)
	})
}

func TestRivalWritesWithNoRouteFailSoonAfterTheDeadline(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		clients := []*nbdclient.Client{s.open(dial), s.open(dial)}
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		took, errs := flood(24, func(i int) error {
			time.Sleep(time.Duration(i) * 10 * time.Millisecond)
			return clients[i%2].Write(blockOf('1'), 0)
		})
		if slices.Contains(errs, nil) || slices.Min(took) < deadline || slices.Max(took) > deadline+10*time.Second {
			s.Errorf("after %v to %v the results were %v", slices.Min(took), slices.Max(took), errs)
		}
	})
}
