package snapshots

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAScheduleDestroysOnlyWhatItsOperatorWasShown(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o := &operator{Story: s}
		_, err := s.Admin().ScheduleSnapshots(s.Context(), admin.Retention{Volume: "v", Daily: 7})
		s.Must(err)
		s.Await("a daily snapshot", func() bool { return len(o.list()) == 1 })
		daily, hourly := o.names(), admin.Retention{Volume: "v", Hourly: 24}

		_, err = s.Admin().ScheduleSnapshotsAsAgreed(s.Context(), hourly, nil)
		s.ExpectRefusal(err, "would now also destroy "+daily[0])
		_, err = s.Admin().ScheduleSnapshotsAsAgreed(s.Context(), hourly, daily)
		s.Must(err)
		s.Await("an hourly snapshot in its place", func() bool {
			list := o.list()
			return len(list) == 1 && list[0].Periods[0] == "hourly"
		})
	})
}
