package disks

import (
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/sim"
)

func TestMissingBallastIsNoDamage(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		for _, name := range []string{s.A, s.B} {
			s.Must(s.Kill(name))
			s.Must(s.Disk(name).Remove("ballast"))
		}
		s.Restart(s.A, s.B)
		s.ExpectIn("v", map[int64]byte{0: '1'})
		if ballast, err := disk.ReadFile(s.Disk(s.A), "ballast"); len(ballast) == 0 {
			s.Errorf("no room is kept any more: %v", err)
		}
	})
}

// damage spoils a server's manifest, and starts it.
func damage(s *sim.Story, server string) {
	s.Helper()
	s.Must(s.Kill(server))
	s.Flip(server, "manifest")
	s.Restart(server)
}

func expectDamagedFiles(s *sim.Story, server string, kept bool) {
	s.Helper()
	if files, noted := quarantine(s, server), s.Noted(server+" keeps the files"); len(files) > 0 != kept || noted != kept {
		s.Fatalf("%s keeps %v, and status says %q", server, files, s.Status().Notes)
	}
}

func TestDamagedFilesOutlastTheRefill(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 16, '1')
		s.CopyRate("1MiB")
		damage(s, s.A)
		if !s.Unit().Degraded {
			s.Fatal("the refill has ended already")
		}
		expectDamagedFiles(s, s.A, true)
		s.Whole()
		time.Sleep(5 * time.Second)
		expectDamagedFiles(s, s.A, false)
	})
}

func TestDamagedFilesMakeRoomForTheRefill(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 16, '1')
		s.Must(s.Kill(s.A))
		s.Disk(s.A).SetCapacity(s.Disk(s.A).Used() + 16*sim.MiB)
		damage(s, s.A)
		s.Whole()
		expectDamagedFiles(s, s.A, false)
	})
}

func TestDamagedFilesOutlastAnAcceptedLoss(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.Must(s.Kill(s.B))
		damage(s, s.A)
		damage(s, s.B)
		s.AcceptLoss(s.A)
		s.Whole()
		s.DrainAway(s.A)
		s.Restart(s.A)
		time.Sleep(time.Minute)
		expectDamagedFiles(s, s.A, true)
		expectDamagedFiles(s, s.B, true)

		for _, name := range quarantine(s, s.A) {
			s.Must(s.Disk(s.A).Remove(name))
		}
		time.Sleep(5 * time.Second)
		expectDamagedFiles(s, s.A, false)
	})
}

func TestDamagedDiskThatWasDeclaredLostIsNotTakenForEmpty(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.PowerCut(s.A, func() {})
		s.DiskLost(s.A)
		s.AwaitRebuild(s.A)
		damage(s, s.A)
		time.Sleep(time.Minute)
		expectDamagedFiles(s, s.A, true)
	})
}

func TestServerLeavesOtherPeoplesFilesAlone(t *testing.T) {
	t.Parallel()
	for name, joins := range map[string]bool{
		"index-2026.csv": true, "index-007": true, "damaged-reel.mov": true, "damaged-1.mov": true,
		"index-2026": false, "manifest": false, "catalog": false, "boots": false, "probe": false, "damaged-1.sums": false,
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				const content = "somebody else's"
				directory, server := disk.NewMem(1), s.Bystander()
				s.Must(disk.WriteFile(directory, name, []byte(content)))
				s.ChangeDisk(server, directory)
				time.Sleep(20 * time.Second)
				if got, err := disk.ReadFile(s.Disk(server), name); string(got) != content {
					s.Errorf("the file has become %.20q: %v", got, err)
				}
				if state := s.StateOf(server); state == "up" != joins {
					s.Errorf("the server is %s", state)
				}
			})
		})
	}
}
