package copies

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// rotEveryChunk spoils the first block of every chunk that a stopped server has.
func rotEveryChunk(s *sim.Story, server string) {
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

func restartRotten(s *sim.Story, server string) {
	s.Helper()
	s.Must(s.Kill(server))
	rotEveryChunk(s, server)
	s.Restart(server)
}

func TestSpareIsKeptForABlockThatItsSuccessorLacks(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"the stale copy returns", "the stale copy is replaced"} {
		t.Run(how, func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[2], admin.NewVolume{}, func(s *sim.Story) {
				fleet := s.Fleet()
				away := fleet.Racks[slices.IndexFunc(fleet.Racks, func(rack []string) bool { return slices.Contains(rack, s.B) })]
				for _, name := range away {
					s.Must(s.Kill(name))
				}
				c := s.Connect("w1", "g1")
				s.Fill(c, 4, '1')
				time.Sleep(10 * time.Second)
				s.DrainAway(s.A)
				s.Must(s.Kill(s.A)) // or the refill would get the blocks from it at once
				restartRotten(s, s.Unit().Copies[0])
				if how == "the stale copy returns" {
					s.Must(s.Start(s.B))
				} else {
					s.Must(s.Start(away[1-slices.Index(away, s.B)]))
					s.GiveUpDisk(s.B)
				}
				s.AwaitMissing(4 * cluster.BlockSize)
				s.Must(s.Start(s.A))
				s.Await("the missing blocks", func() bool { return s.Status().Units.Missing == 0 })
				s.ExpectAt(c, map[int64]byte{0: '1', 3 * sim.MiB: '1'})
				s.Await("the spare's release", func() bool { return !s.HasData(s.A) })
			})
		})
	}
}

// returnLate has a miss a power cut, and come back once its unit has been rebuilt and written. Its copy has '1', and the others '2'.
func returnLate(s *sim.Story) (live []string) {
	s.WriteTo("v", map[int64]byte{0: '1'})
	s.PowerCut(s.A, func() {})
	s.DiskLost(s.A)
	s.AwaitRebuild(s.A)
	s.WriteTo("v", map[int64]byte{0: '2'})
	s.Restart(s.A)
	return s.Unit().Copies
}

func TestGoingBackKeepsBothCopiesThatServed(t *testing.T) {
	t.Parallel()
	for lost := range 2 {
		t.Run([]string{"primary", "secondary"}[lost], func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				live := returnLate(s)
				s.ExpectQuarantinedOn(s.A, '1')
				s.Whole()
				s.ChangeDisk(live[lost], nil)
				s.ExpectQuarantinedOn(live[1-lost], '2')
			})
		})
	}
}

func TestGoingBackAndForthKeepsTheSourceOfMissingBlocks(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 9, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		live := returnLate(s)
		c := s.Connect("w1", "g1")
		s.Fill(c, 2, '3')
		c.Disconnect(s.Context())
		time.Sleep(5 * time.Second)
		s.RebuildsSoon()
		s.Must(s.Kill(live[1]))
		s.Await("one copy", func() bool { return s.Unit().Degraded })
		restartRotten(s, live[0])
		s.AwaitRebuild(live[1])
		s.AwaitMissing(2 * cluster.BlockSize)

		s.ExpectQuarantinedOn(s.A, '1')
		s.Await("two copies", func() bool { return !s.Unit().Degraded })
		time.Sleep(time.Minute)
		s.Must(s.UseAside(live[0]))
		s.Restart(live[1])
		time.Sleep(2 * time.Minute)
		s.ExpectIn("v", map[int64]byte{0: '3', sim.MiB: '3'})
	})
}

func TestBadBlockIsTakenFromADiskThatWasDeclaredLost(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(s *sim.Story){
		"its copy was current": func(s *sim.Story) { s.PowerCut(s.A, func() { rotEveryChunk(s, s.B) }) },
		"its copy was stale": func(s *sim.Story) {
			s.Must(s.Kill(s.A))
			s.Await("one copy", func() bool { return s.Unit().Degraded })
			restartRotten(s, s.B)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
				c.Disconnect(s.Context())
				leave(s)
				s.DiskLost(s.A)
				s.AwaitMissing(sim.FilledChunks * cluster.BlockSize)
				s.Must(s.Start(s.A))
				s.AwaitNothingMissing()
				s.ExpectFilled(s.Connect("w1", "g1"))
			})
		})
	}
}

// The copy that is set aside has a higher head than the one that was accepted, and other bytes.
func TestBadBlockIsNotTakenFromAnotherHistory(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		s.Disk(s.B).FailReads(syscall.EIO)
		s.AcceptLoss(s.B)
		s.Must(s.Start(s.A))
		s.AwaitMissing(cluster.BlockSize)
		time.Sleep(time.Minute)
		s.ExpectIn("v", map[int64]byte{0: sim.Failing})
	})
}

// The empty disk is refilled without some blocks, and then drained. The first disk has them.
func TestPermissionToDeleteIsNotForAnotherDisk(t *testing.T) {
	sim.TellFilled(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Must(s.Kill(s.A))
		s.Await("one copy", func() bool { return s.Unit().Degraded })
		restartRotten(s, s.B)
		first := s.ChangeDisk(s.A, nil)
		s.AwaitMissing(sim.FilledChunks * cluster.BlockSize)
		s.DrainAway(s.B)
		risks, err := s.Admin().Sources(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().GiveUp(s.Context(), s.B, risks)
		s.Must(err)
		s.DrainAway(s.A)
		s.Await("the release of "+s.A, func() bool { return len(s.Status().Missing[0].KeptOn) == 0 })
		s.ChangeDisk(s.A, first)
		s.AwaitNothingMissing()
		s.ExpectFilled(c)
	})
}
