package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/storage/disk"
	"causeway/internal/storage/store"
)

// hasData reports whether a power loss would leave any chunk on a server's disk.
func (s *story) hasData(server string) bool {
	s.Helper()
	st, err := store.Open(s.Disk(server).Crash(), store.Options{})
	s.must(err)
	defer func() { s.must(st.Close()) }()
	for _, id := range st.Units() {
		if len(st.Regions(id)) > 0 {
			return true
		}
	}
	return false
}

// changeDisk restarts a server on another disk, or with nil an empty one, and returns the one that it had.
func (s *story) changeDisk(server string, next *disk.Mem) *disk.Mem {
	s.Helper()
	s.must(s.kill(server))
	last := s.Disk(server)
	if next == nil {
		next = disk.NewMem(1)
	}
	s.setDisk(server, next)
	s.must(s.Start(server))
	time.Sleep(10 * time.Second)
	return last
}

// writeAloneOnA leaves '1' on b, which is stopped, and '2' only on a.
func (s *story) writeAloneOnA() {
	s.writeTo("v", map[int64]byte{0: '1'})
	s.must(s.kill(s.b))
	s.writeTo("v", map[int64]byte{0: '2'})
}

// expectAsideOn checks that status offers the server's copy, and that it has this byte.
func (s *story) expectAsideOn(server string, b byte) {
	s.Helper()
	if !s.noted("use-aside " + server) {
		s.Fatalf("the unit is %+v, and status says only %q", s.unit(), s.status().Notes)
	}
	s.must(s.useAside(server))
	s.expectIn("v", map[int64]byte{0: b})
}

func (s *story) giveUpDisk(server string) {
	s.Helper()
	risks, err := s.Admin().OnlyCopies(s.Context(), server)
	s.must(err)
	_, err = s.Admin().DiskLost(s.Context(), server, risks)
	s.must(err)
}

func (s *story) bystander() string {
	return slices.DeleteFunc(s.named("s"), func(name string) bool { return name == s.a || name == s.b })[0]
}

// acceptNothing declares both disks lost, a's first, and starts the unit afresh on a third server.
func (s *story) acceptNothing() {
	s.writeTo("v", map[int64]byte{0: '1'})
	s.must(s.kill(s.a))
	s.must(s.kill(s.b))
	time.Sleep(10 * time.Second)
	s.giveUpDisk(s.a)
	s.giveUpDisk(s.b)
	s.acceptLoss(s.bystander())
	time.Sleep(10 * time.Second)
}

func TestDiskThatARestoreGaveUpIsSetAsideAfterAnEmptyOne(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeAloneOnA()
		s.backUp()(true, s.a)
		s.finishRestore(s.a)
		s.changeDisk(s.a, s.changeDisk(s.a, nil))
		s.acceptLoss(s.a)
		s.expectIn("v", map[int64]byte{0: '2'})
	})
}

func TestDiskWithAVolumeThatARestoreMissedIsRefused(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.deleteVolume("v", true)
		restore := s.backUp()
		s.create(admin.NewVolume{Name: "v", Size: mib})
		pair := s.unit().Copies
		s.writeTo("v", map[int64]byte{0: '1'})
		restore(true, pair...)
		s.finishRestore(pair...)
		s.changeDisk(pair[0], s.changeDisk(pair[0], nil))
		if state := s.stateOf(pair[0]); state == "up" || !s.hasData(pair[0]) {
			s.Errorf("the server is %s; it has its data: %t", state, s.hasData(pair[0]))
		}
	})
}

func TestRightDiskIsSetAsideAfterARestoreOnAnOldOne(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.deleteVolume("v", true)
		restore, old := s.backUp(), map[string]*disk.Mem{}
		for _, name := range s.named("s") {
			old[name] = s.Disk(name).Crash()
			s.restart(name)
		}
		s.create(admin.NewVolume{Name: "v", Size: 12 * mib, UnitSize: mib})
		units, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		alone := map[int64]byte{}
		for _, u := range units {
			if i := slices.Index(u.Copies, s.a); i >= 0 {
				alone[int64(u.Index)*mib] = '2'
				s.must(s.kill(u.Copies[1-i]))
			}
		}
		s.writeTo("v", alone)
		s.must(s.kill(s.a))
		right := s.Disk(s.a)
		s.setDisk(s.a, old[s.a])
		restore(true)
		s.finishRestore()
		s.changeDisk(s.a, right)
		s.acceptLoss(s.a)
		s.expectIn("v", alone)
	})
}

func TestServerThatRanThroughARestoreKeepsItsDisk(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeAloneOnA()
		backup, err := s.Admin().Backup(s.Context())
		s.must(err)
		s.isolate(true, s.a)
		others := slices.DeleteFunc(slices.Clone(s.names), func(name string) bool { return name == s.a })
		for _, name := range others {
			s.must(s.kill(name))
		}
		s.eachManager(s.Wipe)
		s.must(manager.Restore(s.Disk("m1"), s.managers, backup.Data))
		s.restart(others...)
		time.Sleep(10 * time.Second)
		s.finishRestore(s.a)
		s.isolate(false, s.a)
		time.Sleep(time.Minute)
		if !s.hasData(s.a) || s.Server(s.a).Healthy() == nil {
			s.Fatalf("the server has its data: %t, and its health is %v", s.hasData(s.a), s.Server(s.a).Healthy())
		}
	})
}

