package sim

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/storage/disk"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
)

// snapshot copies some servers' disks. putBack restarts the servers on those copies.
func (s *story) snapshot(servers ...string) (putBack func()) {
	var restores []func() error
	for _, name := range servers {
		restore, err := s.CopyDisk(name)
		s.must(err)
		restores = append(restores, restore)
	}
	return func() {
		for i, name := range servers {
			s.must(s.Stop(name, true))
			s.must(restores[i]())
		}
		for _, name := range servers {
			s.must(s.Start(name))
		}
	}
}

// currentCopies returns a pair, or stops one of it and returns the only copy.
func (s *story) currentCopies(c *nbdclient.Client, alone bool) []string {
	if !alone {
		return []string{s.a, s.b}
	}
	s.must(s.Stop(s.b, true))
	s.write(c, '1')
	return []string{s.a}
}

// withoutManagers keeps the log from hearing of some writes.
func (s *story) withoutManagers(do func()) {
	s.eachManager(s.kill)
	do()
	s.eachManager(s.Start)
}

// pairOrAlone uses a shared volume, so that each workstation may write.
func pairOrAlone(t *testing.T, script func(s *story, alone bool)) {
	for name, alone := range map[string]bool{"pair": false, "only copy": true} {
		t.Run(name, func(t *testing.T) { tell(t, admin.NewVolume{Shared: true}, func(s *story) { script(s, alone) }) })
	}
}

// staysRefused checks that the unit is refused after every node has forgotten, until the loss is accepted.
func (s *story) staysRefused(left byte) {
	s.Helper()
	s.restart(append(s.named("g"), s.a)...)
	c := s.connect("w9", "g2")
	s.expectUnavailable(c)
	s.acceptLoss(s.a)
	s.expect(c, left)
}

// The log never heard of the last write. An idle gateway remembers it, and another is asked for the data.
func TestAGatewayExposesCopiesThatWerePutBack(t *testing.T) {
	pairOrAlone(t, func(s *story, alone bool) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		putBack := s.snapshot(s.currentCopies(c, alone)...)
		s.withoutManagers(func() {
			s.write(c, '2')
			putBack()
		})
		time.Sleep(5 * time.Second)
		s.expectUnavailable(s.connect("w2", "g2"))
		s.expectUnavailable(c)
		s.staysRefused('1')
	})
}

// The only node that remembers the last write had it acknowledged through a gateway that is gone, or only read it.
func TestARequestExposesCopiesThatWerePutBack(t *testing.T) {
	for _, sender := range []string{"attach", "reader"} {
		t.Run(sender, func(t *testing.T) {
			pairOrAlone(t, func(s *story, alone bool) {
				var writer, reader *nbdclient.Client
				if sender == "attach" {
					var detach func()
					writer, detach = s.attach("w1")
					reader = writer
					defer detach()
				} else {
					writer = s.connect("w1", "g1")
				}
				s.write(writer, '1')
				if reader == nil {
					reader = s.connect("w2", "g2")
				}
				putBack := s.snapshot(s.currentCopies(writer, alone)...)
				s.withoutManagers(func() {
					s.write(writer, '2')
					s.expect(reader, '2')
					putBack()
					for _, name := range s.named("g") {
						if name != "g2" || sender == "attach" {
							s.restart(name)
						}
					}
				})
				time.Sleep(10 * time.Second)
				s.expectUnavailable(reader)
				s.staysRefused('1')
			})
		})
	}
}

