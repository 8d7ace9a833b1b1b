package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// staysRefused checks that the unit is refused after every node has forgotten, until the loss is accepted.
func staysRefused(s *sim.Story, left byte) {
	s.Helper()
	s.Restart(append(s.Named("g"), s.A)...)
	c := s.Connect("w9", "g2")
	s.ExpectUnavailable(c)
	s.AcceptLoss(s.A)
	s.Expect(s.Remount(c), left)
}

// The log never heard of the last write. An idle gateway remembers it, and another is asked for the data.
func TestAGatewayExposesCopiesThatWerePutBack(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		revert := s.Snapshot(s.CurrentCopies(c, alone)...)
		s.WithoutManagers(func() {
			s.Write(c, '2')
			revert()
		})
		time.Sleep(5 * time.Second)
		s.ExpectUnavailable(s.Connect("w2", "g2"))
		s.ExpectUnavailable(c)
		staysRefused(s, '1')
	})
}

// The only node that remembers the last write had it acknowledged through a gateway that is gone, or only read it.
func TestARequestExposesCopiesThatWerePutBack(t *testing.T) {
	t.Parallel()
	for _, sender := range []string{"attach", "reader"} {
		t.Run(sender, func(t *testing.T) {
			sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
				var writer, reader *nbdclient.Client
				if sender == "attach" {
					var detach func()
					writer, detach = s.ConnectByAttach("w1")
					reader = writer
					defer detach()
				} else {
					writer = s.Connect("w1", "g1")
				}
				s.Write(writer, '1')
				if reader == nil {
					reader = s.Connect("w2", "g2")
				}
				revert := s.Snapshot(s.CurrentCopies(writer, alone)...)
				s.WithoutManagers(func() {
					s.Write(writer, '2')
					s.Expect(reader, '2')
					revert()
					for _, name := range s.Named("g") {
						if name != "g2" || sender == "attach" {
							s.Restart(name)
						}
					}
				})
				time.Sleep(10 * time.Second)
				s.ExpectUnavailable(reader)
				staysRefused(s, '1')
			})
		})
	}
}

// The attach that remembers is away while the copies restart, so they serve. Its word still counts when it is back.
func TestALateAttachExposesCopiesThatWerePutBack(t *testing.T) {
	t.Parallel()
	for name, forked := range map[string]bool{"read since": false, "written since": true} {
		t.Run(name, func(t *testing.T) {
			sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				s.Write(c, '1')
				other, detachOther := s.ConnectByAttach("w2")
				defer detachOther()
				s.Expect(other, '1') // a connection's first request may write its fence
				servers := s.CurrentCopies(c, alone)
				revert := s.Snapshot(servers...)
				var rightDisks func()
				s.WithoutManagers(func() {
					s.Write(c, '2')
					rightDisks = s.Snapshot(servers...)
					revertUnseen(s, revert, servers...)
				})
				time.Sleep(10 * time.Second)
				s.Expect(other, '1') // nothing in reach can tell
				for i := 0; forked && i < 5; i++ {
					s.Write(other, '3')
				}
				if forked && !alone { // the primary gets a record whose floor is above the lost write
					s.Must(s.Kill(s.B))
					s.Write(other, '3')
				}
				cutWorkstation(s, false, "w1")
				time.Sleep(30 * time.Second)
				s.ExpectUnavailable(other)
				if forked {
					if waits := s.Status().Waits; len(waits) != 1 || !strings.Contains(waits[0].Reason, "no disk has every write") {
						s.Errorf("status says %+v, want it to say that no disk is right", waits)
					}
					staysRefused(s, '3')
					return
				}
				rightDisks()
				if alone { // its contest gave it a new epoch, into which it moved its head, so no floor tells the two disks apart
					s.ExpectUnavailable(other)
					s.AcceptLoss(s.A)
					other = s.Remount(other)
				}
				s.Expect(other, '2')
			})
		})
	}
}

// Whatever has just happened to the unit or to the leader, a write that is 2 s old is in the log.
func TestTheLogKnowsOfEveryWriteWithinTwoSeconds(t *testing.T) {
	t.Parallel()
	for name, upset := range map[string]func(s *sim.Story, write func()){
		"steady": func(_ *sim.Story, write func()) { write() },
		"election": func(s *sim.Story, write func()) {
			leader := s.Leader()
			s.Must(s.Kill(leader))
			write()
			s.Await("a leader", func() bool { return s.Leader() != "" })
		},
		"swap": func(s *sim.Story, write func()) {
			write()
			swapRoles(s)
		},
		"rejoin": func(s *sim.Story, write func()) {
			s.Must(s.Kill(s.B))
			write()
			s.Must(s.Start(s.B))
			for s.Decided("rejoin") == 0 {
				write()
			}
		},
		"move": func(s *sim.Story, write func()) {
			s.MoveSlowly(s.A)
			for s.Decided("finish-move") == 0 {
				write()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Fill(c, 4, '1')
				time.Sleep(2 * time.Second)
				before, writes := s.Floor().Seq, uint64(0)
				if before == 0 {
					s.Fatal("the log knows of no write")
				}
				upset(s, func() {
					time.Sleep(20 * time.Millisecond)
					s.Write(c, '2')
					writes++
				})
				time.Sleep(2 * time.Second)
				if floor, head := s.Floor(), storedHead(s); floor != head || floor.Seq < before+writes {
					s.Errorf("the floor is %v, and the primary has come to %v with %d writes after number %d", floor, head, writes, before)
				}
			})
		})
	}
}

func storedHead(s *sim.Story) cluster.Head {
	primary := s.Unit().Copies[0]
	disks, err := chaos.OpenDisks(map[string]disk.FS{primary: s.Disk(primary).Crash()})
	s.Must(err)
	head, _ := disks[primary].State(s.Record().ID)
	s.Must(disks.Close())
	return head
}

func swapRoles(s *sim.Story) {
	swap := placement.Reaction{Swap: []placement.Copy{{Ref: new(s.Record()).Ref()}}, Action: placement.ActionSwap, Reason: "A test swaps the roles."}
	for _, p := range s.RunningManagers() {
		if p.Manager.Status().Leading {
			_, err := p.Manager.Propose(s.Context(), &placement.Command{Reactions: []placement.Reaction{swap}})
			s.Must(err)
		}
	}
	if s.Unit().Copies[0] != s.B {
		s.Fatal("the roles were not swapped")
	}
}
