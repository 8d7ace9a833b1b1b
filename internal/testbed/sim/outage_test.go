package sim

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// warnings keeps what an attach would print.
type warnings struct {
	mu   sync.Mutex
	text strings.Builder
}

func (w *warnings) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.text.Write(p)
}

func (s *story) expectWarned(w *warnings, times int, of string) {
	s.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if got := strings.Count(w.text.String(), of); got != times {
		s.Errorf("the log has %q %d times, want %d:\n%s", of, got, times, &w.text)
	}
}

// attachWatched connects through an attach on w1 that has a deadline of its own.
func (s *story) attachWatched(deadline time.Duration) (_ *nbdclient.Client, _ *warnings, detach func()) {
	s.Helper()
	ctx, detach := context.WithCancel(s.Context())
	w := new(warnings)
	dial, err := s.attachWith(ctx, "w1", "v", deadline, slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelWarn})))
	s.must(err)
	return s.open(dial), w, detach
}

func TestAnAttachWithALongDeadlineOutwaitsAnOutage(t *testing.T) {
	for name, lost := range map[string]func(s *story) []string{
		"its cable":   func(*story) []string { return []string{"w1"} },
		"both copies": func(s *story) []string { return []string{s.a, s.b} },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c, log, detach := s.attachWatched(time.Hour)
				defer detach()
				s.write(c, '1')
				const outage = 3 * time.Minute
				s.isolate(true, lost(s)...)
				time.AfterFunc(outage, func() { s.isolate(false, lost(s)...) })
				s.within(outage+5*time.Second, "the write", func() { s.write(c, '2') })
				s.expect(c, '2')
				s.expectWarned(log, 1, "waiting for a route")
				s.expectWarned(log, 0, "a request failed")
			})
		})
	}
}

func TestAnAttachLogsARunOfErrorsOnce(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, log, detach := s.attachWatched(2 * time.Second)
		defer detach()
		for outage := 1; outage <= 2; outage++ {
			s.isolate(true, "w1")
			for range 5 {
				s.within(3*time.Second, "the error", func() { s.expectUnavailable(c) })
			}
			s.expectWarned(log, outage, "no safe route before the deadline")
			s.isolate(false, "w1")
			time.Sleep(2 * time.Minute)
		}
	})
}

func TestAnAttachLeavesALostGatewayWithinAFrame(t *testing.T) {
	for name, lose := range map[string]func(s *story, gateway string){
		"killed":   func(s *story, g string) { s.must(s.kill(g)) },
		"paused":   func(s *story, g string) { s.must(s.Pause(g, true)) },
		"isolated": func(s *story, g string) { s.isolate(true, g) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c, log, detach := s.attachWatched(0)
				defer detach()
				s.write(c, '1')
				for _, gateway := range []string{"g1", "g2"} {
					time.Sleep(3 * time.Second)
					lose(s, gateway)
					s.within(42*time.Millisecond, "the write after "+gateway, func() { s.write(c, '2') })
				}
				time.Sleep(5 * time.Second)
				if name != "isolated" {
					s.expectWarned(log, 2, "lost a gateway")
				}
			})
		})
	}
}

// talkedTo counts the gateways that w1 sends anything to while something happens.
func (s *story) talkedTo(while func()) (n int) {
	before := map[string]int64{}
	for _, g := range s.named("g") {
		before[g] = s.Net.Sent("w1", g)
	}
	while()
	for g, sent := range before {
		if s.Net.Sent("w1", g) > sent {
			n++
		}
	}
	return n
}

func TestAnOutageLinksAnAttachToFewGateways(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 20}, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		s.isolate(true, s.a, s.b)
		time.AfterFunc(5*time.Second, func() { s.isolate(false, s.a, s.b) })
		during := s.talkedTo(func() { s.write(c, '2') })
		time.Sleep(10 * time.Second)
		after := s.talkedTo(func() { time.Sleep(10 * time.Second) })
		if during > 12 || after != 2 {
			s.Errorf("the attach talked to %d gateways during the outage, and to %d after it", during, after)
		}
	})
}

// It tries each in turn, and the one that it reaches comes last.
func TestAnAttachFindsTheLastOfManyGateways(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 40}, admin.NewVolume{}, func(s *story) {
		c, _, detach := s.attachWatched(time.Minute)
		defer detach()
		s.write(c, '1')
		s.cutBetween(true, []string{"w1"}, s.besides("g", "g40"))
		s.within(recovery, "the write", func() { s.write(c, '2') })
	})
}

// The dead unit makes the attach try one gateway after another, and one of them can serve nothing at all.
func TestADeadUnitDoesNotStallAnAttachsOtherUnits(t *testing.T) {
	const unit = 1 << 20
	tell(t, admin.NewVolume{Size: 16 * unit, UnitSize: unit}, func(s *story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		dead := slices.IndexFunc(units, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.a) && !slices.Contains(u.Copies, s.b) })
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '1')
		s.isolate(true, "g3")
		for _, name := range units[dead].Copies {
			s.must(s.kill(name))
		}
		s.must(c.Start(&nbdclient.Request{Command: load.Read, Offset: int64(dead) * unit, Data: blockOf(0), Done: func(error) {}}))
		for range 1000 {
			s.within(100*time.Millisecond, "a write to a healthy unit", func() { s.write(c, '2') })
			time.Sleep(10 * time.Millisecond)
		}
	})
}
