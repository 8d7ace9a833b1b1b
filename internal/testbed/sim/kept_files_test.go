package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/storage/disk"
	"causeway/internal/testbed/nbdclient"
)

// keepFirstBlock leaves the first block unreadable on both copies, and its last readable version in a file on b.
func (s *story) keepFirstBlock(c *nbdclient.Client) {
	s.must(s.kill(s.b))
	s.must(c.Write(blockOf('x'), 0))
	time.Sleep(time.Minute / 3) // for a checkpoint
	s.rot(s.a, blockOf('x'))
	s.resyncSecondary()
	s.await("the note", func() bool { return s.noted("kept-*") })
}

// drainKeeper leaves b with no copy.
func (s *story) drainKeeper() {
	_, err := s.Admin().Drain(s.Context(), s.b, true)
	s.must(err)
	s.awaitWithin(time.Minute, "the move", func() bool {
		risks, err := s.Admin().Sources(s.Context(), s.b)
		if err != nil || len(risks) == 0 {
			return false
		}
		_, err = s.Admin().GiveUp(s.Context(), s.b, risks)
		return err == nil
	})
}

func (s *story) expectKeptFile(when string) string {
	s.Helper()
	files := s.keptFiles(s.b)
	if len(files) != 1 {
		s.Fatalf("%s, the server keeps %v", when, files)
	}
	return files[0]
}

// The file is carried over to an empty disk, whose copy is then accepted.
func TestAKeptFileOutlastsTheAcceptanceOfAnEmptyCopy(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.keepFirstBlock(c)
		name := s.expectKeptFile("at first")
		data, err := disk.ReadFile(s.Disk(s.b), name)
		s.must(err)
		c.Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.must(s.kill(s.a))
		s.must(s.kill(s.b))
		s.must(s.Wipe(s.b))
		s.must(disk.WriteFile(s.Disk(s.b), name, data))
		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		s.acceptLoss(s.b)
		c = s.connect("w1", "g1")
		s.must(c.Write(blockOf('y'), 4096)) // so that the chunk is no longer absent
		time.Sleep(20 * time.Second)
		s.expectError("a read of the lost block", c.Read(blockOf(0), 0), nbd.EIO)
		s.expectKeptFile("with an empty copy accepted")
	})
}

func TestAKeptFileOfATrashedVolumeStaysAndIsToldFromItsNamesakes(t *testing.T) {
	for _, drained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained=", drained), func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.keepFirstBlock(c)
				if drained {
					s.drainKeeper()
				}
				id := s.volume().ID
				s.trashVolume()
				s.create(admin.NewVolume{Name: "v", Size: 16 * mib})
				time.Sleep(20 * time.Second)
				s.restart(s.b)
				time.Sleep(20 * time.Second)
				if name := s.expectKeptFile("with the volume in the trash"); !strings.HasPrefix(name, fmt.Sprintf("kept-v-id-%d-at-0.", id)) {
					s.Fatalf("%s does not say that it is of volume %d, and not of %d", name, id, s.volume().ID)
				}
			})
		})
	}
}

func TestAHalfWrittenKeptFileIsDeleted(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.keepFirstBlock(c)
		name := s.expectKeptFile("at first")
		s.must(s.kill(s.b))
		s.must(disk.WriteFile(s.Disk(s.b), name+".tmp", []byte("half")))
		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		if left := s.expectKeptFile("after a restart"); left != name {
			s.Fatalf("%s is left, want %s", left, name)
		}
	})
}

func TestALeaderThatNeverHeardADeadServerKnowsOfItsKeptFiles(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.keepFirstBlock(c)
		s.drainKeeper()
		time.Sleep(10 * time.Second)
		s.withoutManagers(func() { s.must(s.kill(s.b)) })
		time.Sleep(20 * time.Second)
		if _, err := s.Admin().Remove(s.Context(), s.b); err == nil || !strings.Contains(err.Error(), "kept-*") {
			s.Fatalf("the removal gave %v", err)
		}
		if !s.noted("kept-*") {
			s.Fatalf("status notes %q", s.status().Notes)
		}
		s.must(s.Disk(s.b).Remove(s.expectKeptFile("at the end")))
		s.must(s.Start(s.b))
		s.await("the note's end", func() bool { return !s.noted("kept-*") })
		s.removeNode(s.b)
	})
}
