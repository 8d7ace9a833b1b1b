package owners

import (
	"context"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// In these stories one process goes from one socket of its host to another. See same_client_test.go for the attaches' names.

func twoSockets(s *sim.Story, other string) (first, second load.Dialer, detach func()) {
	first, detachFirst := s.Socket(firstAttach)
	second, detachSecond := s.Socket(other)
	return first, second, func() {
		detachFirst()
		detachSecond()
	}
}

func readAndLeave(s *sim.Story, dial load.Dialer) {
	s.Helper()
	c := s.Untagged(dial)
	s.Expect(c, 0)
	c.Disconnect(s.Context())
	time.Sleep(time.Second)
}

func TestAnOutdatedProcessIsSoOnEverySocket(t *testing.T) {
	t.Parallel()
	ends := map[string]func(*sim.Story, *nbdclient.Client){
		"a clean disconnect": func(s *sim.Story, c *nbdclient.Client) { c.Disconnect(s.Context()) },
		"a lost connection":  func(_ *sim.Story, c *nbdclient.Client) { c.Close() },
	}
	for _, other := range otherAttaches {
		for name, end := range ends {
			t.Run(other+" after "+name, func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
					first, second, detach := twoSockets(s, other)
					defer detach()
					end(s, s.Untagged(first))
					time.Sleep(time.Second)
					c := s.Tagged(s.Dial("w7", "g2"), "colleague")
					s.Write(c, '1')
					c.Disconnect(s.Context())
					for range 2 { // the first refusal must not make it current
						c = s.Untagged(second)
						expectReadOnly(s, c)
						c.Disconnect(s.Context())
					}
					fresh, detachFresh := s.Socket("w3+c@q")
					defer detachFresh()
					s.Write(s.Untagged(fresh), '2')
				})
			})
		}
	}
}

func TestAProcessThatWroteLastMovesToAnotherSocket(t *testing.T) {
	t.Parallel()
	for _, other := range otherAttaches {
		t.Run(other, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				first, second, detach := twoSockets(s, other)
				defer detach()
				for _, dial := range []load.Dialer{first, second, second} {
					c := s.Untagged(dial)
					s.Write(c, '1')
					c.Disconnect(s.Context())
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestAProcessThatWroteLastReturnsToItsFirstSocket(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, otherAttaches[0])
		defer detach()
		for _, dial := range []load.Dialer{first, second} {
			c := s.Untagged(dial)
			s.Write(c, '1')
			c.Disconnect(s.Context())
			time.Sleep(time.Second)
		}
		known.Bug(s, known.Always, s.Untagged(first).Info().ReadOnly, "its own write on the second socket has outdated it")
	})
}

func TestAnOwnerThatLookedThroughAnotherSocketReturnsToItsOwn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, "w2+b@p")
		defer detach()
		c := s.Untagged(first)
		readAndLeave(s, second)
		s.Write(c, '1')
		c.Close()
		time.Sleep(time.Second)
		s.Write(s.Untagged(first), '2')
	})
}

func TestAProcessThatReadBeforeAnUpgradeIsOutdatedOnEverySocket(t *testing.T) {
	sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), admin.NewVolume{}, func(s *sim.Story) {
		s.Roll()
		first, second, detach := twoSockets(s, "w3+b@p")
		defer detach()
		readAndLeave(s, first)
		s.TakeTurn('1')
		finishUpgrade(s)
		expectReadOnly(s, s.Untagged(second))
	})
}

func TestAProcessThatARestoreForgotIsOutdatedOnEverySocket(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		first, second, detach := twoSockets(s, "w3+b@p")
		defer detach()
		readAndLeave(s, first)
		s.TakeTurn('1')
		s.CrashAndRestore(backup)
		time.Sleep(5 * time.Second)
		expectReadOnly(s, s.Untagged(second))
	})
}

func TestAProcessIsOutdatedAfterARestoreThoughItsAttachHasStopped(t *testing.T) {
	t.Parallel()
	for name, writesFirst := range map[string]bool{"a write before the restore": true, "a write after it": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				backup := s.BackUpManagers()
				first, detach := s.Socket(firstAttach)
				readAndLeave(s, first)
				detach()
				if writesFirst {
					writeAsColleague(s)
				}
				s.CrashAndRestore(backup)
				time.Sleep(5 * time.Second)
				if !writesFirst {
					writeAsColleague(s)
				}
				second, detach := s.Socket("w3+b@p")
				defer detach()
				expectReadOnly(s, s.Untagged(second))
				fresh, detachFresh := s.Socket("w3+c@q")
				defer detachFresh()
				s.Write(s.Untagged(fresh), '2')
			})
		})
	}
}

// No catalog describes a volume that has been destroyed.
func TestAProcessOfADestroyedVolumeIsOutdatedAfterARestore(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		backup := s.BackUpManagers()
		first, detach := s.Socket(firstAttach)
		readAndLeave(s, first)
		detach()
		s.Command(placement.Command{DeleteVolume: "v"})
		time.Sleep(5 * time.Second)
		s.CrashAndRestore(backup)
		s.Create(admin.NewVolume{Name: "v", Size: 4 << 20})
		second, detach := s.Socket("w3+b@p")
		defer detach()
		known.Bug(s, known.Always, !s.Untagged(second).Info().ReadOnly, "it may write to the namesake from its cache")
	})
}

