package snapshots

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// keepFull takes whatever space a server's disk has or gains, as a runaway log does, for a while.
func keepFull(s *sim.Story, server string, d time.Duration) {
	disk := s.Disk(server)
	least := disk.Used()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(5 * time.Millisecond) {
		least = min(least, disk.Used())
		disk.SetCapacity(least)
	}
}

func TestADeletionBesideADiskThatIsKeptFullCostsNoCopy(t *testing.T) {
	const units, chunks = 12, 144
	sim.TellOn(t, sim.TwoServers, admin.NewVolume{Size: units * 16 * sim.MiB, UnitSize: 16 * sim.MiB}, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Fill(c, chunks, 'a')
		name := o.snapshot()
		want := map[int64]byte{}
		for i := range int64(chunks) {
			s.Must(c.Write(bytes.Repeat([]byte{'b'}, sim.MiB/2), i*sim.MiB))
			want[i*sim.MiB], want[i*sim.MiB+sim.MiB/2] = 'b', 'a'
		}
		time.Sleep(time.Minute)
		keepFull(s, s.B, time.Second)
		s.Must(o.beginDelete(name))
		keepFull(s, s.B, 20*time.Second)
		if n := s.Decided("degrade"); n > 0 {
			s.Fatalf("copies were dropped %d times", n)
		}
		if !s.Noted("have a little space") {
			s.Error("status does not say why the deletion waits")
		}
		s.ExpectAt(c, want)
		s.Disk(s.B).SetCapacity(1 << 40)
		s.Await("the deletion", o.pruned)
		s.ExpectAt(c, want)
		s.Whole()
	})
}

// The disk fills between the merge's question and its write.
func TestAMergeThatFindsNoRoomCostsNotTheRoomyCopy(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Must(c.Write(bytes.Repeat([]byte{'a'}, sim.MiB-block), block))
		name := o.snapshot()
		s.Must(c.Write(sim.BlockOf('x'), 0))
		time.Sleep(time.Minute)
		s.Rot(s.A, sim.BlockOf('x')) // so the merge goes the long way, which the ballast does not cover
		s.Rot(s.B, sim.BlockOf('x'))
		var filled atomic.Bool
		s.Disk(s.A).InterceptReads(func(file string, _, _ int64) error {
			if strings.HasPrefix(file, "data") && !filled.Swap(true) {
				s.Disk(s.B).SetCapacity(s.Disk(s.B).Used())
				time.Sleep(150 * time.Millisecond) // until its store has noticed
			}
			return nil
		})
		s.Must(o.beginDelete(name))
		time.Sleep(time.Second)
		s.ExpectAt(c, map[int64]byte{block: 'a'})
		time.Sleep(20 * time.Second)
		s.Disk(s.B).SetCapacity(1 << 40)
		s.Await("the deletion", o.pruned)
		decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{})
		s.Must(err)
		for _, d := range decisions {
			if d.Action == "degrade" && !strings.HasPrefix(d.Reason, s.A+" may write alone") {
				s.Errorf("the full copy has taken over: %s", d.Reason)
			}
		}
		if s.Decided("degrade") == 0 {
			s.Error("the merge fitted, so this test shows nothing")
		}
	})
}

// crowdOut leaves B's copy stale, with space for the volume but not for its snapshot too. Only the block of 'x' is in both.
func crowdOut(o *operator) (snapshot string, want map[int64]byte) {
	return crowdOutWith(o, o.Connect("w1", "g1"))
}

func crowdOutWith(o *operator, c *nbdclient.Client) (snapshot string, want map[int64]byte) {
	o.Fill(c, 16, '1')
	o.Must(c.Write(sim.BlockOf('x'), 15*sim.MiB))
	snapshot = o.snapshot()
	o.Must(c.Write(sim.BlockOf('y'), 15*sim.MiB+block))
	time.Sleep(time.Minute / 3)
	o.Must(o.Kill(o.B))
	o.Fill(c, 15, '2')
	o.Disk(o.B).SetCapacity(o.Disk(o.B).Used() + 8*sim.MiB)
	o.Must(o.Start(o.B))
	time.Sleep(time.Minute / 3)
	if !o.Unit().Degraded {
		o.Fatal("the stale copy fits, so this test shows nothing")
	}
	return snapshot, map[int64]byte{0: '2', 15 * sim.MiB: 'x', 15*sim.MiB + block: 'y', 15*sim.MiB + 2*block: '1'}
}

