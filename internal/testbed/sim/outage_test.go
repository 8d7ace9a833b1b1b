package sim

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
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
