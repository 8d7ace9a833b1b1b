package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func top(s *sim.Story, f admin.TopFilter) admin.Top {
	s.Helper()
	top, err := s.Admin().Top(s.Context(), f)
	s.Must(err)
	return top
}

func expectServing(s *sim.Story, state, words string) {
	s.Helper()
	if got := s.Status().Serving; got.State != state || !strings.Contains(got.Headline, words) {
		s.Fatalf("the status says %+v, want %s and %q", got, state, words)
	}
}

// readAtRate reads a block ten times a second.
func readAtRate(s *sim.Story, c *nbdclient.Client, seconds int) {
	ticks := time.NewTicker(time.Second / 10)
	defer ticks.Stop()
	for range 10 * seconds {
		<-ticks.C
		s.Must(c.Read(make([]byte, 4096), 0))
	}
}

func TestTopListsEveryKindOfClientBusiestFirst(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		expectServing(s, "served", "No client is connected")
		s.Connect("idle", "g2")
		_, detachIdle := s.ConnectByAttach("resting")
		defer detachIdle()
		busy, detach := s.ConnectByAttach("busy")
		defer detach()
		conn, err := s.Net.Host("windows").Dial(s.Context(), "g3:iscsi")
		s.Must(err)
		initiator, err := iscsiclient.Login(conn, "iqn.1991-05.com.microsoft:windows", iqn.Target{Volume: "v"}.String())
		s.Must(err)
		defer initiator.Drop()
		readAtRate(s, busy, 5)
		s.Must(initiator.Write(0, sim.BlockOf('1')).Do())
		readAtRate(s, busy, 2)

		got := top(s, admin.TopFilter{})
		if len(got.Rows) != 4 || got.Total.Connections != 4 {
			s.Fatalf("got %+v", got)
		}
		if r := got.Rows[0]; r.Client != "busy" || r.Volume != "v" || r.IOPS < 6 || r.IOPS > 14 || r.Read < 6*4096 || r.P99 <= 0 {
			s.Errorf("the busiest is %+v", r)
		}
		if r := got.Rows[1]; r.Gateway != "g3" || r.Written != 1365 || got.Rows[2].IOPS != 0 {
			s.Errorf("the others are %+v", got.Rows[1:])
		}
		if sums := top(s, admin.TopFilter{By: "volume"}).Rows; len(sums) != 1 || sums[0].Connections != 4 {
			s.Errorf("the volumes are %+v", sums)
		}
		if one := top(s, admin.TopFilter{Client: "resting"}).Rows; len(one) != 1 || one[0].Connections != 1 {
			s.Errorf("the idle attach is %+v", one)
		}
		if gatewaysCount(s, "read_bytes_total") == 0 || s.Status().Serving.Clients != 4 {
			s.Errorf("the status says %+v", s.Status().Serving)
		}
		for _, bad := range []admin.TopFilter{{By: "rack"}, {Sort: "size"}, {Limit: -1}, {Volume: "w"}} {
			if _, err := s.Admin().Top(s.Context(), bad); err == nil {
				s.Errorf("%+v was taken", bad)
			}
		}

		s.Isolate(true, "g2")
		if got := top(s, admin.TopFilter{Limit: 1}); len(got.Rows) != 1 || !slices.Equal(got.SilentGateways, []string{"g2"}) {
			s.Errorf("without g2, got %+v", got)
		}
	})
}

func TestTopAndTheHeadlineTellAHarmlessLinkFromAnOutage(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.CutBetween(true, []string{s.A}, []string{"g1"})
		readAtRate(s, c, 15)
		expectServing(s, "served", "in spite of 1 fault")

		s.Isolate(true, s.A, s.B)
		failed := make(chan error)
		go func() { failed <- c.Read(make([]byte, 4096), 0) }()
		time.Sleep(4 * time.Second)
		if r := top(s, admin.TopFilter{}).Rows[0]; r.LongestWait < 2000 || r.Errors != 0 {
			s.Errorf("a client that waits is %+v", r)
		}
		s.GaveEIO(<-failed)
		time.Sleep(2100 * time.Millisecond)
		expectServing(s, "failing", "errors or waits for 1 client")
		c.Close()
		time.Sleep(20 * time.Second)
		if r := top(s, admin.TopFilter{}).Rows[0]; r.Errors != 1 || r.Connections != 0 {
			s.Errorf("a client that failed and left is %+v", r)
		}
	})
}

func TestAnAttachThatTriesEveryGatewayIsOneClient(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		s.Must(s.Kill(s.A))
		s.Must(s.Kill(s.B))
		sim.StartWrite(s, c, '2')
		time.Sleep(12 * time.Second)
		if got := top(s, admin.TopFilter{}); len(got.Rows) != 1 || got.Total.Connections != 1 || got.Total.LongestWait < 8000 {
			s.Errorf("got %+v", got)
		}
		expectServing(s, "failing", "for 1 client")
	})
}

func TestTopTellsAWaitOnTheClientsOwnConnection(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		c, err := nbdclient.Connect(s.Context(), conn, "v/w1", nbdclient.Options{})
		s.Must(err)
		defer c.Close()
		writeWithoutData := [28]byte{0x25, 0x60, 0x95, 0x13, 7: 1, 26: 0x10}
		_, err = conn.Write(writeWithoutData[:])
		s.Must(err)
		time.Sleep(3 * time.Second)
		if r := top(s, admin.TopFilter{}).Rows[0]; r.Client != "/w1" || r.ConnectionWait < 2900 || r.LongestWait != 0 {
			s.Errorf("got %+v", r)
		}
	})
}

func TestTheChartShowsClientsAndCopyingAcrossAChangeOfLeader(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		readAtRate(s, c, 5)
		s.Must(s.Start(s.B))
		s.Whole()
		s.Must(s.Kill(s.Leader()))
		time.Sleep(20 * time.Second)
		points, err := s.Admin().Traffic(s.Context(), admin.TrafficFilter{})
		s.Must(err)
		read := slices.ContainsFunc(points, func(p admin.TrafficPoint) bool { return p.Read >= 9*4096 && p.LongestWait > 0 })
		copied := slices.ContainsFunc(points, func(p admin.TrafficPoint) bool { return p.Copying > 0 })
		last, err := s.Admin().Traffic(s.Context(), admin.TrafficFilter{Seconds: 5})
		s.Must(err)
		if !read || !copied || len(last) < 4 || len(last) > 5 || last[0].Read+last[0].Copying != 0 || last[0].Clients != 1 {
			s.Errorf("got %+v, and lately %+v", points, last)
		}
	})
}
