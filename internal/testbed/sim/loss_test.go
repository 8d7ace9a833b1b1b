package sim

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

const (
	mib = 1 << 20
	// failing stands for a block that gives an I/O error.
	failing = '!'
)

// byteAt returns the byte that fills the block at an offset, or failing.
func (s *story) byteAt(c *nbdclient.Client, offset int64) byte {
	s.Helper()
	got := make([]byte, 4096)
	err := c.Read(got, offset)
	if errors.Is(err, nbd.EIO) {
		return failing
	}
	if s.must(err); !bytes.Equal(got, blockOf(got[0])) {
		s.Fatalf("the block at %d is mixed", offset)
	}
	return got[0]
}

func (s *story) expectAt(c *nbdclient.Client, want map[int64]byte) {
	s.Helper()
	for offset, b := range want {
		if got := s.byteAt(c, offset); got != b {
			s.Fatalf("read %q at %d, want %q", got, offset, b)
		}
	}
}

func (s *story) expectRisk(risks []admin.Risk, err error, words string) {
	s.Helper()
	if s.must(err); len(risks) != 1 || !strings.Contains(risks[0].Loss, words) {
		s.Fatalf("the risks are %+v, want one with %q", risks, words)
	}
}

func (s *story) noted(words string) bool {
	return slices.ContainsFunc(s.status().Notes, func(note string) bool { return strings.Contains(note, words) })
}

func (s *story) copyRate(rate string) {
	_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": rate})
	s.must(err)
}

var oneUnit = admin.NewVolume{Size: 16 * mib, UnitSize: 16 * mib}

// loseDuringRefill fills the volume with '1', replaces b's disk, and stops a while it refills b.
func (s *story) loseDuringRefill() *nbdclient.Client {
	c := s.connect("w1", "g1")
	s.fill(c, 16, '1')
	s.copyRate("1MiB")
	s.must(s.kill(s.b))
	s.must(s.Wipe(s.b))
	s.must(s.Start(s.b))
	time.Sleep(3 * time.Second)
	s.must(s.Stop(s.a, true))
	time.Sleep(10 * time.Second)
	s.copyRate("1GiB")
	return c
}

func TestWhatAnAcceptedCopyLacksGivesErrorsUntilItIsWritten(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.loseDuringRefill()
		risks, err := s.Admin().OnlyCopies(s.Context(), s.a)
		s.expectRisk(risks, err, "incomplete")
		risks, err = s.Admin().Stuck(s.Context(), s.b)
		s.expectRisk(risks, err, "incomplete")
		s.acceptLoss(s.b)

		want := map[int64]byte{0: '1', 10 * mib: failing, 15 * mib: failing}
		s.expectAt(c, want)
		s.expectError("a write to part of a lost block", c.Write([]byte{1}, 15*mib), nbd.EIO)
		if extents, err := c.Status(15*mib, mib); err == nil && slices.ContainsFunc(extents, func(e frontend.Extent) bool { return e.Hole }) {
			s.Errorf("lost data is mapped as a hole: %v", extents)
		}
		// Once alone or while the new secondary fills, and once on two copies.
		for _, at := range []int64{8 * mib, 11 * mib} {
			done := make(chan error, 2)
			for _, offset := range []int64{at, at + 8192} {
				go func() { done <- c.Write(blockOf('2'), offset) }()
			}
			s.must(errors.Join(<-done, <-done, c.Zero(at+mib, mib+4096)))
			want[at], want[at+4096], want[at+8192] = '2', failing, '2'
			want[at+mib], want[at+2*mib-4096], want[at+2*mib], want[at+2*mib+4096] = 0, 0, 0, failing
			s.expectAt(c, want)
			s.await("two copies", func() bool { return !s.unit().Degraded })
		}
		for range 2 { // until neither copy is one that took the writes
			leaving := s.unit().Copies[0]
			_, err := s.Admin().Drain(s.Context(), leaving, true)
			s.must(err)
			s.await("the move", func() bool { return !slices.Contains(s.unit().Copies, leaving) })
			s.expectAt(c, want)
		}
		s.restart(s.unit().Copies...)
		s.expectAt(c, want)
		s.must(s.kill(s.unit().Copies[0]))
		s.expectAt(c, want)
		if !s.noted("incomplete copy was accepted") {
			s.Errorf("status says only %q", s.status().Notes)
		}
	})
}

