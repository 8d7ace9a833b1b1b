package manager

import (
	"context"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

func TestAWatchThatAReportHasOvertakenEndsWhenAGapHidesThatEpoch(t *testing.T) {
	simulate(t, func(f *fleet) {
		m, joined := f.leader(), f.nodes["s1"].Joined()
		f.crash("s1")
		time.Sleep(10 * time.Second) // for its verdict
		q := wire.Watch{Cluster: joined.Cluster, AtLeast: joined.Epoch}
		m.View(func(s *placement.State) { q.After = s.Epoch() })
		m.evidenceMu.Lock()
		last, _ := m.matrix.Latest(joined.ID)
		report := *last
		report.Applied = q.After + 1000
		m.matrix.Node(joined.ID).Report = &report
		m.evidenceMu.Unlock()

		ended := make(chan struct{})
		go func() {
			defer close(ended)
			_, _ = m.watch(context.Background(), serverAddress(1).Identity, q)
		}()
		time.Sleep(time.Second)
		resume := &placement.Resume{Skip: placement.MinSkip, Await: true}
		m.View(func(s *placement.State) { resume.Processes = s.Processes() })
		if _, err := m.Propose(context.Background(), &placement.Command{Resume: resume}); err != nil {
			t.Error(err)
		}
		began := time.Now()
		if <-ended; time.Since(began) > time.Second {
			t.Errorf("the watch, which has no proof of that epoch, is held for %v", time.Since(began))
		}
	})
}
