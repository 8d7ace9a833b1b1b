package manager

import (
	"cmp"
	"context"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// ForgetSilentAttaches has the log and the gateways forget the attaches that last said that they have a volume open: those of some credentials, or else all.
func (m *Manager) ForgetSilentAttaches(ctx context.Context, id cluster.VolumeID, only ...string) {
	q, logged := wire.LastWords{Volume: id, Forget: true, Only: only}, false
	m.View(func(s *placement.State) { logged = slices.ContainsFunc(s.LastWords(id, time.Now()), q.Forgets) })
	if l := m.leader.Load(); l != nil && logged {
		_, _ = l.propose(ctx, &placement.Command{Openings: &placement.Openings{Forget: &q}}) // otherwise the volume still counts as open
	}
	m.askLastWords(ctx, q)
}

func (l *leader) logOpenings(ctx context.Context, from cluster.Identity, words []wire.LastWord) (_ struct{}, err error) {
	l.View(func(s *placement.State) {
		words = slices.DeleteFunc(words, func(w wire.LastWord) bool { return !s.IsNews(w) })
	})
	if len(words) > 0 {
		_, err = l.forWriter(ctx, from, &placement.Command{Openings: &placement.Openings{Words: words}})
	}
	return struct{}{}, err
}

// askLastWords asks every gateway and the log, and names those that did not answer.
func (m *Manager) askLastWords(ctx context.Context, q wire.LastWords) (words []wire.LastWord, silent []string) {
	questions := map[string]wire.LastWords{}
	m.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed {
				questions[n.Name] = q
			}
		}
	})
	answers := askEach[wire.LastWords, []wire.LastWord](ctx, m, wire.KindLastWords, questions)
	for gateway := range questions {
		heard, answered := answers[gateway]
		words = append(words, heard...)
		if !answered {
			silent = append(silent, gateway)
		}
	}
	m.View(func(s *placement.State) { words = append(words, s.LastWords(q.Volume, time.Now())...) })
	return words, silent
}

// leftOpen returns the identities that have an attach which had the volume open when it was last heard.
// One that another has followed is taken to have ended, as in a reboot.
func leftOpen(words []wire.LastWord) (identities []string) {
	type key struct {
		identity string
		id       cluster.Nonce
	}
	byProcess, placesHeard := map[key]wire.Opening{}, map[key]bool{}
	for _, w := range words {
		p := key{w.Identity, w.Process}
		byProcess[p] = max(byProcess[p], w.Opening)
	}
	slices.SortStableFunc(words, func(a, b wire.LastWord) int { return cmp.Compare(a.Age, b.Age) })
	for _, w := range words {
		w.Opening = byProcess[key{w.Identity, w.Process}]
		if w.Open() && !placesHeard[key{w.Identity, w.Place}] {
			identities = append(identities, w.Identity)
		}
		placesHeard[key{w.Identity, w.Place}], placesHeard[key{identity: w.Identity}] = true, true
	}
	return identities
}