// The attach that remembers is away while the copies restart, so they serve. Its word still counts when it is back.
func TestALateAttachExposesCopiesThatWerePutBack(t *testing.T) {
	for name, forked := range map[string]bool{"read since": false, "written since": true} {
		t.Run(name, func(t *testing.T) {
			pairOrAlone(t, func(s *story, alone bool) {
				c, detach := s.attach("w1")
				defer detach()
				s.write(c, '1')
				other, detachOther := s.attach("w2")
				defer detachOther()
				s.expect(other, '1') // a connection's first request may write its fence
				servers := s.currentCopies(c, alone)
				putBack := s.snapshot(servers...)
				var rightDisks func()
				s.withoutManagers(func() {
					s.write(c, '2')
					rightDisks = s.snapshot(servers...)
					s.putBackUnseen(putBack, servers...)
				})
				time.Sleep(10 * time.Second)
				s.expect(other, '1') // nothing in reach can tell
				for i := 0; forked && i < 5; i++ {
					s.write(other, '3')
				}
				if forked && !alone { // the primary gets a record whose floor is above the lost write
					s.must(s.kill(s.b))
					s.write(other, '3')
				}
				s.cutWorkstation(false, "w1")
				time.Sleep(30 * time.Second)
				s.expectUnavailable(other)
				if forked {
					if waits := s.status().Waits; len(waits) != 1 || !strings.Contains(waits[0].Reason, "no disk has every write") {
						s.Errorf("status says %+v, want it to say that no disk is right", waits)
					}
					s.staysRefused('3')
					return
				}
				rightDisks()
				if alone { // its contest gave it a new epoch, into which it moved its head, so no floor tells the two disks apart
					s.expectUnavailable(other)
					s.acceptLoss(s.a)
				}
				s.expect(other, '2')
			})
		})
	}
}

// Whatever has just happened to the unit or to the leader, a write that is 2 s old is in the log.
func TestTheLogKnowsOfEveryWriteWithinTwoSeconds(t *testing.T) {
	for name, upset := range map[string]func(s *story, write func()){
		"steady": func(_ *story, write func()) { write() },
		"election": func(s *story, write func()) {
			leader := s.Leader()
			s.must(s.kill(leader))
			write()
			s.await("a leader", func() bool { return s.Leader() != "" })
		},
		"swap": func(s *story, write func()) {
			write()
			s.swapRoles()
		},
		"rejoin": func(s *story, write func()) {
			s.must(s.kill(s.b))
			write()
			s.must(s.Start(s.b))
			for s.decided("rejoin") == 0 {
				write()
			}
		},
		"move": func(s *story, write func()) {
			s.moveSlowly(s.a)
			for s.decided("finish-move") == 0 {
				write()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.fill(c, 4, '1')
				time.Sleep(2 * time.Second)
				before, writes := s.floor().Seq, uint64(0)
				if before == 0 {
					s.Fatal("the log knows of no write")
				}
				upset(s, func() {
					time.Sleep(20 * time.Millisecond)
					s.write(c, '2')
					writes++
				})
				time.Sleep(2 * time.Second)
				if floor, head := s.floor(), s.storedHead(); floor != head || floor.Seq < before+writes {
					s.Errorf("the floor is %v, and the primary has come to %v with %d writes after number %d", floor, head, writes, before)
				}
			})
		})
	}
}

func (s *story) record() (u placement.Unit) {
	s.View(func(state *placement.State) { u = *state.UnitsOf(state.VolumeNamed("v").ID)[0] })
	return u
}

func (s *story) floor() cluster.Head { return s.record().Floor }

func (s *story) storedHead() cluster.Head {
	primary := s.unit().Copies[0]
	disks, err := chaos.OpenDisks(map[string]disk.FS{primary: s.Disk(primary).Crash()})
	s.must(err)
	head, _ := disks[primary].State(s.record().ID)
	s.must(disks.Close())
	return head
}

func (s *story) swapRoles() {
	swap := placement.Reaction{Swap: []placement.Ref{new(s.record()).Ref()}, Action: placement.ActionSwap, Reason: "A test swaps the roles."}
	for _, p := range s.runningManagers() {
		if p.manager.Status().Leading {
			_, err := p.manager.Propose(s.Context(), &placement.Command{Reactions: []placement.Reaction{swap}})
			s.must(err)
		}
	}
	if s.unit().Copies[0] != s.b {
		s.Fatal("the roles were not swapped")
	}
}
