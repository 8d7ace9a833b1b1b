package manager

import (
	"slices"
	"sync"
)

// rota chooses a gateway for each step of a long job, so that one that is unfit costs the job a single wait.
type rota struct {
	mu sync.Mutex
	// failures has those whose last step failed, from the longest ago.
	failures []string
}

// choose returns the first that has not failed, or else the one that failed longest ago.
func (r *rota) choose(names []string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.MinFunc(names, func(a, b string) int { return slices.Index(r.failures, a) - slices.Index(r.failures, b) })
}

func (r *rota) succeeded(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(name)
}

func (r *rota) failed(name string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.forget(name)
	r.failures = append(r.failures, name)
}

func (r *rota) forget(name string) {
	r.failures = slices.DeleteFunc(r.failures, func(other string) bool { return other == name })
}
