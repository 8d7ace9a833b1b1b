package disks

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of writes to part of a bad block, whose other copy is away.

func tellOfSectorWrites(t *testing.T, script func(s *sim.Story, c *nbdclient.Client)) {
	tellOfSectorWritesTo(t, admin.NewVolume{}, script)
	t.Run("shared", func(t *testing.T) { tellOfSectorWritesTo(t, admin.NewVolume{Shared: true}, script) })
}

func tellOfSectorWritesTo(t *testing.T, v admin.NewVolume, script func(s *sim.Story, c *nbdclient.Client)) {
	for _, way := range []string{"a gateway", "attach"} {
		t.Run("through "+way, func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, v, func(s *sim.Story) {
				if way == "a gateway" {
					c := s.Connect("w1", "g1")
					rotWithTheOtherCopyAway(s, c)
					script(s, c)
					return
				}
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				rotWithTheOtherCopyAway(s, c)
				script(s, c)
			})
		})
	}
}

// The sector writes overlap each other, and fail at different times.
func TestWritesToPartOfABadBlockHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
		var outcomes []func() error
		for i := range int64(20) {
			if i%5 == 0 {
				outcomes = append(outcomes, s.BeginWrite(c, rottenAt+i/10*512, 512, 'x'))
			}
			s.Within(3*time.Second, "a write of a sound block", func() { s.Write(c, '3') })
			time.Sleep(time.Second)
		}
		s.Within(sim.Deadline, "the errors", func() {
			for _, outcome := range outcomes {
				s.ExpectError("a write to part of the bad block", outcome(), nbd.EIO)
			}
		})
		s.Must(c.Write(sim.BlockOf('m'), rottenAt))
		s.Must(s.Start(s.B))
		s.Whole()
		s.ExpectAt(c, map[int64]byte{0: '3', rottenAt: 'm'})
	})
}

func TestWritesToPartOfABadBlockLandInOrderWhenTheCopyReturns(t *testing.T) {
	t.Parallel()
	tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
		want := append(sim.BlockOf('2'), sim.BlockOf('r')...)
		var outcomes []func() error
		for i, w := range []struct{ at, size int }{
			{rottenAt + 512, 512}, {rottenAt + 2048, 1024}, {rottenAt + 512, 512}, {rottenAt - 1024, 1792}, {0, 3584}, {rottenAt + 768, 1536}, {rottenAt + 2560, 512},
		} {
			b := byte('a' + i)
			outcomes = append(outcomes, s.BeginWrite(c, int64(w.at), w.size, b))
			copy(want[w.at:], bytes.Repeat([]byte{b}, w.size))
		}
		time.Sleep(5 * time.Second)
		s.Must(s.Start(s.B))
		for _, outcome := range outcomes {
			s.Must(outcome())
		}
		got := make([]byte, len(want))
		if s.Must(c.Read(got, 0)); !bytes.Equal(got, want) {
			s.Error("the writes did not land in their order")
		}
	})
}

func TestAWriteThatAwaitsACopyLeavesItsWritersWindow(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		c, err := s.TryExport("w1", "g1", "v/desk/wait")
		s.Must(err)
		defer c.Close()
		rotWithTheOtherCopyAway(s, c)
		outcome := s.BeginWrite(c, rottenAt, 512, 'x')
		s.Within(time.Minute, "a window of other writes", func() {
			for range writers.Window/256 + 1 {
				_, errs := sim.Flood(256, func(i int) error { return c.Zero(sim.MiB+int64(i)*4096, 4096) })
				s.Must(errors.Join(errs...))
			}
		})
		s.Must(s.Start(s.B))
		s.Must(outcome())
	})
}

func TestWritesToPartOfABadBlockHoldUpNoOthersOnASharedVolume(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		rotWithTheOtherCopyAway(s, c)
		first, second := s.BeginWrite(c, rottenAt, 512, 'x'), s.BeginWrite(c, rottenAt, 512, 'y')
		time.Sleep(time.Second)
		s.Within(3*time.Second, "a write of a sound block", func() { s.Write(c, '3') })
		s.ExpectError("the first write", first(), nbd.EIO)
		s.ExpectError("the second write", second(), nbd.EIO)
	})
}

// Its answer is lost. By the time that it comes again, another client has written the block, and that has rotted.
func TestAWriteThatLandedOnASharedVolumeDoesNotLandAgainAfterAwaitingACopy(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '0')
		other, answers := s.Connect("w2", "g2"), [][2]string{{"g1", "w1"}, {"g2", "w1"}}
		s.Must(s.Cut(answers, true))
		outcome := s.BeginWrite(c, rottenAt, 512, 'x')
		time.Sleep(time.Second)
		got := make([]byte, 1)
		s.Must(other.Read(got, rottenAt))
		if got[0] != 'x' {
			s.Fatal("the write has not landed, so this test shows nothing")
		}
		rotWithTheOtherCopyAway(s, other)
		s.Must(s.Cut(answers, false))
		time.Sleep(20 * time.Second)
		s.Must(s.Start(s.B))
		s.Must(outcome())
		s.ExpectAt(c, map[int64]byte{rottenAt: 'r'})
	})
}
