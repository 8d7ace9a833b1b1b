package sim

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of many reads that await an absent copy.

var twoServers = Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}

func (s *story) beginRead(c *nbdclient.Client, offset int64, size int) (outcome func() error) {
	done := make(chan error, 1)
	s.must(c.Start(&nbdclient.Request{Command: load.Read, Offset: offset, Data: make([]byte, size), Done: func(err error) { done <- err }}))
	return func() error { return <-done }
}

func TestAReadOfAMendedBlockIsServedThoughOthersAwaitACopy(t *testing.T) {
	const others, last = 32, rottenAt + 32*4096
	for blocks, limit := range map[int64]time.Duration{1: 5 * time.Second, others: deadline} {
		t.Run(fmt.Sprint("at ", blocks), func(t *testing.T) {
			tellOn(t, twoServers, admin.NewVolume{}, func(s *story) {
				c, detach := s.attach("w1")
				defer detach()
				s.must(c.Write(bytes.Repeat(blockOf('r'), others+1), rottenAt))
				s.rotWithTheOtherCopyAway(c)
				for i := range int64(others) {
					s.beginRead(c, rottenAt+i%blocks*4096, 4096)
				}
				time.Sleep(time.Second)
				outcome := s.beginRead(c, last, 4096)
				time.Sleep(3 * time.Second)
				s.must(c.Write(blockOf('m'), last))
				s.within(limit, "the read", func() { s.must(outcome()) })
			})
		})
	}
}

// The disk does one thing at a time.
func TestASoundReadDoesNotWaitForReadsOfManyBadSectors(t *testing.T) {
	const chunks, struggle = 32, 100 * time.Millisecond
	tellOn(t, twoServers, admin.NewVolume{Size: 2 * chunks * mib, UnitSize: 2 * chunks * mib}, func(s *story) {
		c := s.connect("w1", "g1")
		for i := range int64(chunks + 1) {
			s.must(c.Write(chunkOf(i), i*mib))
		}
		time.Sleep(30 * time.Second)
		s.must(s.kill(s.b))
		s.must(c.Write(blockOf('1'), (chunks+1)*mib))
		d, head, first := s.Disk(s.a), make(chan struct{}, 1), make([]byte, 4096)
		type place struct {
			name  string
			chunk int64
		}
		bad := map[place]bool{}
		names, err := d.List()
		s.must(err)
		for _, name := range names {
			f, err := d.Open(name)
			s.must(err)
			for _, at := range d.Written(name) {
				if _, err := f.ReadAt(first, at); err == nil && at%mib == 0 && strings.HasPrefix(name, "data") && first[0] >= 'a' && first[0] < 'a'+chunks {
					bad[place{name, at / mib}] = true
				}
			}
			s.must(f.Close())
		}
		if len(bad) != chunks {
			s.Fatalf("found %d chunks", len(bad))
		}
		d.InterceptReads(func(name string, off, _ int64) error {
			head <- struct{}{}
			defer func() { <-head }()
			if off%mib != 0 || !bad[place{name, off / mib}] {
				return nil
			}
			time.Sleep(struggle)
			return syscall.EIO
		})
		var outcomes []func() error
		for i := range int64(chunks) {
			outcomes = append(outcomes, s.beginRead(c, i*mib, mib))
		}
		other, slowest := s.connect("w2", "g1"), time.Duration(0)
		for end := time.Now().Add(deadline); time.Now().Before(end); time.Sleep(struggle) {
			began := time.Now()
			s.must(other.Read(first, chunks*mib))
			slowest = max(slowest, time.Since(began))
		}
		known.Bug(s, known.Always, slowest > 2*time.Second, "a read of a sound block waited behind those of bad sectors")
		for _, outcome := range outcomes {
			s.expectError("a read of a bad sector", outcome(), nbd.EIO)
		}
	})
}
