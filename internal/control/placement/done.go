package placement

import (
	"cmp"
	"errors"
	"slices"

	"causeway/internal/cluster"
)

// doneSince returns, for a server's catalog, the requests that were answered after an epoch.
func (s *State) doneSince(e cluster.Epoch) (done []cluster.Done) {
	for i := len(s.p.Answers) - 1; i >= 0 && s.p.Answers[i].Epoch > e; i-- {
		done = append(done, s.p.Answers[i].done())
	}
	return done
}

func (a *answer) done() cluster.Done {
	v := &a.Volume
	return cluster.Done{Request: a.Request, Key: a.Key, Epoch: a.Epoch, Refused: a.Refusal != "", Unknown: a.Refusal == unknownAfterRestore, Loss: a.Loss,
		Volume: v.ID, Name: v.Name, Size: v.Size, UnitSize: v.UnitSize, Stripe: v.Stripe, Shared: v.Shared}
}

// answerTo returns nil if the log has not had a request, or no longer keeps its answer. Answers are large, so it copies none.
func (s *State) answerTo(request cluster.Nonce) *answer {
	for i := range s.p.Answers {
		if a := &s.p.Answers[i]; a.Request == request {
			return a
		}
	}
	return nil
}

// noteCompleted lets a request's repeats succeed without asking any node again.
func (t *txn) noteCompleted(request cluster.Nonce) error {
	if a := t.answerTo(request); a != nil {
		a.Completed = true
	}
	return nil
}

// refusedBeforeRestore takes the place of a refusal's words, which no catalog keeps.
const refusedBeforeRestore = "this command was refused before the managers were restored, so nothing was done: if it is still wanted, give it again with a new key"

// keptDone returns the catalogs' outcomes, and marks the successes whose effects the restore may have lost. Every server hears
// of an outcome, but only a volume's own hear what became of it, and they may have been the ones that saved nothing.
//
// A description has the effect of every command up to its epoch, and of none after. No key is forgotten: by the time
// of a repeat, its volume's name may have passed to another.
func (r *restoration) keptDone() (kept []cluster.Done) {
	described := map[cluster.VolumeID]cluster.Epoch{}
	for _, v := range slices.Concat(r.catalog.Volumes, r.catalog.Returned) {
		described[v.ID] = max(described[v.ID], v.At)
	}
	undone := r.undone()
	for _, d := range r.catalog.Done {
		undescribed := d.Volume != 0 && described[d.Volume] < d.Epoch && !r.Destroyed(d.Volume)
		listedAgain := r.deleted[d.Volume] && r.Volume(d.Volume) != nil // it was destroyed, but some of its data is left
		if !d.Refused && (undescribed || listedAgain || d.Loss != nil && undone(d)) {
			d = unknown(d)
		}
		kept = append(kept, d)
	}
	return kept
}

// recallDone adds the requests that only the catalogs remember. No entry before format 5 has any.
// A success outweighs a refusal, which can only be of a repeat that met a log without the first outcome.
// So does one whose effect is unknown. That also takes the place of the backup's record of it.
func (r *restoration) recallDone() {
	known, succeeded, doubted := map[cluster.Nonce]bool{}, map[cluster.Nonce]bool{}, map[cluster.Nonce]cluster.Epoch{}
	done := r.keptDone()
	for _, d := range done {
		succeeded[d.Request] = succeeded[d.Request] || !d.Refused
		if d.Unknown {
			doubted[d.Request] = d.Epoch
		}
	}
	outweighed := func(a answer) bool {
		return a.Refusal != "" && (succeeded[a.Request] || doubted[a.Request] != 0 && a.Refusal != unknownAfterRestore)
	}
	answers := slices.DeleteFunc(slices.Clone(r.p.Answers), func(a answer) bool {
		return outweighed(a) || a.Loss != nil && doubted[a.Request] == a.Epoch
	})
	for _, a := range answers {
		known[a.Request] = true
	}
	for _, d := range done {
		a := answer{Request: d.Request, Key: d.Key, Epoch: d.Epoch, Loss: d.Loss,
			Volume: cluster.Volume{ID: d.Volume, Name: d.Name, Size: d.Size, UnitSize: d.UnitSize, Stripe: d.Stripe, Shared: d.Shared}}
		if d.Unknown {
			a.Refusal = unknownAfterRestore
		} else if d.Refused {
			a.Refusal = refusedBeforeRestore
		}
		if !known[d.Request] && !outweighed(a) {
			answers = append(answers, a)
		}
	}
	r.p.Answers = answers
}

// keptSpent bounds the requests that are still known once their answers have been dropped. They take 9 bytes each in a snapshot.
const keptSpent = 1_000_000

var errSpent = errors.New("this key was used so long ago that its outcome is no longer known, so nothing was done: give a new command a new key")

var errKeyReused = errors.New("this key was used for another command, or with other arguments, so nothing was done: " +
	"give each new command a new key")

// CheckKey refuses a request under a key that is spent, or that another request has used.
func (s *State) CheckKey(key, request cluster.Nonce) error {
	switch {
	case key == 0:
		return nil
	case slices.ContainsFunc(s.p.Answers, func(a answer) bool { return a.Key == key && a.Request != request }):
		return errKeyReused
	case slices.Contains(s.p.Spent, key):
		return errSpent
	}
	return nil
}

// keepAnswers keeps the latest of some answers. Of the others it keeps enough that no repeat acts.
func (t *txn) keepAnswers(all []answer) {
	dropped := max(0, len(all)-keptAnswers)
	t.p.Answers = all[dropped:]
	if t.before(5) {
		return
	}
	for _, a := range all[:dropped] {
		t.p.Spent = append(t.p.Spent[max(0, len(t.p.Spent)+1-keptSpent):], cmp.Or(a.Key, a.Request))
	}
}
