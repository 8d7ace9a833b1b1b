package operators

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func incidents(s *sim.Story, f admin.IncidentFilter) []admin.Incident {
	s.Helper()
	found, err := s.Admin().Incidents(s.Context(), f)
	s.Must(err)
	return found
}

// soleIncident expects one, with all these words in its summary.
func soleIncident(s *sim.Story, words ...string) admin.Incident {
	s.Helper()
	found := incidents(s, admin.IncidentFilter{})
	if len(found) != 1 {
		s.Fatalf("got %+v, want one incident", found)
	}
	expectWords(s, found[0], words...)
	return found[0]
}

func expectWords(s *sim.Story, in admin.Incident, words ...string) {
	s.Helper()
	if slices.ContainsFunc(words, func(w string) bool { return !strings.Contains(in.Summary, w) }) {
		s.Fatalf("got %+v, want a summary with %q", in, words)
	}
}

func TestALostRackIsOneIncident(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 48 << 20, UnitSize: 2 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(20 * time.Second)
		if found := incidents(s, admin.IncidentFilter{}); len(found) > 0 {
			s.Fatalf("a healthy cluster has %+v", found)
		}
		cut := time.Now()
		s.Isolate(true, "s1", "s4")
		for unit := range int64(24) {
			s.Must(c.Write(sim.BlockOf('2'), unit*2<<20))
		}
		time.Sleep(30*time.Second - time.Since(cut))
		if in := soleIncident(s, "rack r1"); !in.End.IsZero() || s.Status().Incidents.Open != 1 {
			s.Errorf("it has ended: %+v", in)
		}
		expectServing(s, "at-risk", "only one copy")
		s.Isolate(false, "s1", "s4")
		s.Whole()
		whole := time.Since(cut)
		time.Sleep(20 * time.Second)

		in := soleIncident(s, "rack r1")
		if in.End.IsZero() || in.Start.Sub(cut).Abs() > 3*time.Second || in.Errors != 0 || in.LongestStall == 0 ||
			in.OneCopySeconds < 25 || in.OneCopySeconds > whole.Seconds() || !slices.Equal(in.Volumes, []string{"v"}) {
			s.Errorf("got %+v for a cut at %v", in, cut)
		}
		for _, action := range []string{"degrade", "rejoin"} {
			all := func(r admin.Reaction) bool { return r.Action == action && r.Decisions == s.Decided(action) }
			if !slices.ContainsFunc(in.Reactions, all) {
				s.Errorf("%d decisions to %s are not in %+v", s.Decided(action), action, in.Reactions)
			}
		}
	})
}

func TestAnOutageIsRememberedByTheNextLeaderAndAfterARestart(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("view1")
		defer detach()
		s.Write(c, '1')
		s.Must(s.Stop(s.A, true))
		s.Must(s.Stop(s.B, true))
		s.ExpectUnavailable(c)
		time.Sleep(2500 * time.Millisecond) // the leader may have read of the error, and the others may have copied that
		first := s.Leader()
		s.Must(s.Stop(first, true))
		s.Must(s.Wipe(first))
		s.ExpectUnavailable(c)
		for _, name := range []string{first, s.A, s.B} {
			s.Must(s.Start(name))
		}
		s.Whole()
		time.Sleep(time.Minute)

		before := incidents(s, admin.IncidentFilter{})
		if len(before) != 2 || !strings.Contains(before[1].Summary, "managers had no leader") {
			s.Fatalf("got %+v, want the outage and the later loss of the leader", before)
		}
		in := before[0]
		expectWords(s, in, s.A, s.B, "1 unit could not be served", "view1 on v got 2 errors")
		if in.End.IsZero() || in.LongestStall < 14_000 || in.ClientCount != 1 || s.Status().Incidents.LastHarmful != in.ID {
			s.Errorf("got %+v", in)
		}
		s.Restart(s.Named("m")...)
		time.Sleep(20 * time.Second)
		all := incidents(s, admin.IncidentFilter{})
		if len(all) != 3 || all[0].Summary != in.Summary || !strings.Contains(all[2].Summary, "for an unknown time, and then had no leader") {
			s.Fatalf("after a restart, got %+v", all)
		}
		for f, want := range map[admin.IncidentFilter]uint64{
			{Search: "VIEW1 " + s.A}: 1, {Harmful: true}: 1, {Last: 1}: 3, {Last: 1, Before: 2}: 1, {SinceSeconds: 60}: 3, {ID: 2}: 2,
		} {
			if found := incidents(s, f); len(found) != 1 || found[0].ID != want {
				s.Errorf("%+v gives %+v", f, found)
			}
		}
	})
}

func TestErrorsInATimeWithNoLeaderAreRecordedAfterwards(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		stopped := append(s.Besides("m", s.Leader())[:1], s.Leader(), s.B)
		for _, name := range stopped {
			s.Must(s.Kill(name))
		}
		s.ExpectError("a write", c.Write(sim.BlockOf('2'), 0), nbd.EIO)
		time.Sleep(30 * time.Second)
		expectServing(s, "unknown", "no leader")
		for _, name := range stopped {
			s.Must(s.Start(name))
		}
		s.Write(c, '3') // until the copies have met, only the primary has the write that failed
		s.Whole()
		time.Sleep(10 * time.Second)
		in := soleIncident(s, "1 error")
		if !slices.ContainsFunc(in.Causes, func(c admin.Cause) bool { return c.Kind == "no-leader" && c.Seconds > 45 && c.Seconds < 70 }) {
			s.Errorf("got %+v", in)
		}
	})
}

func TestAnOverloadNamesTheVictimAndTheBusiestClient(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		victim, detach := s.ConnectByAttach("edit1")
		defer detach()
		greedy, detachGreedy := s.ConnectByAttach("farm1")
		defer detachGreedy()
		s.Write(victim, '1')
		s.Write(greedy, '1')
		for _, name := range s.Named("s") {
			s.Disk(name).DelayWriteSyncs(func(string) { time.Sleep(120 * time.Millisecond) })
		}
		began, done := time.Now(), make(chan error)
		go func() {
			var err error
			for err == nil && time.Since(began) < 8*time.Second {
				err = greedy.Write(make([]byte, 64<<10), 1<<20)
			}
			done <- err
		}()
		for time.Since(began) < 8*time.Second {
			s.Write(victim, '2')
		}
		s.Must(<-done)
		expectServing(s, "slow", "The busiest is farm1")
		soleIncident(s, "Requests were slow", "edit1 on v", "the busiest client was farm1")
	})
}

func TestAFullDiskIsAnIncident(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 256 << 20, UnitSize: 256 << 20}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("edit1")
		s.Write(c, '1')
		for _, name := range s.Named("s") {
			s.Disk(name).SetCapacity(s.Disk(name).Used())
		}
		time.Sleep(30 * time.Second)
		var err error
		for at := int64(1 << 20); err == nil; at += 1 << 20 {
			err = c.Write(slices.Repeat(sim.BlockOf('2'), 256), at)
		}
		if !errors.Is(err, nbd.ENOSPC) {
			s.Error(err)
		}
		c.Close()
		detach() // before its next report is due
		time.Sleep(5 * time.Second)
		soleIncident(s, "ran out of space", "edit1 on v got 1 error")
	})
}

func TestALostGatewayIsNotCalledHarmless(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		readAtRate(s, s.Connect("w1", "g1"), 3)
		s.Must(s.Stop("g1", true))
		time.Sleep(20 * time.Second)
		if in := soleIncident(s, "g1 could not be reached: 1 client needed another gateway."); !in.Harmful {
			s.Errorf("got %+v", in)
		}
	})
}
