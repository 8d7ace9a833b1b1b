package snapshots

import (
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// tellOfATightRebuild has a third server with space for the volume, but not for its snapshot too.
func tellOfATightRebuild(t *testing.T, script func(o *operator, snapshot string)) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.RebuildsSoon()
		s.Fill(c, 16, '1')
		snapshot := o.snapshot()
		s.Fill(c, 16, '2')
		third := s.Disk(s.Bystander())
		third.SetCapacity(third.Used() + 30*sim.MiB)
		script(o, snapshot)
		s.Expect(c, '2')
	})
}

func TestADeletionBeforeAServerDiesMakesRoomForItsRebuild(t *testing.T) {
	tellOfATightRebuild(t, func(o *operator, snapshot string) {
		o.Must(o.beginDelete(snapshot))
		o.Await("the deletion", o.pruned)
		o.FailOver(o.B)
		o.AwaitRebuild(o.B)
	})
}

func TestNoRebuildBeginsWhereAUnitFitsOnlyWithoutItsSnapshot(t *testing.T) {
	tellOfATightRebuild(t, func(o *operator, _ string) {
		third := o.Disk(o.Bystander())
		before := third.Used()
		o.FailOver(o.B)
		time.Sleep(time.Minute)
		if taken := third.Used() - before; taken > 4*sim.MiB {
			o.Errorf("a rebuild that cannot end has taken %d MiB", taken/sim.MiB)
		}
	})
}

func TestADeletionAfterAServerDiesMakesRoomForItsRebuild(t *testing.T) {
	for name, declaredLost := range map[string]bool{"down": false, "declared lost": true} {
		t.Run(name, func(t *testing.T) {
			tellOfATightRebuild(t, func(o *operator, snapshot string) {
				o.FailOver(o.B)
				time.Sleep(time.Minute)
				if !o.Unit().Degraded {
					o.Fatal("the rebuild fits, so this test shows nothing")
				}
				if declaredLost {
					o.DiskLost(o.B)
				}
				o.Must(o.beginDelete(snapshot))
				o.AwaitWithin(2*time.Minute, "the deletion and the rebuild", func() bool { return o.pruned() && !o.Unit().Degraded })
			})
		})
	}
}

func TestADeletionLetsARebuildGoOnThatHasFilledItsTarget(t *testing.T) {
	tellOfATightRebuild(t, func(o *operator, snapshot string) {
		third := o.Disk(o.Bystander())
		before := third.Used()
		third.SetCapacity(before + 60*sim.MiB)
		o.Must(o.Kill(o.B))
		for began := time.Now(); third.Used() < before+2*sim.MiB && time.Since(began) < time.Minute; {
			time.Sleep(time.Millisecond)
		}
		third.SetCapacity(before + 30*sim.MiB)
		time.Sleep(time.Minute)
		if taken := third.Used() - before; !o.Unit().Degraded || taken <= 16*sim.MiB {
			o.Fatalf("the rebuild has ended, or taken only %d MiB, so this test shows nothing", taken/sim.MiB)
		}
		o.Must(o.beginDelete(snapshot))
		o.AwaitWithin(2*time.Minute, "the deletion and the rebuild", func() bool { return o.pruned() && !o.Unit().Degraded })
	})
}

func stopAndEraseChecksums(o *operator) {
	time.Sleep(time.Minute) // so that no replay writes them again
	o.Must(o.Kill(o.A))
	sums, err := o.Disk(o.A).Open("sums")
	o.Must(err)
	size, err := sums.Size()
	o.Must(err)
	_, err = sums.WriteAt(make([]byte, size), 0)
	o.Must(err)
	o.Must(sums.Sync())
}

func startBothWithSpace(o *operator) {
	o.Must(o.Start(o.A))
	o.Disk(o.B).SetCapacity(1 << 40)
	o.Must(o.Start(o.B))
	time.Sleep(time.Minute)
}

// readAfterErasedChecksums erases A's checksums while B is crowded out, resyncs B, and reads the blocks that B had all along.
func readAfterErasedChecksums(o *operator, meanwhile func(snapshot string)) (failing int) {
	snapshot, want := crowdOut(o)
	meanwhile(snapshot)
	stopAndEraseChecksums(o)
	startBothWithSpace(o)
	c := o.Connect("w2", "g1")
	for _, offset := range []int64{15 * sim.MiB, 15*sim.MiB + block} {
		if got := o.ByteAt(c, offset); got == sim.Failing {
			expectKept(o.Story, sim.BlockOf(want[offset]))
			failing++
		} else if got != want[offset] {
			o.Fatalf("the block at %d reads as %q", offset, got)
		}
	}
	return failing
}

func TestAStaleCopyRepairsBlocksWhoseChecksumsAreErasedWithoutAMerge(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		failing := readAfterErasedChecksums(&operator{Story: s}, func(string) { s.Must(s.Kill(s.B)) })
		if failing > 0 {
			s.Errorf("%d blocks give EIO", failing)
		}
	})
}

func TestAStaleCopyRepairsBlocksWhoseChecksumsAreErasedAfterAMerge(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		failing := readAfterErasedChecksums(o, func(snapshot string) {
			s.Must(s.Kill(s.B))
			s.Must(o.beginDelete(snapshot))
			s.Await("the deletion", o.pruned)
		})
		if failing > 0 {
			s.Errorf("%d blocks give EIO", failing)
		}
	})
}
