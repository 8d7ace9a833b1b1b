package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// doneSince returns, for a server's catalog, the requests that were carried out on volumes after an epoch.
func (s *State) doneSince(e cluster.Epoch) (done []cluster.Done) {
	for i := len(s.p.Answers) - 1; i >= 0 && s.p.Answers[i].Epoch > e; i-- {
		if a := &s.p.Answers[i]; a.Refusal == "" && a.Volume.ID != 0 {
			done = append(done, cluster.Done{Request: a.Request, Epoch: a.Epoch, Volume: a.Volume.ID})
		}
	}
	return done
}

// recallDone adds the requests that only the catalogs remember. No entry before format 5 has any.
func (r *restoration) recallDone() {
	known := map[cluster.Nonce]bool{}
	for _, a := range r.p.Answers {
		known[a.Request] = true
	}
	answers := slices.Clone(r.p.Answers)
	for _, d := range r.catalog.Done {
		a := answer{Request: d.Request, Epoch: d.Epoch, Volume: cluster.Volume{ID: d.Volume}}
		if v := r.Volume(d.Volume); v != nil {
			a.Volume = *v
		}
		if !known[d.Request] {
			answers = append(answers, a)
		}
	}
	r.p.Answers = answers[max(0, len(answers)-keptAnswers):]
}
