package sim

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
)

// replaceAway writes '1', has a go away, and returns the two servers that have the unit then.
func (s *story) replaceAway(away func()) (successors []string) {
	s.writeTo("v", map[int64]byte{0: '1'})
	s.rebuildsSoon()
	away()
	s.awaitRebuild(s.a)
	return s.unit().Copies
}

// Once the other two have set their empty copies aside, the absent server is the only place for a second copy.
func TestCopyFromBeforeAnAcceptedLossIsNotOverwritten(t *testing.T) {
	for how, away := range map[string]func(s *story, on bool){
		"cut off": func(s *story, on bool) { s.isolate(on, s.a) },
		"stopped": func(s *story, on bool) {
			if s.must(s.kill(s.a)); !on {
				s.must(s.Start(s.a))
			}
		},
	} {
		t.Run(how, func(t *testing.T) {
			tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, oneUnit, func(s *story) {
				successors := s.replaceAway(func() { away(s, true) })
				s.must(s.kill(successors[1]))
				s.changeDisk(successors[0], nil)
				s.changeDisk(successors[1], nil)
				s.acceptLoss(s.unit().Copies[0])
				time.Sleep(11 * time.Minute) // the cooldown
				away(s, false)
				time.Sleep(time.Minute)
				s.expectAsideOn(s.a, '1')
			})
		})
	}
}

func TestMendedDiskIsSetAsideAtItsSecondStart(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		s.must(s.kill(s.b))
		s.must(s.Wipe(s.b))
		mended := s.changeDisk(s.a, nil)
		s.restart(s.b)
		others := s.besides("s", s.a, s.b)
		for _, name := range others {
			s.must(s.kill(name))
		}
		s.acceptLoss(s.a)
		mended = s.changeDisk(s.a, s.changeDisk(s.a, mended)) // while it has the only current copy
		s.restart(others...)
		s.whole()
		s.changeDisk(s.a, mended)
		s.expectAsideOn(s.a, '1')
	})
}

func TestReplacedCopyStaysWhileItsSuccessorsAreDown(t *testing.T) {
	for outcome, lost := range map[string]bool{"they return": false, "they are lost": true} {
		t.Run(outcome, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				successors := s.replaceAway(func() { s.must(s.kill(s.a)) })
				for _, name := range successors {
					s.must(s.kill(name))
				}
				s.restart(s.a)
				time.Sleep(time.Minute)
				if !s.hasData(s.a) {
					s.Fatal("the only copy in reach was deleted")
				}
				if lost {
					s.giveUpDisk(successors[0])
					s.giveUpDisk(successors[1])
					time.Sleep(10 * time.Second)
					s.acceptLoss(s.a)
					s.expectIn("v", map[int64]byte{0: '1'})
					return
				}
				s.restart(successors...)
				time.Sleep(time.Minute)
				if s.hasData(s.a) || len(s.unit().Aside) > 0 {
					s.Errorf("the copy was kept, and the unit is %+v", s.unit())
				}
			})
		})
	}
}

func TestUnitStopsWhenARemovedServerTurnsUpAhead(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.goOnWithAnOldDisk(s.b, s.a)
		s.awaitRebuild(s.a)
		_, err := s.Admin().Remove(s.Context(), s.a)
		s.must(err)
		s.restart(s.a)
		s.expectStoppedFor(s.a)
	})
}

// The partner was running and trusted when it went on alone, so whatever else the server has was never acknowledged.
func TestDiskThatWasStaleBeforeItWasDeclaredLostStopsNothing(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.cutBetween(true, []string{s.a}, s.besides("", s.a, "g1"))
		outcome := s.begin(c, nbdclient.Request{Command: proto.CmdWrite, Data: blockOf('2')})
		time.Sleep(10 * time.Millisecond)
		s.must(s.kill(s.a))
		s.cutBetween(false, []string{s.a}, s.besides("", s.a, "g1"))
		s.must(outcome())
		s.giveUpDisk(s.a)
		s.awaitRebuild(s.a)
		s.changeDisk(s.a, s.changeDisk(s.a, nil))
		if waits := s.status().Waits; len(waits) > 0 {
			s.Errorf("the waits are %+v", waits)
		}
		s.expect(c, '2')
	})
}