func TestAServerThatHadNoCopyServesNoZeros(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		for _, name := range []string{s.a, s.b} {
			s.must(s.kill(name))
		}
		for _, name := range []string{s.b, s.a} {
			risks, err := s.Admin().OnlyCopies(s.Context(), name)
			s.must(err)
			_, err = s.Admin().DiskLost(s.Context(), name, risks)
			s.must(err)
		}
		fresh := slices.DeleteFunc(s.named("s"), func(name string) bool { return name == s.a || name == s.b })[0]
		risks, err := s.Admin().Stuck(s.Context(), fresh)
		s.expectRisk(risks, err, "is empty")
		s.acceptLoss(fresh)
		s.expectAt(c, map[int64]byte{0: failing})
		s.write(c, '2')
		s.expectAt(c, map[int64]byte{0: '2', 4096: failing})
	})
}

func TestAStaleCopyKeepsItsHoles(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.kill(s.b))
		s.write(c, '2')
		s.must(s.kill(s.a))
		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		risks, err := s.Admin().Stuck(s.Context(), s.b)
		s.expectRisk(risks, err, "took alone")
		s.acceptLoss(s.b)
		s.expectAt(c, map[int64]byte{0: '1', mib: 0})
	})
}

func (s *story) useAside(server string) error {
	risks, err := s.Admin().Aside(s.Context(), server)
	if err == nil {
		_, err = s.Admin().UseAside(s.Context(), server, risks)
	}
	return err
}

func TestTheCopyThatWasPassedOverIsKept(t *testing.T) {
	for name, spare := range map[string]bool{"another server takes its place": true, "none can": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				for _, name := range s.named("s") {
					if !spare && name != s.a && name != s.b {
						_, err := s.Admin().Remove(s.Context(), name)
						s.must(err)
					}
				}
				c := s.loseDuringRefill()
				s.acceptLoss(s.b)
				s.write(c, '2')
				s.must(s.Start(s.a))
				time.Sleep(30 * time.Second)
				s.restart(s.a)
				if !s.noted("use-aside "+s.a) || s.unit().Degraded == spare {
					s.Fatalf("the unit is %+v, and status says %q", s.unit(), s.status().Notes)
				}
				if _, err := s.Admin().Remove(s.Context(), s.a); err == nil {
					s.Fatal("a server was removed with a copy set aside")
				}

				// There and back again, and there: neither history is lost.
				first, second := map[int64]byte{0: '1', 15 * mib: '1'}, map[int64]byte{0: '2', 15 * mib: failing}
				for i, want := range []map[int64]byte{first, second, first} {
					c.Disconnect(s.Context())
					time.Sleep(10 * time.Second)
					s.must(s.useAside([]string{s.a, s.b}[i%2]))
					c = s.connect("w1", "g1")
					if s.expectAt(c, want); s.unit().Incomplete != (i == 1) {
						s.Fatalf("the unit is %+v", s.unit())
					}
				}

				for _, aside := range s.unit().Aside {
					risks, err := s.Admin().Aside(s.Context(), aside)
					s.must(err)
					_, err = s.Admin().DiscardAside(s.Context(), aside, risks)
					s.must(err)
				}
				s.whole()
				if s.expectAt(c, first); s.noted("aside") {
					s.Errorf("status still says %q", s.status().Notes)
				}
			})
		})
	}
}

func TestNoGoingBackUnderAMountedVolume(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.loseDuringRefill()
		s.acceptLoss(s.b)
		s.must(s.Start(s.a))
		time.Sleep(10 * time.Second)
		if err := s.useAside(s.a); err == nil || !strings.Contains(err.Error(), "in use") {
			s.Fatalf("going back gave %v", err)
		}
	})
}
