package snapshots

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// overwritten returns a snapshot of v, all of which has then been overwritten.
func overwritten(s *sim.Story) (f *family, snapshot string) {
	f = newFamily(s)
	f.edit("v", change{0, 4 * sim.MiB, 'a'})
	snapshot = f.snapshot("v")
	f.edit("v", change{0, volumeSize, 'b'})
	return f, snapshot
}

// rollBackInLog does not ask the servers first.
func (f *family) rollBackInLog(export string) {
	var c placement.RollBack
	f.View(func(state *placement.State) {
		c.Volume, c.Since = state.VolumeNamed("v").ID, state.Epoch()
		snapshot, _ := state.SnapshotsOf(c.Volume).Named(refOf(export).Name)
		c.Snapshot, c.Newest = snapshot.ID, snapshot.ID
	})
	_, err := f.Process(f.Leader()).Manager.Propose(f.Context(), &placement.Command{RollBack: &c})
	f.Must(err)
	copy(f.images["v"], f.images[export])
}

func TestARollbackRefusesWhatTheOperatorHasNotAgreedTo(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		f.use("v", func(*nbdclient.Client) { s.ExpectRefusal(f.tryRollBack(snapshot), "in use") })
		o := &operator{Story: s}
		shown := o.list()[0].ID
		o.delete(refOf(f.snapshot("v")).Name)
		s.Must(o.create("unseen", 0))
		_, err := s.Admin().RollBackVolume(s.Context(), admin.Rollback{SnapshotRef: refOf(snapshot), Newest: shown})
		s.ExpectRefusal(err, "new snapshot")
		s.Must(o.create("kept", 60))
		s.ExpectRefusal(f.tryRollBack(snapshot), "is locked")
		f.check("v")
	})
}

func TestNoClientWritesFromItsCacheAfterARollback(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		old := s.Connect("w3", "g1")
		s.Write(old, 'c')
		old.Disconnect(s.Context()) // as a guest does that is saved
		s.Must(f.tryRollBack(snapshot))
		s.ExpectRefused(s.Reopen(old))
		f.checkHoles("v")
	})
}

func TestARollbackFreesAFullDisk(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		f.snapshot("v")
		s.Must(s.BreakDisk(s.A, chaos.FullDisk, true))
		s.Must(s.BreakDisk(s.B, chaos.FullDisk, true))
		time.Sleep(3 * time.Second)
		s.Must(f.tryRollBack(snapshot))
		f.checkAll()
		if used := f.used("v"); used != 4*sim.MiB {
			s.Errorf("the volume uses %d bytes", used)
		}
		o := &operator{Story: s}
		s.Await("the later snapshot's end", o.pruned)
		o.expectNoStrayLayers()
	})
}

func TestAPowerCutAtAnyStepOfARollbackLeavesItWhole(t *testing.T) {
	t.Parallel()
	for after := time.Duration(0); after < 12*time.Millisecond; after += 2 * time.Millisecond {
		t.Run(after.String(), func(t *testing.T) {
			sim.Tell(t, twoUnits, func(s *sim.Story) {
				f, snapshot := overwritten(s)
				s.Disk(s.B).SetLatency(3 * time.Millisecond)
				f.rollBackInLog(snapshot)
				time.Sleep(after)
				for _, server := range s.Named("s") {
					s.Must(s.Stop(server, true))
				}
				for _, server := range s.Named("s") {
					s.Must(s.Start(server))
				}
				s.Whole()
				f.checkAll()
			})
		})
	}
}

func TestARestoreRepeatsNoRollback(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		backup := s.BackUpManagers()
		f, snapshot := overwritten(s)
		s.Must(f.tryRollBack(snapshot))
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 2*volumeSize)
		s.Must(err)
		f.images["v"] = append(f.images["v"], make([]byte, volumeSize)...)
		f.edit("v", change{0, block, 'c'}, change{volumeSize, block, 'd'})
		s.CrashAndRestore(backup)
		f.checkAll()
	})
}

func TestARestoreClosesAVolumeWhoseRollbackOnlyItsDisksKnow(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		restore := s.BackUp()
		s.Must(f.tryRollBack(snapshot))
		restore(false)
		said, err := s.Admin().FinishRestore(s.Context(), nil)
		s.Must(err)
		if !strings.Contains(fmt.Sprint(said), "partly rolled back") {
			s.Errorf("the restore said %v", said)
		}
		time.Sleep(10 * time.Second)
		_, err = s.TryExport("w3", "g1", "v")
		s.ExpectRefusal(err, "access denied")
	})
}
