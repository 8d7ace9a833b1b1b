package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// A client of a shared volume dies with writes unanswered, and another identity takes its place.
func TestWritesOfAnEndedConnectionAreNotSentAgain(t *testing.T) {
	for name, c := range map[string]struct {
		writes   int
		patience time.Duration
	}{"one": {1, time.Second}, "a hasty one": {1, 2 * ms}, "more than a unit takes at once": {400, time.Second}} {
		for _, front := range []string{"g1", "w1"} {
			t.Run(name+" through "+front, func(t *testing.T) {
				tell(t, admin.NewVolume{Shared: true}, func(s *story) {
					s.Net.HonourAborts()
					_, detach := s.socket("w1")
					defer detach()
					old, next := s.connect("w1", front), s.connect("w2", "g2")
					s.write(old, '1')
					s.isolate(true, front)
					for i := range c.writes {
						s.must(old.Start(&nbdclient.Request{Command: load.Write, Offset: int64(c.writes-1-i) * 4096, Data: blockOf('x'), Done: func(error) {}}))
					}
					time.Sleep(c.patience)
					old.Close()
					time.Sleep(5 * time.Second)
					s.write(next, '2')
					s.isolate(false, front)
					time.Sleep(20 * time.Second)
					s.expect(next, '2')
				})
			})
		}
	}
}

// The paused gateway finds the write and the close behind it together.
func TestUnreadWriteOfAnEndedConnectionNeverStarts(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		old, next := s.connect("w1", "g1"), s.connect("w2", "g2")
		s.write(old, '1')
		s.must(s.Pause("g1", true))
		startWrite(s, old, 'x')
		old.Close()
		s.write(next, '2')
		s.must(s.Pause("g1", false))
		time.Sleep(20 * time.Second)
		s.expect(next, '2')
	})
}

// fenceAttach has another attach of w1's identity look at the volume while w1 is cut off.
func (s *story) fenceAttach() {
	s.Helper()
	rival, detach := s.socket("w1+b")
	defer detach()
	looker := s.open(rival)
	if looker.Disconnect(s.Context()); looker.Info().ReadOnly {
		s.Fatal("the attach was not fenced, so this test shows nothing")
	}
}

// One piece of a write has landed and been overwritten when the other meets a fence.
func TestAFencedAttachRepeatsNoPieceThatWasAnswered(t *testing.T) {
	const unit = 1 << 20
	tell(t, admin.NewVolume{Size: 16 * unit, UnitSize: unit}, func(s *story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		second := 1
		for slices.ContainsFunc(units[second].Copies, func(name string) bool { return slices.Contains(units[second-1].Copies, name) }) {
			second++
		}
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '0')
		for _, name := range units[second].Copies {
			s.must(s.kill(name))
		}
		at, answered := int64(second)*unit-4096, make(chan error, 1)
		s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: at, Data: append(blockOf('1'), blockOf('1')...), Done: func(err error) { answered <- err }}))
		time.Sleep(100 * time.Millisecond)
		s.must(c.Write(blockOf('2'), at))
		s.isolate(true, "w1")
		s.fenceAttach()
		for _, name := range units[second].Copies {
			s.must(s.Start(name))
		}
		s.isolate(false, "w1")
		s.must(<-answered)
		got := make([]byte, 2*4096)
		if s.must(c.Read(got, at)); got[0] != '2' || got[4096] != '1' {
			s.Errorf("the blocks hold %q and %q, want 2 and 1", got[0], got[4096])
		}
	})
}

// Two writes of one block are unanswered when the attach is fenced, and it cannot know which have landed.
func TestAFencedAttachTakesNoBlockBack(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '0')
		reader := s.connect("w2", "g2")
		var seen []byte
		look := func() {
			got := make([]byte, 4096)
			s.must(reader.Read(got, 0))
			seen = slices.Compact(append(seen, got[0]))
		}
		for _, g := range s.named("g") {
			s.Net.Cut(g, "w1")
		}
		for _, b := range []byte("12") {
			startWrite(s, c, b)
			look()
		}
		s.isolate(true, "w1")
		s.fenceAttach()
		for _, name := range []string{s.a, s.b} {
			s.Disk(name).SetLatency(20 * time.Millisecond)
		}
		s.isolate(false, "w1")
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
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '0')
		s.isolate(true, "w1")
		s.fenceAttach()
		time.AfterFunc(time.Second, func() { s.isolate(false, "w1") })
		_, errs := flood(100, func(i int) error { return c.Write(blockOf('1'), int64(i)*4096) })
		s.must(errors.Join(errs...))
		s.expect(c, '1')
	})
}

// passName renames "v" to "archive" in the only way there is, and makes a new "v".
func (s *story) passName() {
	s.Helper()
	v := s.volume()
	_, err := s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true})
	s.must(err)
	_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: "archive"})
	s.must(err)
	_, err = s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "v", Size: v.Size, Shared: v.Shared})
	s.must(err)
}

func (s *story) expectArchived(b byte) {
	s.Helper()
	conn, err := s.Dial("w3", "g3")(s.Context())
	s.must(err)
	c, err := nbdclient.Connect(s.Context(), conn, "archive", nbdclient.Options{})
	s.must(err)
	defer c.Close()
	s.expect(c, b)
}

func TestAnAttachServesWhicheverVolumeHasItsName(t *testing.T) {
	for name, shared := range map[string]bool{"owned": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				dial, detach := s.socket("w1")
				defer detach()
				old := s.open(dial)
				s.write(old, '1')
				s.passName()
				s.expectError("an old client's write", old.Write(blockOf('x'), 0), nbd.EIO)
				next := s.connect("w1+b", "w1")
				s.expect(next, 0)
				s.write(next, '2')
				s.expectUnavailable(old)
				s.expectError("an old client's write", old.Write(blockOf('x'), 0), nbd.EIO)
				old.Disconnect(s.Context())
				s.write(next, '3')
				s.expect(s.connect("w2", "g2"), '3')
				s.expectArchived('1')
			})
		})
	}
}

// The gateway has not heard that the name has passed when its client asks for it.
func TestAGatewayThatIsBehindWritesIntoNoRenamedVolume(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		first := s.connect("w2", "g2")
		s.write(first, '1')
		first.Disconnect(s.Context())
		s.isolate(true, "g1")
		s.passName()
		time.AfterFunc(time.Second, func() { s.isolate(false, "g1") })
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.must(err)
		if c, err := nbdclient.Connect(s.Context(), conn, "v", nbdclient.Options{}); err == nil {
			s.write(c, '2')
			c.Close()
		}
		s.expectArchived('1')
	})
}
