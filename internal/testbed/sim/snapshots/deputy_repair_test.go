package snapshots

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestADeputysLogRepairsEachLayerWithItsOwnWrite(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		outdate := s.OutdateLater(s.B, func() { s.Write(c, '1') })
		s.Must(s.Stop(s.B, true))
		s.Write(c, '2')
		snapshot := o.snapshot()
		want := o.read(snapshot)
		s.Write(c, '3')
		s.Deputy()
		time.Sleep(time.Minute)
		s.Rot(s.A, sim.BlockOf('2'))
		s.Rot(s.A, sim.BlockOf('3'))
		s.Restart(s.A)
		outdate()
		s.Must(s.Start(s.B))
		s.Whole()
		s.Expect(c, '3')
		o.expect(snapshot, want)
	})
}

// tellOfAClosedLogAway begins with b and a former deputy stopped. a and the deputy's log have '2', in the layer above a snapshot.
func tellOfAClosedLogAway(t *testing.T, blocks int, script func(o *operator, c *nbdclient.Client, snapshot, deputy string)) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		s.Must(c.Write(bytes.Repeat([]byte{'1'}, 8*4096), 0))
		snapshot := o.snapshot()
		s.Must(s.Stop(s.B, true))
		s.Must(c.Write(append(sim.BlockOf('2'), bytes.Repeat([]byte{'y'}, (blocks-1)*4096)...), 0))
		deputy := s.Deputy()
		s.Must(s.Stop(deputy, true))
		s.Must(c.Write(sim.BlockOf('x'), 2*sim.MiB))
		time.Sleep(time.Minute) // so that the store's journal no longer has the writes
		script(o, c, snapshot, deputy)
	})
}

func TestAClosedLogRepairsABlockThatAMergeHasMoved(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"copied down": 1, "relinked": 256} {
		t.Run(name, func(t *testing.T) {
			tellOfAClosedLogAway(t, blocks, func(o *operator, c *nbdclient.Client, snapshot, deputy string) {
				for _, other := range o.Besides("s", o.A, o.B, deputy) { // so that no copy is rebuilt
					o.Must(o.Stop(other, true))
				}
				time.Sleep(10 * time.Second)
				o.Isolate(true, o.A)
				o.Must(o.Start(o.B))
				time.Sleep(time.Second)
				o.Must(o.BreakDisk(o.B, chaos.FailDisk, true)) // so that the merge waits for no stale copy
				o.Isolate(false, o.A)
				o.delete(snapshot)
				time.Sleep(time.Minute)
				o.Rot(o.A, sim.BlockOf('2'))
				o.Disk(o.A).DropCache()
				o.Must(o.Start(deputy))
				time.Sleep(10 * time.Second)
				o.Expect(c, '2')
			})
		})
	}
}

func TestASnapshotsDeletionLosesNoMissingBlockThatAClosedLogHas(t *testing.T) {
	t.Parallel()
	for name, blocks := range map[string]int{"one block": 1, "a whole chunk": 256} {
		t.Run(name, func(t *testing.T) {
			tellOfAClosedLogAway(t, blocks, func(o *operator, c *nbdclient.Client, snapshot, deputy string) {
				o.Rot(o.A, sim.BlockOf('2'))
				o.Disk(o.A).DropCache()
				o.Must(o.Start(o.B))
				o.AwaitMissing(4096)
				o.Must(o.beginDelete(snapshot))
				time.Sleep(20 * time.Second)
				o.Must(o.Start(deputy))
				o.AwaitNothingMissing()
				o.Expect(c, '2')
				o.Await("the merge", o.pruned)
				o.Await("the log to go", func() bool { return len(o.DeputyFiles(deputy)) == 0 })
			})
		})
	}
}

// Only the chunk's version proves the log's block. The write that the log never had stays missing.
func TestASnapshotsDeletionLosesNoLoggedBlockWhoseChecksumHasRotted(t *testing.T) {
	tellOfAClosedLogAway(t, 256, func(o *operator, c *nbdclient.Client, snapshot, deputy string) {
		o.Must(o.Stop(o.A, false))
		sums, err := disk.ReadFile(o.Disk(o.A), "sums")
		o.Must(err)
		o.Must(disk.WriteFile(o.Disk(o.A), "sums", bytes.Repeat([]byte{0x5a}, len(sums))))
		o.Must(o.Start(o.A))
		o.Must(o.Start(o.B))
		o.AwaitMissing(sim.MiB + 4096)
		o.Must(o.beginDelete(snapshot))
		time.Sleep(20 * time.Second)
		o.Must(o.Start(deputy))
		o.Await("the merge", o.pruned)
		o.Await("the log to go", func() bool { return len(o.DeputyFiles(deputy)) == 0 })
		o.AwaitMissing(4096)
		o.Expect(c, '2')
	})
}
