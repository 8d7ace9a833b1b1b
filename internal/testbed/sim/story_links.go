package sim

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// Deafen has a node hear nothing, while what it sends still arrives.
func (s *Story) Deafen(name string) {
	for _, other := range s.Names {
		s.Net.Cut(other, name)
	}
}

func (s *Story) PauseFor(name string, d time.Duration) {
	s.Must(s.Pause(name, true))
	time.Sleep(d)
	s.Must(s.Pause(name, false))
}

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

func (s *Story) ExpectWarned(w *warnings, times int, of string) {
	s.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if got := strings.Count(w.text.String(), of); got != times {
		s.Errorf("the log has %q %d times, want %d:\n%s", of, got, times, &w.text)
	}
}

// AttachWatched connects through an attach on w1 that has a deadline of its own.
func (s *Story) AttachWatched(deadline time.Duration) (_ *nbdclient.Client, _ *warnings, detach func()) {
	s.Helper()
	ctx, detach := context.WithCancel(s.Context())
	w := new(warnings)
	dial, err := s.attachWith(ctx, "w1", "v", deadline, slog.New(slog.NewTextHandler(w, &slog.HandlerOptions{Level: slog.LevelWarn})))
	s.Must(err)
	return s.Open(dial), w, detach
}

func (s *Story) Besides(prefix string, not ...string) []string {
	return slices.DeleteFunc(s.Named(prefix), func(name string) bool { return slices.Contains(not, name) })
}

const (
	// Recovery is P4's limit. Service must then be faultless for probation.
	Recovery, probation = 30 * time.Second, 3 * time.Second
	// A request is served if it succeeds within prompt.
	Prompt = time.Second
	// An approval that the leader is weighing when the pattern changes commits within deciding.
	Deciding = 400 * time.Millisecond
)

// SteadyClient writes and reads a volume of its own, which has one unit.
type SteadyClient struct {
	Volume   string
	Gateways []string // those that its workstation reaches
	Dial     load.Dialer
	Idle     time.Duration // for so long after the cut
	IsNew    bool          // it connects only then
	Conn     *nbdclient.Client

	Copies []string // the current ones when the cut began
	// ServedFrom is when the last round that failed or was slow ended.
	ServedFrom time.Duration
	Served     int
	Failure    error
}

var errWrongData = errors.New("a read did not return the last write")

// Round connects if need be, writes a block and reads it back.
func (c *SteadyClient) Round(ctx context.Context, b byte) error {
	if c.Conn == nil {
		conn, err := c.Dial(ctx)
		if err != nil {
			return err
		}
		if c.Conn, err = nbdclient.Connect(ctx, conn, nbdclient.Tagged(c.Volume, conn), nbdclient.Options{}); err != nil {
			return err
		}
	}
	if err := c.Conn.Write(BlockOf(b), 0); err != nil {
		return err
	}
	got := make([]byte, len(BlockOf(b)))
	if err := c.Conn.Read(got, 0); err != nil || bytes.Equal(got, BlockOf(b)) {
		return err
	}
	return errWrongData
}

func (c *SteadyClient) Run(t *testing.T, cut time.Time) {
	if c.Idle > 0 {
		time.Sleep(time.Until(cut) + c.Idle)
	}
	for b := byte(1); time.Since(cut) < Recovery+probation; b++ {
		began := time.Now()
		err := c.Round(t.Context(), b)
		if err == nil {
			c.Served++
		} else if c.Failure = err; errors.Is(err, errWrongData) {
			t.Errorf("%s: %v", c.Volume, err)
		}
		if err != nil || time.Since(began) > Prompt {
			c.ServedFrom = time.Since(cut)
		}
		time.Sleep(250 * time.Millisecond)
	}
	if c.Conn != nil {
		c.Conn.Close()
	}
}

// These are stories of nodes that wait for the managers, although their other links work.

// GaveEIO reports whether a request got EIO. Any other error ends the story.
func (s *Story) GaveEIO(err error) bool {
	s.Helper()
	if errors.Is(err, nbd.EIO) {
		return true
	}
	s.Must(err)
	return false
}
