package sim

import (
	"testing"
	"time"

	"causeway/internal/storage/disk"
)

func TestMissingBallastIsNoDamage(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		for _, name := range []string{s.a, s.b} {
			s.must(s.kill(name))
			s.must(s.Disk(name).Remove("ballast"))
		}
		s.restart(s.a, s.b)
		s.expectIn("v", map[int64]byte{0: '1'})
		if ballast, err := disk.ReadFile(s.Disk(s.a), "ballast"); len(ballast) == 0 {
			s.Errorf("no room is kept any more: %v", err)
		}
	})
}

// damage spoils a server's manifest, and starts it.
func (s *story) damage(server string) {
	s.Helper()
	s.must(s.kill(server))
	s.flip(server, "manifest")
	s.restart(server)
}

func (s *story) expectDamagedFiles(server string, kept bool) {
	s.Helper()
	if files, noted := s.setAside(server), s.noted(server+" keeps the files"); len(files) > 0 != kept || noted != kept {
		s.Fatalf("%s keeps %v, and status says %q", server, files, s.status().Notes)
	}
}

func TestDamagedFilesOutlastTheRefill(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.fill(s.connect("w1", "g1"), 16, '1')
		s.copyRate("1MiB")
		s.damage(s.a)
		if !s.unit().Degraded {
			s.Fatal("the refill has ended already")
		}
		s.expectDamagedFiles(s.a, true)
		s.whole()
		time.Sleep(5 * time.Second)
		s.expectDamagedFiles(s.a, false)
	})
}

func TestDamagedFilesMakeRoomForTheRefill(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, oneUnit, func(s *story) {
		s.fill(s.connect("w1", "g1"), 16, '1')
		s.must(s.kill(s.a))
		s.Disk(s.a).SetCapacity(s.Disk(s.a).Used() + 16*mib)
		s.damage(s.a)
		s.whole()
		s.expectDamagedFiles(s.a, false)
	})
}

func TestDamagedFilesOutlastAnAcceptedLoss(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		s.must(s.kill(s.b))
		s.damage(s.a)
		s.damage(s.b)
		s.acceptLoss(s.a)
		s.whole()
		s.drainAway(s.a)
		s.restart(s.a)
		time.Sleep(time.Minute)
		s.expectDamagedFiles(s.a, true)
		s.expectDamagedFiles(s.b, true)

		for _, name := range s.setAside(s.a) {
			s.must(s.Disk(s.a).Remove(name))
		}
		time.Sleep(5 * time.Second)
		s.expectDamagedFiles(s.a, false)
	})
}

func TestDamagedDiskThatWasDeclaredLostIsNotTakenForEmpty(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeTo("v", map[int64]byte{0: '1'})
		s.powerCut(s.a, func() {})
		s.diskLost(s.a)
		s.awaitRebuild(s.a)
		s.damage(s.a)
		time.Sleep(time.Minute)
		s.expectDamagedFiles(s.a, true)
	})
}

func TestServerLeavesOtherPeoplesFilesAlone(t *testing.T) {
	for name, joins := range map[string]bool{
		"index-2026.csv": true, "index-007": true, "damaged-reel.mov": true, "damaged-1.mov": true,
		"index-2026": false, "manifest": false, "catalog": false, "boots": false, "probe": false, "damaged-1.sums": false,
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				const content = "somebody else's"
				folder, server := disk.NewMem(1), s.bystander()
				s.must(disk.WriteFile(folder, name, []byte(content)))
				s.changeDisk(server, folder)
				time.Sleep(20 * time.Second)
				if got, err := disk.ReadFile(s.Disk(server), name); string(got) != content {
					s.Errorf("the file has become %.20q: %v", got, err)
				}
				if state := s.stateOf(server); state == "up" != joins {
					s.Errorf("the server is %s", state)
				}
			})
		})
	}
}
