package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// ForgetSilentAttaches has the gateways forget the attaches that last said that they have a volume open: those of some credentials, or else all.
func (m *Manager) ForgetSilentAttaches(ctx context.Context, id cluster.VolumeID, only ...string) {
	m.askLastWords(ctx, wire.LastWords{Volume: id, Forget: true, Only: only})
}

// askLastWords asks every gateway, and names those that did not answer.
func (m *Manager) askLastWords(ctx context.Context, q wire.LastWords) (words []wire.LastWord, silent []string) {
	questions := map[string]wire.LastWords{}
	m.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed && s.Level() >= 7 {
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
	return words, silent
}

// leftOpen returns the identities whose latest attach had the volume open when any gateway last heard it.
// An earlier process of the same credential is taken to have ended, as in a reboot.
func leftOpen(words []wire.LastWord) (identities []string) {
	type process struct {
		identity string
		id       cluster.Nonce
	}
	latest, openings := map[string]wire.LastWord{}, map[process]wire.Opening{}
	for _, w := range words {
		p := process{w.Identity, w.Process}
		openings[p] = max(openings[p], w.Opening)
		if other, found := latest[w.Identity]; !found || w.Age < other.Age {
			latest[w.Identity] = w
		}
	}
	for identity, w := range latest {
		if opening := openings[process{identity, w.Process}]; opening.Open() || opening == 0 && w.Busy {
			identities = append(identities, identity)
		}
	}
	return identities
}
