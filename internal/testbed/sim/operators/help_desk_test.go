package operators

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

type helpDesk struct{ admin.Endpoint }

func (h helpDesk) Call(ctx context.Context, c admin.Call) (admin.Reply, error) {
	c.Operator, c.Credential.Identity = "pat", cluster.Identity{Name: "pat", Role: cluster.HelpDesk}
	return h.Endpoint.Call(ctx, c)
}

func TestAHelpDeskLeavesRoomForTheScheduleAndForBackups(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		_, err := s.Admin().ScheduleSnapshots(s.Context(), admin.Retention{Volume: "v", Hourly: 48, Daily: 9})
		s.Must(err)
		desk := admin.NewClient(helpDesk{s.RunningManagers()[0].Service})
		take := func(c *admin.Client, n int) error {
			_, err := c.CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: fmt.Sprint("mine", n)})
			return err
		}
		for n := range 3 {
			s.Must(take(desk, n))
		}
		if err := take(desk, 3); err == nil || !strings.Contains(err.Error(), "ask an admin") {
			s.Fatalf("the fourth gave %v", err)
		}
		s.Must(take(s.Admin(), 3))
	})
}
