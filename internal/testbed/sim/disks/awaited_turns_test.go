package disks

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestAReadOfAMendedBlockIsServedThoughOthersAwaitACopy(t *testing.T) {
	t.Parallel()
	const others, last = 32, rottenAt + 32*4096
	for blocks, limit := range map[int64]time.Duration{1: 5 * time.Second, others: sim.Deadline} {
		t.Run(fmt.Sprint("at ", blocks), func(t *testing.T) {
			sim.TellOn(t, sim.TwoServers, admin.NewVolume{}, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Must(c.Write(bytes.Repeat(sim.BlockOf('r'), others+1), rottenAt))
				rotWithTheOtherCopyAway(s, c)
				for i := range int64(others) {
					s.BeginRead(c, rottenAt+i%blocks*4096, 4096)
				}
				time.Sleep(time.Second)
				outcome := s.BeginRead(c, last, 4096)
				time.Sleep(3 * time.Second)
				s.Must(c.Write(sim.BlockOf('m'), last))
				s.Within(limit, "the read", func() { s.Must(outcome()) })
			})
		})
	}
}

// The disk does one thing at a time.
func TestASoundReadDoesNotWaitForReadsOfManyBadSectors(t *testing.T) {
	const chunks, struggle = 32, 100 * time.Millisecond
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: 2 * chunks * sim.MiB, UnitSize: 2 * chunks * sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		for i := range int64(chunks + 1) {
			s.Must(c.Write(sim.ChunkOf(i), i*sim.MiB))
		}
		time.Sleep(30 * time.Second)
		s.Must(s.Kill(s.B))
		s.Must(c.Write(sim.BlockOf('1'), (chunks+1)*sim.MiB))
		d, head, first := s.Disk(s.A), make(chan struct{}, 1), make([]byte, 4096)
		type place struct {
			name  string
			chunk int64
		}
		bad := map[place]bool{}
		names, err := d.List()
		s.Must(err)
		for _, name := range names {
			f, err := d.Open(name)
			s.Must(err)
			for _, at := range d.Written(name) {
				if _, err := f.ReadAt(first, at); err == nil && at%sim.MiB == 0 && strings.HasPrefix(name, "data") && first[0] >= 'a' && first[0] < 'a'+chunks {
					bad[place{name, at / sim.MiB}] = true
				}
			}
			s.Must(f.Close())
		}
		if len(bad) != chunks {
			s.Fatalf("found %d chunks", len(bad))
		}
		d.InterceptReads(func(name string, off, _ int64) error {
			head <- struct{}{}
			defer func() { <-head }()
			if off%sim.MiB != 0 || !bad[place{name, off / sim.MiB}] {
				return nil
			}
			time.Sleep(struggle)
			return syscall.EIO
		})
		var outcomes []func() error
		for i := range int64(chunks) {
			outcomes = append(outcomes, s.BeginRead(c, i*sim.MiB, sim.MiB))
		}
		other, slowest := s.Connect("w2", "g1"), time.Duration(0)
		for end := time.Now().Add(sim.Deadline); time.Now().Before(end); time.Sleep(struggle) {
			began := time.Now()
			s.Must(other.Read(first, chunks*sim.MiB))
			slowest = max(slowest, time.Since(began))
		}
		if slowest > 2*time.Second {
			s.Errorf("a read of a sound block waited %v behind those of bad sectors", slowest)
		}
		for _, outcome := range outcomes {
			s.ExpectError("a read of a bad sector", outcome(), nbd.EIO)
		}
	})
}
