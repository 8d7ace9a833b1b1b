package copies

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// rebuildWithoutB has the absent b replaced by a copy that misses blocks, and returns that copy's server.
func rebuildWithoutB(s *sim.Story) string {
	s.Set("rebuild-after", "3s")
	s.AwaitWithin(time.Minute, "the rebuild", func() bool { return !s.Unit().Degraded && s.Status().MissingBytes > 0 })
	s.Set("rebuild-after", "1h")
	return s.Unit().Copies[1]
}

func giveUpSource(s *sim.Story, server string) {
	risks, err := s.Admin().Sources(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().GiveUp(s.Context(), server, risks)
	s.Must(err)
}

func TestWhatProvesASourcesBlocksOutlastsThePrimaryThatKnewIt(t *testing.T) {
	t.Parallel()
	away := func(s *sim.Story, c *nbdclient.Client, server string) {
		for range 8 { // so that the latest writes no longer reach back to when b left
			s.Must(c.Write(sim.BlockOf('w'), lastBlock))
		}
		s.Must(s.Kill(server))
		s.Must(c.Write(sim.BlockOf('y'), lastBlock))
		s.Must(s.Start(server))
		s.Await("the resync", func() bool { return !s.Unit().Degraded })
	}
	for name, event := range map[string]func(s *sim.Story, c *nbdclient.Client, fresh string){
		"the old copy restarts": func(s *sim.Story, c *nbdclient.Client, _ string) { away(s, c, s.A) },
		"the new copy restarts": away,
		"each restarts": func(s *sim.Story, c *nbdclient.Client, fresh string) {
			time.Sleep(time.Minute) // for a checkpoint
			away(s, c, s.A)
			away(s, c, fresh)
		},
		"the lead moves": func(s *sim.Story, _ *nbdclient.Client, fresh string) {
			_, err := s.Admin().Maintenance(s.Context(), s.A, true)
			s.Must(err)
			s.Await("the handover", func() bool { return s.Unit().Copies[0] == fresh })
		},
		"the new copy restarts, and then both are replaced": func(s *sim.Story, c *nbdclient.Client, fresh string) {
			away(s, c, fresh)
			s.DrainAway(s.A)
			s.DrainAway(fresh)
		},
		"both copies are replaced": func(s *sim.Story, c *nbdclient.Client, fresh string) {
			for _, server := range []string{s.A, fresh} {
				s.Must(c.Write(sim.BlockOf('y'), lastBlock))
				_, err := s.Admin().Drain(s.Context(), server, true)
				s.Must(err)
				s.AwaitWithin(time.Minute, "the move", func() bool { return !slices.Contains(s.Unit().Copies, server) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				leaveWithSpoiltChecksums(s, c)
				event(s, c, rebuildWithoutB(s))
				s.Must(c.Write(sim.BlockOf('z'), 4096))
				s.Must(s.Start(s.B))
				s.AwaitWithin(time.Minute, "the fetch", func() bool { return s.Status().MissingBytes == 0 })
				s.ExpectAt(c, map[int64]byte{0: 'a', 4096: 'z', 127 * 4096: 'a'})
			})
		})
	}
}

func TestARebuildOntoASourceFirstTakesItsBlocks(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(s *sim.Story, c *nbdclient.Client){
		"the primary stays": func(*sim.Story, *nbdclient.Client) {},
		"the primary was resynced": func(s *sim.Story, c *nbdclient.Client) {
			time.Sleep(time.Minute) // for a checkpoint
			s.Must(s.Kill(s.A))
			s.Must(c.Write(sim.BlockOf('y'), lastBlock))
			s.Must(s.Start(s.A))
			s.Await("the resync", func() bool { return !s.Unit().Degraded })
		},
	} {
		t.Run(name, func(t *testing.T) {
			threeServers := sim.Shapes[1] // which leaves only b to rebuild on
			sim.TellOn(t, threeServers, admin.NewVolume{Size: cluster.ChunkSize, UnitSize: cluster.ChunkSize}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Must(c.Write(sim.ChunkOf(0), 0))
				time.Sleep(time.Minute) // for a checkpoint
				leaveWithSpoiltChecksums(s, c)
				fresh := rebuildWithoutB(s)
				event(s, c)
				for range 8 { // so that the latest writes no longer reach back to when b left
					s.Must(c.Write(sim.BlockOf('w'), lastBlock))
				}
				s.Must(c.Write(sim.BlockOf('z'), 4096))
				s.Must(s.Kill(fresh))
				s.Must(c.Write(sim.BlockOf('y'), lastBlock))
				s.SetWithOneRack("rebuild-after", "3s")
				s.SetWithOneRack("cooldown", "1s")
				s.Must(s.Start(s.B))
				s.AwaitWithin(2*time.Minute, "the rebuild on b", func() bool { return !s.Unit().Degraded && slices.Contains(s.Unit().Copies, s.B) })
				s.ExpectAt(c, map[int64]byte{0: 'a', 4096: 'z', 127 * 4096: 'a', lastBlock: 'y'})
			})
		})
	}
}

// loseAWriteThatBLacks leaves the first block readable only as b had it before its last write.
func loseAWriteThatBLacks(s *sim.Story, c *nbdclient.Client) {
	s.FailDeputies()
	s.Must(s.Kill(s.B))
	s.Must(c.Write(sim.BlockOf('x'), 0))
	time.Sleep(time.Minute / 3) // for a checkpoint
	s.Rot(s.A, sim.BlockOf('x'))
}

func TestASourceThatIsGivenUpGoesOnlyOnceItsBlocksAreInAFile(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseAWriteThatBLacks(s, c)
		rebuildWithoutB(s)
		s.Restart(s.B)
		s.Disk(s.A).FailOpens(syscall.EMFILE)
		giveUpSource(s, s.B)
		time.Sleep(time.Minute)
		s.Disk(s.A).FailOpens(nil)
		if !s.HasData(s.B) {
			s.Fatal("the source was deleted while no file could be written")
		}
		s.AwaitWithin(time.Minute, "the deletion", func() bool { return !s.HasData(s.B) && s.Noted("kept-*") })
		files := s.KeptFiles(s.A)
		if len(files) != 1 || !strings.Contains(files[0], "-at-0.") {
			s.Fatalf("the primary keeps %v", files)
		}
		data, err := disk.ReadFile(s.Disk(s.A), files[0])
		if s.Must(err); !bytes.Equal(data, sim.BlockOf('a')) {
			s.Fatalf("the file has %d bytes that are not the source's block", len(data))
		}
		s.Must(c.Write(data, 0))
		s.Await("the file's deletion", func() bool { return len(s.KeptFiles(s.A)) == 0 })
	})
}

func TestAKeptFileThatNoLeaderHeardOfStopsItsServersRemoval(t *testing.T) {
	sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
		loseAWriteThatBLacks(s, c)
		s.Must(s.Start(s.B))
		for began := time.Now(); len(s.KeptFiles(s.B)) == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				s.Fatal("no file was kept")
			}
		}
		s.Must(s.Kill(s.B))
		rebuildWithoutB(s)
		if _, err := s.Admin().Remove(s.Context(), s.B); err == nil {
			s.Fatal("a server was removed though it may have missing blocks")
		}
		giveUpSource(s, s.B)
		_, err := s.Admin().Remove(s.Context(), s.B)
		if err == nil || !strings.Contains(err.Error(), "kept-*") {
			s.Fatalf("after give-up, the removal gives %v", err)
		}
	})
}
