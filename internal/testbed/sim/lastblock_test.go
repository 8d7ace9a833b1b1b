package sim

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// rotEveryChunk spoils the first block of every chunk that a stopped server has.
func (s *story) rotEveryChunk(server string) {
	s.Helper()
	d, rotted := s.Disk(server), 0
	for _, file := range []string{"data-0", "data-1", "data-2", "data-3", "data-4", "data-5", "data-6", "data-7"} {
		for _, offset := range d.Written(file) {
			if offset%cluster.ChunkSize == 0 && d.FlipBit(file, offset) {
				rotted++
			}
		}
	}
	if rotted == 0 {
		s.Fatalf("%s has no chunk", server)
	}
}

func (s *story) restartRotten(server string) {
	s.Helper()
	s.must(s.kill(server))
	s.rotEveryChunk(server)
	s.restart(server)
}

func TestSpareIsKeptForABlockThatItsSuccessorLacks(t *testing.T) {
	for _, how := range []string{"the stale copy returns", "the stale copy is replaced"} {
		t.Run(how, func(t *testing.T) {
			tellOn(t, shapes[2], admin.NewVolume{}, func(s *story) {
				fleet := s.Fleet()
				away := fleet.Racks[slices.IndexFunc(fleet.Racks, func(rack []string) bool { return slices.Contains(rack, s.b) })]
				for _, name := range away {
					s.must(s.kill(name))
				}
				c := s.connect("w1", "g1")
				s.fill(c, 4, '1')
				time.Sleep(10 * time.Second)
				s.drainAway(s.a)
				s.must(s.kill(s.a)) // or the refill would get the blocks from it at once
				s.restartRotten(s.unit().Copies[0])
				if how == "the stale copy returns" {
					s.must(s.Start(s.b))
				} else {
					s.must(s.Start(away[1-slices.Index(away, s.b)]))
					s.giveUpDisk(s.b)
				}
				s.awaitMissing(4 * cluster.BlockSize)
				s.must(s.Start(s.a))
				s.await("the missing blocks", func() bool { return s.status().Units.Missing == 0 })
				s.expectAt(c, map[int64]byte{0: '1', 3 * mib: '1'})
				s.await("the spare's release", func() bool { return !s.hasData(s.a) })
			})
		})
	}
}

// returnLate has a miss a power cut, and come back once its unit has been rebuilt and written. Its copy has '1', and the others '2'.
func (s *story) returnLate() (live []string) {
	s.writeTo("v", map[int64]byte{0: '1'})
	s.powerCut(s.a, func() {})
	s.diskLost(s.a)
	s.awaitRebuild(s.a)
	s.writeTo("v", map[int64]byte{0: '2'})
	s.restart(s.a)
	return s.unit().Copies
}

func TestGoingBackKeepsBothCopiesThatServed(t *testing.T) {
	for lost := range 2 {
		t.Run([]string{"primary", "secondary"}[lost], func(t *testing.T) {
			tell(t, oneUnit, func(s *story) {
				live := s.returnLate()
				s.expectAsideOn(s.a, '1')
				s.whole()
				s.changeDisk(live[lost], nil)
				s.expectAsideOn(live[1-lost], '2')
			})
		})
	}
}

func TestGoingBackAndForthKeepsTheSourceOfMissingBlocks(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 9, Gateways: 1}, oneUnit, func(s *story) {
		live := s.returnLate()
		c := s.connect("w1", "g1")
		s.fill(c, 2, '3')
		c.Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.rebuildsSoon()
		s.must(s.kill(live[1]))
		s.await("one copy", func() bool { return s.unit().Degraded })
		s.restartRotten(live[0])
		s.awaitRebuild(live[1])
		s.awaitMissing(2 * cluster.BlockSize)

		s.expectAsideOn(s.a, '1')
		s.await("two copies", func() bool { return !s.unit().Degraded })
		time.Sleep(time.Minute)
		s.must(s.useAside(live[0]))
		s.restart(live[1])
		time.Sleep(2 * time.Minute)
		s.expectIn("v", map[int64]byte{0: '3', mib: '3'})
	})
}

func TestBadBlockIsTakenFromADiskThatWasDeclaredLost(t *testing.T) {
	for name, leave := range map[string]func(s *story){
		"its copy was current": func(s *story) { s.powerCut(s.a, func() { s.rotEveryChunk(s.b) }) },
		"its copy was stale": func(s *story) {
			s.must(s.kill(s.a))
			s.await("one copy", func() bool { return s.unit().Degraded })
			s.restartRotten(s.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellFilled(t, func(s *story, c *nbdclient.Client) {
				c.Disconnect(s.Context())
				leave(s)
				s.diskLost(s.a)
				s.awaitMissing(filledChunks * cluster.BlockSize)
				s.must(s.Start(s.a))
				s.awaitNothingMissing()
				s.expectFilled(s.connect("w1", "g1"))
			})
		})
	}
}

// The copy that is set aside has a higher head than the one that was accepted, and other bytes.
func TestBadBlockIsNotTakenFromAnotherHistory(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.writeAloneOnA()
		s.must(s.kill(s.a))
		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		s.Disk(s.b).FailReads(syscall.EIO)
		s.acceptLoss(s.b)
		s.must(s.Start(s.a))
		s.awaitMissing(cluster.BlockSize)
		time.Sleep(time.Minute)
		s.expectIn("v", map[int64]byte{0: failing})
	})
}

// The empty disk is refilled without some blocks, and then drained. The first disk has them.
func TestPermissionToDeleteIsNotForAnotherDisk(t *testing.T) {
	tellFilled(t, func(s *story, c *nbdclient.Client) {
		s.must(s.kill(s.a))
		s.await("one copy", func() bool { return s.unit().Degraded })
		s.restartRotten(s.b)
		first := s.changeDisk(s.a, nil)
		s.awaitMissing(filledChunks * cluster.BlockSize)
		s.drainAway(s.b)
		risks, err := s.Admin().Sources(s.Context(), s.b)
		s.must(err)
		_, err = s.Admin().GiveUp(s.Context(), s.b, risks)
		s.must(err)
		s.drainAway(s.a)
		s.await("the release of "+s.a, func() bool { return len(s.status().Missing[0].KeptOn) == 0 })
		s.changeDisk(s.a, first)
		s.awaitNothingMissing()
		s.expectFilled(c)
	})
}
