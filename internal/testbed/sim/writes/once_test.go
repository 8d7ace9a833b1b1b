package writes

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// A client of a shared volume dies with writes unanswered, and another identity takes its place.
func TestWritesOfAnEndedConnectionAreNotSentAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		writes   int
		patience time.Duration
	}{"one": {1, time.Second}, "a hasty one": {1, 2 * time.Millisecond}, "more than a unit takes at once": {400, time.Second}} {
		for _, front := range []string{"g1", "w1"} {
			t.Run(name+" through "+front, func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
					s.Net.HonourAborts()
					_, detach := s.Socket("w1")
					defer detach()
					old, next := s.Connect("w1", front), s.Connect("w2", "g2")
					s.Write(old, '1')
					s.Isolate(true, front)
					for i := range c.writes {
						s.Must(old.Start(&nbdclient.Request{Command: load.Write, Offset: int64(c.writes-1-i) * 4096, Data: sim.BlockOf('x'), Done: func(error) {}}))
					}
					time.Sleep(c.patience)
					old.Close()
					time.Sleep(5 * time.Second)
					s.Write(next, '2')
					s.Isolate(false, front)
					time.Sleep(20 * time.Second)
					s.Expect(next, '2')
				})
			})
		}
	}
}

// The paused gateway finds the write and the close behind it together.
func TestUnreadWriteOfAnEndedConnectionNeverStarts(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		old, next := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(old, '1')
		s.Must(s.Pause("g1", true))
		sim.StartWrite(s, old, 'x')
		old.Close()
		s.Write(next, '2')
		s.Must(s.Pause("g1", false))
		time.Sleep(20 * time.Second)
		s.Expect(next, '2')
	})
}

// One piece of a write has landed and been overwritten when the other meets a fence.
func TestAFencedAttachRepeatsNoPieceThatWasAnswered(t *testing.T) {
	const unit = 1 << 20
	sim.Tell(t, admin.NewVolume{Size: 16 * unit, UnitSize: unit}, func(s *sim.Story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		second := 1
		for slices.ContainsFunc(units[second].Copies, func(name string) bool { return slices.Contains(units[second-1].Copies, name) }) {
			second++
		}
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '0')
		for _, name := range units[second].Copies {
			s.Must(s.Kill(name))
		}
		at, answered := int64(second)*unit-4096, make(chan error, 1)
		s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: at, Data: append(sim.BlockOf('1'), sim.BlockOf('1')...), Done: func(err error) { answered <- err }}))
		time.Sleep(100 * time.Millisecond)
		s.Must(c.Write(sim.BlockOf('2'), at))
		s.Isolate(true, "w1")
		s.FenceAttach()
		for _, name := range units[second].Copies {
			s.Must(s.Start(name))
		}
		s.Isolate(false, "w1")
		s.Must(<-answered)
		got := make([]byte, 2*4096)
		if s.Must(c.Read(got, at)); got[0] != '2' || got[4096] != '1' {
			s.Errorf("the blocks hold %q and %q, want 2 and 1", got[0], got[4096])
		}
	})
}

// Two writes of one block are unanswered when the attach is fenced, and it cannot know which have landed.
func TestAFencedAttachTakesNoBlockBack(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '0')
		reader := s.Connect("w2", "g2")
		var seen []byte
		look := func() {
			got := make([]byte, 4096)
			s.Must(reader.Read(got, 0))
			seen = slices.Compact(append(seen, got[0]))
		}
		for _, g := range s.Named("g") {
			s.Net.Cut(g, "w1")
		}
		for _, b := range []byte("12") {
			sim.StartWrite(s, c, b)
			look()
		}
		s.Isolate(true, "w1")
		s.FenceAttach()
		for _, name := range []string{s.A, s.B} {
			s.Disk(name).SetLatency(20 * time.Millisecond)
		}
		s.Isolate(false, "w1")
		for range 2000 {
			look()
			time.Sleep(5 * time.Millisecond)
		}
		if string(seen) != "12" {
			s.Errorf("the block read %q in turn", seen)
		}
	})
}

func TestAFencedAttachRepeatsAWriteThatNoOtherCrossed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '0')
		s.Isolate(true, "w1")
		s.FenceAttach()
		time.AfterFunc(time.Second, func() { s.Isolate(false, "w1") })
		_, errs := sim.Flood(100, func(i int) error { return c.Write(sim.BlockOf('1'), int64(i)*4096) })
		s.Must(errors.Join(errs...))
		s.Expect(c, '1')
	})
}

func expectArchived(s *sim.Story, b byte) {
	s.Helper()
	conn, err := s.Dial("w3", "g3")(s.Context())
	s.Must(err)
	c, err := nbdclient.Connect(s.Context(), conn, "archive", nbdclient.Options{})
	s.Must(err)
	defer c.Close()
	s.Expect(c, b)
}

func TestAnAttachServesWhicheverVolumeHasItsName(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"owned": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				defer detach()
				old := s.Open(dial)
				s.Write(old, '1')
				s.PassName()
				s.ExpectError("an old client's write", old.Write(sim.BlockOf('x'), 0), nbd.EIO)
				next := s.Connect("w1+b", "w1")
				s.Expect(next, 0)
				s.Write(next, '2')
				s.ExpectUnavailable(old)
				s.ExpectError("an old client's write", old.Write(sim.BlockOf('x'), 0), nbd.EIO)
				old.Disconnect(s.Context())
				s.Write(next, '3')
				s.Expect(s.Connect("w2", "g2"), '3')
				expectArchived(s, '1')
			})
		})
	}
}

// The gateway has not heard that the name has passed when its client asks for it.
func TestAGatewayThatIsBehindWritesIntoNoRenamedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first := s.Connect("w2", "g2")
		s.Write(first, '1')
		first.Disconnect(s.Context())
		s.Isolate(true, "g1")
		s.PassName()
		time.AfterFunc(time.Second, func() { s.Isolate(false, "g1") })
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		if c, err := nbdclient.Connect(s.Context(), conn, "v", nbdclient.Options{}); err == nil {
			s.Write(c, '2')
			c.Close()
		}
		expectArchived(s, '1')
	})
}