func TestADeletedSnapshotMakesRoomForAStaleCopy(t *testing.T) {
	for name, rotten := range map[string]string{"sound": "", "rot below": "x", "rot above": "y", "rot on both sides": "xy"} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
				o := &operator{Story: s}
				snapshot, want := crowdOut(o)
				for _, b := range []byte(rotten) {
					s.Rot(s.A, sim.BlockOf(b))
				}
				s.Must(o.beginDelete(snapshot))
				s.AwaitWithin(time.Minute, "the deletion and the resync", func() bool { return o.pruned() && !s.Unit().Degraded })
				s.ExpectAt(s.Connect("w2", "g1"), want)
				s.Whole()
			})
		})
	}
}

func TestAMergeMovesNoBadBlockThatAnAbsentStaleCopyMayHave(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		snapshot, want := crowdOut(o)
		s.Must(s.Kill(s.B))
		s.Rot(s.A, sim.BlockOf('y'))
		s.Must(o.beginDelete(snapshot))
		time.Sleep(time.Minute)
		if used := s.UsedBytes(s.A); o.pruned() || used > 17*sim.MiB {
			s.Fatalf("all but one chunk should be merged, but %d bytes are used (pruned: %t)", used, o.pruned())
		}
		s.ResyncSecondary()
		s.Await("the deletion", o.pruned)
		s.ExpectAt(s.Connect("w2", "g1"), want)
		s.Whole()
	})
}

func TestADeletionFreesAFullServerWhosePartnerIsDown(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Fill(c, 16, '1')
		name := o.snapshot()
		s.Must(s.Kill(s.B))
		s.Fill(c, 16, '2')
		time.Sleep(time.Minute)
		s.Disk(s.A).SetCapacity(s.Disk(s.A).Used() + sim.MiB)
		s.Must(o.beginDelete(name))
		s.Await("some room", func() bool { return s.UsedBytes(s.A) < 28*sim.MiB })
		s.ResyncSecondary()
		s.Await("the deletion", o.pruned)
		s.Whole()
	})
}

// Errors may pass, so a block that a snapshot still shows is not given up, though the volume has overwritten it.
func TestAMergeGivesUpNoBlockThatASnapshotShows(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		e.edit(change{0, block, 'x'})
		o.snapshot()
		e.edit(change{block, block, 'y'})
		o.snapshot()
		e.edit(change{0, 2 * block, 'c'})
		time.Sleep(time.Minute / 3)
		for _, server := range []string{s.A, s.B} {
			s.Disk(server).InterceptReads(func(file string, _, _ int64) error {
				if strings.HasPrefix(file, "data") {
					return syscall.EIO
				}
				return nil
			})
		}
		s.Must(o.beginDelete("s1"))
		s.Await("a note", func() bool { return s.Noted("a block that no copy can read") })
		s.Disk(s.A).InterceptReads(nil)
		s.Disk(s.B).InterceptReads(nil)
		s.Await("the deletion", o.pruned)
		s.ExpectAt(o.open("s2"), map[int64]byte{0: 'x', block: 'y'})
	})
}

func TestADeletionThatRottenBlocksHoldUpStopsNoLaterOne(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		rotOnBothSides(o, e)
		s.Must(o.beginDelete("s1"))
		for _, b := range []byte("de") {
			later := o.snapshot()
			e.edit(change{block, 2 * block, b})
			e.edit(change{3 * sim.MiB, block, b})
			s.Must(o.beginDelete(later))
			s.Await("a later deletion", func() bool { return len(o.list()) == 2 })
		}
		s.ExpectAt(o.open("s2"), map[int64]byte{0: sim.Failing, block: sim.Failing})

		s.Restart(s.A, s.B)
		o.delete("s2")
		e.check(true)
		s.Whole()
	})
}

func TestRottenBlocksThatAKeptSnapshotShowsStopNoDeletion(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		rotOnBothSides(o, e)
		s.Must(o.beginDelete("s1"))
		time.Sleep(time.Minute / 3)
		s.ExpectAt(o.open("s2"), map[int64]byte{0: sim.Failing, block: sim.Failing})
		known.Bug(s, known.Always, !o.pruned(), "the deletion waits for that of the next snapshot")
	})
}

func TestAMergeGivesUpNoShownBlockThatIsMisreadForAWhile(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		for i, b := range []byte("xy") {
			e.edit(change{int64(i) * block, block, b})
			o.snapshot()
		}
		time.Sleep(time.Minute) // for a checkpoint
		for _, server := range []string{s.A, s.B} {
			s.ReplaceBlocks(server, 'x', 'X')
			s.ReplaceBlocks(server, 'y', 'Y')
		}
		s.Must(o.beginDelete("s1"))
		time.Sleep(time.Minute / 3)
		s.ReplaceBlocks(s.B, 'X', 'x')
		s.ReplaceBlocks(s.B, 'Y', 'y')
		s.Await("the deletion", o.pruned)
		s.ExpectAt(o.open("s2"), map[int64]byte{0: 'x', block: 'y'})
	})
}
