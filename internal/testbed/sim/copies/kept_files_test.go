package copies

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// keepFirstBlock leaves the first block unreadable on both copies, and its last readable version in a file on b.
func keepFirstBlock(s *sim.Story, c *nbdclient.Client) {
	s.FailDeputies()
	s.Must(s.Kill(s.B))
	s.Must(c.Write(sim.BlockOf('x'), 0))
	time.Sleep(time.Minute / 3) // for a checkpoint
	s.Rot(s.A, sim.BlockOf('x'))
	s.ResyncSecondary()
	s.Await("the note", func() bool { return s.Noted("kept-*") })
}

// The file is carried over to an empty disk, whose copy is then accepted.
func TestAKeptFileOutlastsTheAcceptanceOfAnEmptyCopy(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		keepFirstBlock(s, c)
		name := s.ExpectKeptFile("at first")
		data, err := disk.ReadFile(s.Disk(s.B), name)
		s.Must(err)
		c.Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		s.Must(s.Wipe(s.B))
		s.Must(disk.WriteFile(s.Disk(s.B), name, data))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.ReadmitW1()
		c = s.Connect("w1", "g1")
		s.Must(c.Write(sim.BlockOf('y'), 4096)) // so that the chunk is no longer absent
		time.Sleep(20 * time.Second)
		s.ExpectError("a read of the lost block", c.Read(sim.BlockOf(0), 0), nbd.EIO)
		s.ExpectKeptFile("with an empty copy accepted")
	})
}

func TestAKeptFileOfATrashedVolumeStaysAndIsToldFromItsNamesakes(t *testing.T) {
	t.Parallel()
	for _, drained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained=", drained), func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				keepFirstBlock(s, c)
				if drained {
					s.DrainHolder()
				}
				id := s.Volume().ID
				s.TrashVolume()
				s.Create(admin.NewVolume{Name: "v", Size: 16 * sim.MiB})
				time.Sleep(20 * time.Second)
				s.Restart(s.B)
				time.Sleep(20 * time.Second)
				if name := s.ExpectKeptFile("with the volume in the trash"); !strings.HasPrefix(name, fmt.Sprintf("kept-v-id-%d-at-0.", id)) {
					s.Fatalf("%s does not say that it is of volume %d, and not of %d", name, id, s.Volume().ID)
				}
			})
		})
	}
}

func TestAHalfWrittenKeptFileIsDeleted(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		keepFirstBlock(s, c)
		name := s.ExpectKeptFile("at first")
		s.Must(s.Kill(s.B))
		s.Must(disk.WriteFile(s.Disk(s.B), name+".tmp", []byte("half")))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		if left := s.ExpectKeptFile("after a restart"); left != name {
			s.Fatalf("%s is left, want %s", left, name)
		}
	})
}

func TestALeaderThatNeverHeardADeadServerKnowsOfItsKeptFiles(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		keepFirstBlock(s, c)
		s.DrainHolder()
		time.Sleep(10 * time.Second)
		s.WithoutManagers(func() { s.Must(s.Kill(s.B)) })
		time.Sleep(20 * time.Second)
		if _, err := s.Admin().Remove(s.Context(), s.B); err == nil || !strings.Contains(err.Error(), "kept-*") {
			s.Fatalf("the removal gave %v", err)
		}
		if !s.Noted("kept-*") {
			s.Fatalf("status notes %q", s.Status().Notes)
		}
		s.Must(s.Disk(s.B).Remove(s.ExpectKeptFile("at the end")))
		s.Must(s.Start(s.B))
		s.Await("the note's end", func() bool { return !s.Noted("kept-*") })
		removeNode(s, s.B)
	})
}