func TestAProcessThatReadAVolumeBeforeItWasSharedIsOutdatedOnEverySocket(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, detach := s.Socket(firstAttach)
		readAndLeave(s, first)
		detach()
		s.TakeTurn('1')
		shareIdleVolume(s)
		second, detach := s.Socket("w3+b@p")
		defer detach()
		expectReadOnly(s, s.Untagged(second))
	})
}

func finishUpgrade(s *sim.Story) {
	s.Helper()
	_, err := s.Admin().FinishUpgrade(s.Context())
	s.Must(err)
	time.Sleep(time.Second)
}

func writeAsColleague(s *sim.Story) {
	c := s.Tagged(s.Dial("w7", "g2"), "colleague")
	s.Write(c, '1')
	c.Disconnect(s.Context())
	time.Sleep(time.Second)
}

func TestAskingASecondSocketForTheSizeForgetsNoCache(t *testing.T) {
	t.Parallel()
	for name, hasCache := range map[string]bool{"after a read": true, "with no cache": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				first, second, detach := twoSockets(s, otherAttaches[0])
				defer detach()
				if hasCache {
					readAndLeave(s, first)
				}
				conn, err := second(s.Context())
				s.Must(err)
				_, err = nbdclient.AskSize(conn, "v")
				s.Must(err)
				time.Sleep(time.Second)
				writeAsColleague(s)
				if c := s.Untagged(second); c.Info().ReadOnly != hasCache {
					s.Errorf("read-only is %v", c.Info().ReadOnly)
				}
			})
		})
	}
}

func TestAnOutdatedProcessIsSoUnderItsVolumesNewName(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, detach := s.Socket(firstAttach)
		readAndLeave(s, first)
		writeAsColleague(s)
		detach()
		s.Must(tryRename(s, "v", "films", false))
		ctx, cancel := context.WithCancel(s.Context())
		defer time.Sleep(time.Second)
		defer cancel()
		second, err := s.Attach(ctx, otherAttaches[0], "films")
		s.Must(err)
		c, err := s.OpenExport(second, "films")
		s.Must(err)
		expectReadOnly(s, c)
	})
}

func TestAnUpgradeLeavesAProcessOnBothItsSockets(t *testing.T) {
	for _, other := range otherAttaches {
		t.Run(other, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[0].AtLevel(cluster.OldestLevel), admin.NewVolume{Shared: true}, func(s *sim.Story) {
				s.Roll()
				first, second, detach := twoSockets(s, other)
				defer detach()
				both := []*nbdclient.Client{s.Untagged(first), s.Untagged(second)}
				for _, c := range both {
					s.Write(c, '1')
				}
				finishUpgrade(s)
				for _, c := range both {
					s.Write(c, '2')
				}
			})
		})
	}
}

func TestAnOwnerThatRunsKeepsItsVolumeFromAnotherSocket(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, "w1+b@q")
		defer detach()
		loseOwner := func() {
			owner := s.Untagged(first)
			s.Write(owner, '1')
			owner.Close()
			time.Sleep(time.Second)
		}
		loseOwner()
		other := s.Untagged(second)
		expectReadOnly(s, other)
		other.Disconnect(s.Context())
		loseOwner()
		s.Exited.Store(true)
		s.Write(s.Untagged(second), '2')
	})
}

func TestAnOwnerThatHasMovedToAnotherSocketKeepsItsVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, otherAttaches[0])
		defer detach()
		third, detachThird := s.Socket("w1+c@q")
		defer detachThird()
		owner := s.Untagged(first)
		s.Write(owner, '1')
		owner.Close()
		time.Sleep(time.Second)
		owner = s.Untagged(second)
		expectReadOnly(s, s.Untagged(third))
		s.Write(owner, '2')
	})
}

func TestTheLogForgetsTheProcessesOfSocketsThatHaveGone(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		job := func(socket string, exitsFirst bool, listedAfter int) {
			s.Helper()
			dial, detach := s.Socket(socket)
			readAndLeave(s, dial)
			s.Exited.Store(exitsFirst)
			detach()
			time.Sleep(2 * time.Second)
			s.View(func(state *placement.State) {
				if listed := len(state.DescribeProcesses("v")); listed != listedAfter {
					s.Errorf("after %s the log has %d processes, want %d", socket, listed, listedAfter)
				}
			})
		}
		job("w1+a@p", true, 0)
		s.Exited.Store(false)
		job("w1+b@q", false, 1)
		s.Exited.Store(true)
		job("w1+c@r", true, 0)
	})
}

func TestAnOwnerThatFirstLookedThroughAnotherSocketKeepsItsVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		first, second, detach := twoSockets(s, otherAttaches[0])
		defer detach()
		third, detachThird := s.Socket("w1+c@q")
		defer detachThird()
		owner := s.Untagged(first)
		s.Untagged(second).Disconnect(s.Context())
		s.Write(owner, '1')
		owner.Close()
		time.Sleep(time.Second)
		expectReadOnly(s, s.Untagged(third))
		s.Write(s.Untagged(first), '2')
	})
}
