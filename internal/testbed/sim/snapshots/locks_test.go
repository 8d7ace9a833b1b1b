package snapshots

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestALockGuardsTheVolumeThroughChangesOfLeader(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		s.WriteAloneOnA()
		s.Must(o.create("a", 60))
		locked := time.Now()
		for _, how := range []admin.DeleteOptions{{}, {Force: true, Now: true}} {
			_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), how)
			o.expectRefusal(err, "v@a is locked")
		}
		risks, err := s.Admin().OnlyCopies(s.Context(), s.A)
		s.Must(err)
		_, err = s.Admin().DiskLost(s.Context(), s.A, risks)
		o.expectRefusal(err, "v@a is locked")

		s.Restart(s.Leader())
		s.AwaitWithin(90*time.Second, "the lock's end", func() bool { return o.list()[0].LockedSeconds == 0 })
		if lasted := time.Since(locked); lasted < time.Minute {
			s.Fatalf("the lock lasted %v", lasted)
		}
		s.DeleteVolume("v", false)
		_, err = s.TryExport("w2", "g2", "v@a")
		o.expectRefusal(err, "no such export")
		_, err = s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v"})
		s.Must(err)
		s.Expect(o.open("a"), '2')
	})
}

func TestAScheduleSaysThatItIsOverdueAndCatchesUp(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		s.WriteAloneOnA()
		s.Must(s.Kill(s.A))
		_, err := s.Admin().ScheduleSnapshots(s.Context(), admin.Retention{Volume: "v", Hourly: 2, LockSeconds: 600})
		s.Must(err)
		s.Await("a note", func() bool { return s.Noted("A scheduled snapshot is overdue for v") })
		s.Must(s.Start(s.A))
		time.Sleep(65 * time.Second)
		list := o.list()
		if len(list) != 1 || list[0].LockedSeconds < 500 || s.Status().Snapshots != (admin.SnapshotCounts{Ready: 1}) {
			s.Fatalf("the list is %+v, and the status has %+v", list, s.Status().Snapshots)
		}
		s.Expect(o.open(list[0].Name), '2')
	})
}

func TestARepeatedCommandActsOnce(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		args := []byte(`{"volume": "v", "name": "a"}`)
		create, remove := admin.Call{Op: "create-snapshot", Args: args, ID: 1}, admin.Call{Op: "delete-snapshot", Args: args, ID: 2}
		repeat := func(calls ...admin.Call) {
			for i, call := range calls {
				reply, err := s.RunningManagers()[0].Service.Call(s.Context(), call)
				if err != nil || reply.Error != nil {
					s.Fatalf("call %d: %v, %v", i, err, reply.Error)
				}
			}
		}
		repeat(create, create, remove, remove, create)
		s.Must(o.create("a", 0))
		repeat(remove, create)
		s.Await("the deletion", o.pruned)
		if names := o.names(); len(names) != 1 {
			s.Fatalf("the snapshots are %v", names)
		}
	})
}