func TestEitherListOfStartsWillDo(t *testing.T) {
	for name, harm := range map[string]func(s *story){
		"one has rotted":   func(s *story) { s.flip(s.a, "boots") },
		"one is missing":   func(s *story) { s.must(s.Disk(s.a).Remove("boots")) },
		"the copy is lost": func(s *story) { s.must(s.Disk(s.a).Remove("boots.copy")) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				s.writeAloneOnA()
				s.must(s.kill(s.a))
				harm(s)
				s.backUp()(true)
				s.finishRestore()
				s.expectIn("v", map[int64]byte{0: '2'})
			})
		})
	}
}

func TestDataOfNobodysIsLeftAlone(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeAloneOnA()
		s.must(s.kill(s.a))
		sound, err := disk.ReadFile(s.Disk(s.a), "boots")
		s.must(err)
		s.flip(s.a, "boots")
		s.flip(s.a, "boots.copy")
		s.restart(s.a)
		time.Sleep(10 * time.Second)
		if s.stateOf(s.a) == "up" {
			s.Fatal("a server joined with data that may be another cluster's")
		}
		s.must(s.kill(s.a))
		s.must(disk.WriteFile(s.Disk(s.a), "boots", sound))
		s.restart(s.a)
		s.expectIn("v", map[int64]byte{0: '2'})
	})
}

func TestEmptyStartLeavesACopySetAside(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.acceptNothing()
		own := s.changeDisk(s.a, nil)
		if !slices.Contains(s.unit().Aside, s.a) {
			s.Errorf("the unit is %+v, and has forgotten where its data may be", s.unit())
		}
		s.changeDisk(s.a, own)
		s.expectAsideOn(s.a, '1')
	})
}

// The record forgets the copy, since the unit has done without it. That is no permission to overwrite it.
func TestDiskThatWasDeclaredLostIsSetAsideAfterItsReplacement(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		s.powerCut(s.a, func() {})
		s.giveUpDisk(s.a)
		own := s.changeDisk(s.a, nil)
		s.whole()
		s.writeTo("v", map[int64]byte{0: '2'})
		s.changeDisk(s.a, own)
		s.expectAsideOn(s.a, '1')
	})
}

func TestServerIsNotRemovedWithACopyThatMayBeTheOnlyOne(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.acceptNothing()
		for _, when := range []string{"away", "back"} {
			if _, err := s.Admin().Remove(s.Context(), s.a); err == nil {
				s.Fatalf("the server was removed while it was %s", when)
			}
			s.restart(s.a)
		}
		s.expectAsideOn(s.a, '1')
	})
}

func TestTheListOfNodesCountsTheCopiesThatKeepAServerFromBeingRemoved(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.acceptNothing()
		s.restart(s.a)
		nodes, err := s.Admin().Nodes(s.Context())
		s.must(err)
		for _, n := range nodes {
			if n.Name == s.a && n.Undecided != 1 {
				s.Errorf("the server is %+v", n)
			}
		}
	})
}

func TestMendedDiskIsNotRefilledFromItsReplacement(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		s.must(s.kill(s.b))
		s.must(s.Wipe(s.b))
		mended := s.changeDisk(s.a, nil)
		s.restart(s.b)
		s.acceptLoss(s.a)
		s.whole()
		s.changeDisk(s.a, mended)
		s.expectAsideOn(s.a, '1')
		s.expectIn("v", map[int64]byte{mib: 0})
	})
}

// A server that was away while its unit was rebuilt elsewhere may delete its copy, unless the unit has been lost since.
func TestCopyThatWasReplacedGoesOnlyWhileItsSuccessorsStand(t *testing.T) {
	absences := map[string]func(s *story, on bool){
		"stopped": func(s *story, on bool) {
			if s.must(s.kill(s.a)); !on {
				s.must(s.Start(s.a))
			}
		},
		"cut off": func(s *story, on bool) { s.isolate(on, s.a) },
		"cut off while the managers restart": func(s *story, on bool) {
			if !on {
				s.restart(s.named("m")...)
			}
			s.isolate(on, s.a)
		},
	}
	for how, away := range absences {
		for outcome, lost := range map[string]bool{"they stand": false, "they are lost": true} {
			t.Run(how+", "+outcome, func(t *testing.T) {
				tell(t, oneUnit, func(s *story) {
					s.writeTo("v", map[int64]byte{0: '1'})
					s.rebuildsSoon()
					away(s, true)
					s.awaitRebuild(s.a)
					if successors := s.unit().Copies; lost {
						s.must(s.kill(successors[1]))
						s.changeDisk(successors[0], nil)
						s.changeDisk(successors[1], nil)
					}
					away(s, false)
					time.Sleep(time.Minute)
					if lost {
						s.expectAsideOn(s.a, '1')
					} else if s.hasData(s.a) || len(s.unit().Aside) > 0 {
						s.Errorf("the copy was kept, and the unit is %+v", s.unit())
					}
				})
			})
		}
	}
}

func TestCopiesOfAVolumeThatWasDestroyedMeanwhileGo(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		s.must(s.kill(s.a))
		s.deleteVolume("v", true)
		s.restart(s.a)
		if s.hasData(s.a) || s.hasData(s.b) {
			s.Error("a destroyed volume still takes room")
		}
	})
}
