package sim

import (
	"bytes"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/storage/disk"
	"causeway/internal/testbed/nbdclient"
)

// rebuildWithoutB has the absent b replaced by a copy that misses blocks, and returns that copy's server.
func (s *story) rebuildWithoutB() string {
	s.set("rebuild-after", "3s")
	s.awaitWithin(time.Minute, "the rebuild", func() bool { return !s.unit().Degraded && s.status().MissingBytes > 0 })
	s.set("rebuild-after", "1h")
	return s.unit().Copies[1]
}

func (s *story) giveUpSource(server string) {
	risks, err := s.Admin().Sources(s.Context(), server)
	s.must(err)
	_, err = s.Admin().GiveUp(s.Context(), server, risks)
	s.must(err)
}

func TestWhatProvesASourcesBlocksOutlastsThePrimaryThatKnewIt(t *testing.T) {
	away := func(s *story, c *nbdclient.Client, server string) {
		for range 8 { // so that the latest writes no longer reach back to when b left
			s.must(c.Write(blockOf('w'), lastBlock))
		}
		s.must(s.kill(server))
		s.must(c.Write(blockOf('y'), lastBlock))
		s.must(s.Start(server))
		s.await("the resync", func() bool { return !s.unit().Degraded })
	}
	for name, event := range map[string]func(s *story, c *nbdclient.Client, fresh string){
		"the old copy restarts": func(s *story, c *nbdclient.Client, _ string) { away(s, c, s.a) },
		"the new copy restarts": away,
		"each restarts": func(s *story, c *nbdclient.Client, fresh string) {
			time.Sleep(time.Minute) // for a checkpoint
			away(s, c, s.a)
			away(s, c, fresh)
		},
		"the lead moves": func(s *story, _ *nbdclient.Client, fresh string) {
			_, err := s.Admin().Maintenance(s.Context(), s.a, true)
			s.must(err)
			s.await("the handover", func() bool { return s.unit().Copies[0] == fresh })
		},
		"the new copy restarts, and then both are replaced": func(s *story, c *nbdclient.Client, fresh string) {
			away(s, c, fresh)
			s.drainAway(s.a)
			s.drainAway(fresh)
		},
		"both copies are replaced": func(s *story, c *nbdclient.Client, fresh string) {
			for _, server := range []string{s.a, fresh} {
				s.must(c.Write(blockOf('y'), lastBlock))
				_, err := s.Admin().Drain(s.Context(), server, true)
				s.must(err)
				s.awaitWithin(time.Minute, "the move", func() bool { return !slices.Contains(s.unit().Copies, server) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.leaveWithSpoiltChecksums(c)
				event(s, c, s.rebuildWithoutB())
				s.must(c.Write(blockOf('z'), 4096))
				s.must(s.Start(s.b))
				s.awaitWithin(time.Minute, "the fetch", func() bool { return s.status().MissingBytes == 0 })
				s.expectAt(c, map[int64]byte{0: 'a', 4096: 'z', 127 * 4096: 'a'})
			})
		})
	}
}

func TestARebuildOntoASourceFirstTakesItsBlocks(t *testing.T) {
	for name, event := range map[string]func(s *story, c *nbdclient.Client){
		"the primary stays": func(*story, *nbdclient.Client) {},
		"the primary was resynced": func(s *story, c *nbdclient.Client) {
			time.Sleep(time.Minute) // for a checkpoint
			s.must(s.kill(s.a))
			s.must(c.Write(blockOf('y'), lastBlock))
			s.must(s.Start(s.a))
			s.await("the resync", func() bool { return !s.unit().Degraded })
		},
	} {
		t.Run(name, func(t *testing.T) {
			threeServers := shapes[1] // which leaves only b to rebuild on
			tellOn(t, threeServers, admin.NewVolume{Size: cluster.ChunkSize, UnitSize: cluster.ChunkSize}, func(s *story) {
				c := s.connect("w1", "g1")
				s.must(c.Write(chunkOf(0), 0))
				time.Sleep(time.Minute) // for a checkpoint
				s.leaveWithSpoiltChecksums(c)
				fresh := s.rebuildWithoutB()
				event(s, c)
				for range 8 { // so that the latest writes no longer reach back to when b left
					s.must(c.Write(blockOf('w'), lastBlock))
				}
				s.must(c.Write(blockOf('z'), 4096))
				s.must(s.kill(fresh))
				s.must(c.Write(blockOf('y'), lastBlock))
				s.set("rebuild-after", "3s")
				s.set("cooldown", "1s")
				s.must(s.Start(s.b))
				s.awaitWithin(2*time.Minute, "the rebuild on b", func() bool { return !s.unit().Degraded && slices.Contains(s.unit().Copies, s.b) })
				s.expectAt(c, map[int64]byte{0: 'a', 4096: 'z', 127 * 4096: 'a', lastBlock: 'y'})
			})
		})
	}
}

// loseAWriteThatBLacks leaves the first block readable only as b had it before its last write.
func (s *story) loseAWriteThatBLacks(c *nbdclient.Client) {
	s.must(s.kill(s.b))
	s.must(c.Write(blockOf('x'), 0))
	time.Sleep(time.Minute / 3) // for a checkpoint
	s.rot(s.a, blockOf('x'))
}

func TestASourceThatIsGivenUpGoesOnlyOnceItsBlocksAreInAFile(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.loseAWriteThatBLacks(c)
		s.rebuildWithoutB()
		s.restart(s.b)
		s.Disk(s.a).FailOpens(syscall.EMFILE)
		s.giveUpSource(s.b)
		time.Sleep(time.Minute)
		s.Disk(s.a).FailOpens(nil)
		if !s.hasData(s.b) {
			s.Fatal("the source was deleted while no file could be written")
		}
		s.awaitWithin(time.Minute, "the deletion", func() bool { return !s.hasData(s.b) && s.noted("kept-*") })
		files := s.keptFiles(s.a)
		if len(files) != 1 || !strings.Contains(files[0], "-at-0.") {
			s.Fatalf("the primary keeps %v", files)
		}
		data, err := disk.ReadFile(s.Disk(s.a), files[0])
		if s.must(err); !bytes.Equal(data, blockOf('a')) {
			s.Fatalf("the file has %d bytes that are not the source's block", len(data))
		}
		s.must(c.Write(data, 0))
		s.await("the file's deletion", func() bool { return len(s.keptFiles(s.a)) == 0 })
	})
}

func TestAKeptFileThatNoLeaderHeardOfStopsItsServersRemoval(t *testing.T) {
	tellSettled(t, func(s *story, c *nbdclient.Client) {
		s.loseAWriteThatBLacks(c)
		s.must(s.Start(s.b))
		for began := time.Now(); len(s.keptFiles(s.b)) == 0; time.Sleep(time.Millisecond) {
			if time.Since(began) > time.Minute {
				s.Fatal("no file was kept")
			}
		}
		s.must(s.kill(s.b))
		s.rebuildWithoutB()
		if _, err := s.Admin().Remove(s.Context(), s.b); err == nil {
			s.Fatal("a server was removed though it may have missing blocks")
		}
		s.giveUpSource(s.b)
		_, err := s.Admin().Remove(s.Context(), s.b)
		if err == nil || !strings.Contains(err.Error(), "kept-*") {
			s.Fatalf("after give-up, the removal gives %v", err)
		}
	})
}
