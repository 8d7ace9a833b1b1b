package restore

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/testbed/sim"
)

func TestDiskThatARestoreGaveUpIsSetAsideAfterAnEmptyOne(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		s.BackUp()(true, s.A)
		s.FinishRestore(s.A)
		s.ChangeDisk(s.A, s.ChangeDisk(s.A, nil))
		s.AcceptLoss(s.A)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestDiskWithAVolumeThatARestoreMissedIsRefused(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.DeleteVolume("v", true)
		restore := s.BackUp()
		s.Create(admin.NewVolume{Name: "v", Size: sim.MiB})
		pair := s.Unit().Copies
		s.WriteTo("v", map[int64]byte{0: '1'})
		restore(true, pair...)
		s.FinishRestore(pair...)
		s.ChangeDisk(pair[0], s.ChangeDisk(pair[0], nil))
		if state := s.StateOf(pair[0]); state == "up" || !s.HasData(pair[0]) {
			s.Errorf("the server is %s; it has its data: %t", state, s.HasData(pair[0]))
		}
	})
}

func TestRightDiskIsSetAsideAfterARestoreOnAnOldOne(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.DeleteVolume("v", true)
		restore, old := s.BackUp(), map[string]*disk.Mem{}
		for _, name := range s.Named("s") {
			old[name] = s.Disk(name).Crash()
			s.Restart(name)
		}
		s.Create(admin.NewVolume{Name: "v", Size: 12 * sim.MiB, UnitSize: sim.MiB})
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		alone := map[int64]byte{}
		for _, u := range units {
			if i := slices.Index(u.Copies, s.A); i >= 0 {
				alone[int64(u.Index)*sim.MiB] = '2'
				s.Must(s.Kill(u.Copies[1-i]))
			}
		}
		s.WriteTo("v", alone)
		s.Must(s.Kill(s.A))
		right := s.Disk(s.A)
		s.SetDisk(s.A, old[s.A])
		restore(true)
		s.FinishRestore()
		s.ChangeDisk(s.A, right)
		s.AcceptLoss(s.A)
		s.ExpectIn("v", alone)
	})
}

func TestServerThatRanThroughARestoreKeepsItsDisk(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		backup, err := s.Admin().Backup(s.Context())
		s.Must(err)
		s.Isolate(true, s.A)
		others := slices.DeleteFunc(slices.Clone(s.Names), func(name string) bool { return name == s.A })
		for _, name := range others {
			s.Must(s.Kill(name))
		}
		s.EachManager(s.Wipe)
		s.Must(manager.Restore(s.Disk("m1"), s.Managers, backup.Data))
		s.Restart(others...)
		time.Sleep(10 * time.Second)
		s.FinishRestore(s.A)
		s.Isolate(false, s.A)
		time.Sleep(time.Minute)
		if !s.HasData(s.A) || s.Server(s.A).Healthy() == nil {
			s.Fatalf("the server has its data: %t, and its health is %v", s.HasData(s.A), s.Server(s.A).Healthy())
		}
	})
}

func TestEitherListOfStartsWillDo(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(s *sim.Story){
		"one has rotted":   func(s *sim.Story) { s.Flip(s.A, "boots") },
		"one is missing":   func(s *sim.Story) { s.Must(s.Disk(s.A).Remove("boots")) },
		"the copy is lost": func(s *sim.Story) { s.Must(s.Disk(s.A).Remove("boots.copy")) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				s.WriteAloneOnA()
				s.Must(s.Kill(s.A))
				harm(s)
				s.BackUp()(true)
				s.FinishRestore()
				s.ExpectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

func TestDataOfNobodysIsLeftAlone(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		sound, err := disk.ReadFile(s.Disk(s.A), "boots")
		s.Must(err)
		s.Flip(s.A, "boots")
		s.Flip(s.A, "boots.copy")
		s.Restart(s.A)
		time.Sleep(10 * time.Second)
		if s.StateOf(s.A) == "up" {
			s.Fatal("a server joined with data that may be another cluster's")
		}
		s.Must(s.Kill(s.A))
		s.Must(disk.WriteFile(s.Disk(s.A), "boots", sound))
		s.Restart(s.A)
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestEmptyStartLeavesACopySetAside(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.AcceptNothing()
		own := s.ChangeDisk(s.A, nil)
		if !slices.Contains(s.Unit().Aside, s.A) {
			s.Errorf("the unit is %+v, and has forgotten where its data may be", s.Unit())
		}
		s.ChangeDisk(s.A, own)
		s.ExpectQuarantinedOn(s.A, '1')
	})
}

// The record forgets the copy, since the unit has done without it. That is no permission to overwrite it.
func TestDiskThatWasDeclaredLostIsSetAsideAfterItsReplacement(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.PowerCut(s.A, func() {})
		s.GiveUpDisk(s.A)
		own := s.ChangeDisk(s.A, nil)
		s.Whole()
		s.WriteTo("v", map[int64]byte{0: '2'})
		s.ChangeDisk(s.A, own)
		s.ExpectQuarantinedOn(s.A, '1')
	})
}

