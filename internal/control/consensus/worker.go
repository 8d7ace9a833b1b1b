package consensus

import (
	"context"
	"sync"

	"causeway/internal/base/wait"
)

// worker runs jobs in order, off the loop. Adding one never blocks. Raft's flow
// control and maxStoreJobs bound how many can wait.
type worker struct {
	wake chan struct{}
	mu   sync.Mutex
	jobs []func() // the first is running or about to
}

func newWorker() *worker { return &worker{wake: make(chan struct{}, 1)} }

func (w *worker) add(job func()) {
	w.mu.Lock()
	w.jobs = append(w.jobs, job)
	w.mu.Unlock()
	wait.Signal(w.wake)
}

func (w *worker) backlog() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.jobs)
}

func (w *worker) run(ctx context.Context) {
	for ctx.Err() == nil {
		if w.backlog() == 0 {
			select {
			case <-w.wake:
			case <-ctx.Done():
			}
			continue
		}
		w.mu.Lock()
		job := w.jobs[0]
		w.mu.Unlock()
		job()
		w.mu.Lock()
		w.jobs[0], w.jobs = nil, w.jobs[1:]
		w.mu.Unlock()
	}
}
