package sim

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of writes to part of a bad block, whose other copy is away.

func tellOfSectorWrites(t *testing.T, script func(s *story, c *nbdclient.Client)) {
	for _, way := range []string{"a gateway", "attach"} {
		t.Run("through "+way, func(t *testing.T) {
			tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 2}, admin.NewVolume{}, func(s *story) {
				if way == "a gateway" {
					c := s.connect("w1", "g1")
					s.rotWithTheOtherCopyAway(c)
					script(s, c)
					return
				}
				c, detach := s.attach("w1")
				defer detach()
				s.rotWithTheOtherCopyAway(c)
				script(s, c)
			})
		})
	}
}

func (s *story) beginWrite(c *nbdclient.Client, offset int64, size int, b byte) (outcome func() error) {
	done := make(chan error, 1)
	s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: offset, Data: bytes.Repeat([]byte{b}, size), Done: func(err error) { done <- err }}))
	return func() error { return <-done }
}

// The sector writes overlap each other, and fail at different times.
func TestWritesToPartOfABadBlockHoldUpNoOthers(t *testing.T) {
	tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
		var outcomes []func() error
		for i := range int64(20) {
			if i%5 == 0 {
				outcomes = append(outcomes, s.beginWrite(c, rottenAt+i/10*512, 512, 'x'))
			}
			s.within(3*time.Second, "a write of a sound block", func() { s.write(c, '3') })
			time.Sleep(time.Second)
		}
		s.within(deadline, "the errors", func() {
			for _, outcome := range outcomes {
				s.expectError("a write to part of the bad block", outcome(), nbd.EIO)
			}
		})
		s.must(c.Write(blockOf('m'), rottenAt))
		s.must(s.Start(s.b))
		s.whole()
		s.expectAt(c, map[int64]byte{0: '3', rottenAt: 'm'})
	})
}

func TestWritesToPartOfABadBlockLandInOrderWhenTheCopyReturns(t *testing.T) {
	tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
		want := append(blockOf('2'), blockOf('r')...)
		var outcomes []func() error
		for i, w := range []struct{ at, size int }{
			{rottenAt + 512, 512}, {rottenAt + 2048, 1024}, {rottenAt + 512, 512}, {rottenAt - 1024, 1792}, {0, 3584}, {rottenAt + 768, 1536}, {rottenAt + 2560, 512},
		} {
			b := byte('a' + i)
			outcomes = append(outcomes, s.beginWrite(c, int64(w.at), w.size, b))
			copy(want[w.at:], bytes.Repeat([]byte{b}, w.size))
		}
		time.Sleep(5 * time.Second)
		s.must(s.Start(s.b))
		for _, outcome := range outcomes {
			s.must(outcome())
		}
		got := make([]byte, len(want))
		if s.must(c.Read(got, 0)); !bytes.Equal(got, want) {
			s.Error("the writes did not land in their order")
		}
	})
}

func TestAWriteThatAwaitsACopyLeavesItsWritersWindow(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
		c, err := s.tryExport("w1", "g1", "v/desk/wait")
		s.must(err)
		defer c.Close()
		s.rotWithTheOtherCopyAway(c)
		outcome := s.beginWrite(c, rottenAt, 512, 'x')
		s.within(time.Minute, "a window of other writes", func() {
			for range writers.Window/256 + 1 {
				_, errs := flood(256, func(i int) error { return c.Zero(mib+int64(i)*4096, 4096) })
				s.must(errors.Join(errs...))
			}
		})
		s.must(s.Start(s.b))
		s.must(outcome())
	})
}

func TestWritesToPartOfABadBlockHoldUpNoOthersOnASharedVolume(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Shared: true}, func(s *story) {
		c := s.connect("w1", "g1")
		s.rotWithTheOtherCopyAway(c)
		first, second := s.beginWrite(c, rottenAt, 512, 'x'), s.beginWrite(c, rottenAt, 512, 'y')
		time.Sleep(time.Second)
		began := time.Now()
		s.write(c, '3')
		known.Bug(s, known.Always, time.Since(began) > 3*time.Second, "a write of a sound block waited behind those of a bad one")
		s.expectError("the first write", first(), nbd.EIO)
		s.expectError("the second write", second(), nbd.EIO)
	})
}