func TestServerIsNotRemovedWithACopyThatMayBeTheOnlyOne(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.AcceptNothing()
		for _, when := range []string{"away", "back"} {
			if _, err := s.Admin().Remove(s.Context(), s.A); err == nil {
				s.Fatalf("the server was removed while it was %s", when)
			}
			s.Restart(s.A)
		}
		s.ExpectQuarantinedOn(s.A, '1')
	})
}

func TestTheListOfNodesCountsTheCopiesThatKeepAServerFromBeingRemoved(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.AcceptNothing()
		s.Restart(s.A)
		nodes, err := s.Admin().Nodes(s.Context())
		s.Must(err)
		for _, n := range nodes {
			if n.Name == s.A && n.Undecided != 1 {
				s.Errorf("the server is %+v", n)
			}
		}
	})
}

func TestMendedDiskIsNotRefilledFromItsReplacement(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Kill(s.B))
		s.Must(s.Wipe(s.B))
		repaired := s.ChangeDisk(s.A, nil)
		s.Restart(s.B)
		s.AcceptLoss(s.A)
		s.Whole()
		s.ChangeDisk(s.A, repaired)
		s.ExpectQuarantinedOn(s.A, '1')
		s.ExpectIn("v", map[int64]byte{sim.MiB: 0})
	})
}

// A server that was away while its unit was rebuilt elsewhere may delete its copy, unless the unit has been lost since.
func TestCopyThatWasReplacedGoesOnlyWhileItsSuccessorsStand(t *testing.T) {
	t.Parallel()
	absences := map[string]func(s *sim.Story, on bool){
		"stopped": func(s *sim.Story, on bool) {
			if s.Must(s.Kill(s.A)); !on {
				s.Must(s.Start(s.A))
			}
		},
		"cut off": func(s *sim.Story, on bool) { s.Isolate(on, s.A) },
		"cut off while the managers restart": func(s *sim.Story, on bool) {
			if !on {
				s.Restart(s.Named("m")...)
			}
			s.Isolate(on, s.A)
		},
	}
	for how, away := range absences {
		for outcome, lost := range map[string]bool{"they stand": false, "they are lost": true} {
			t.Run(how+", "+outcome, func(t *testing.T) {
				sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
					s.WriteTo("v", map[int64]byte{0: '1'})
					s.RebuildsSoon()
					away(s, true)
					s.AwaitRebuild(s.A)
					if successors := s.Unit().Copies; lost {
						s.Must(s.Kill(successors[1]))
						s.ChangeDisk(successors[0], nil)
						s.ChangeDisk(successors[1], nil)
					}
					away(s, false)
					time.Sleep(time.Minute)
					if lost {
						s.ExpectQuarantinedOn(s.A, '1')
					} else if s.HasData(s.A) || len(s.Unit().Aside) > 0 {
						s.Errorf("the copy was kept, and the unit is %+v", s.Unit())
					}
				})
			})
		}
	}
}

func TestCopiesOfAVolumeThatWasDestroyedMeanwhileGo(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Kill(s.A))
		s.DeleteVolume("v", true)
		s.Restart(s.A)
		if s.HasData(s.A) || s.HasData(s.B) {
			s.Error("a destroyed volume still takes room")
		}
	})
}
