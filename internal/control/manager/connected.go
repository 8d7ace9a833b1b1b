package manager

import (
	"context"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// gatewaysWord is what the gateways say of a volume's clients.
type gatewaysWord struct {
	// clients has the identities of their own connections, and the hosts whose attaches they hear.
	clients   []string
	lastWords []wire.LastWord
	// silent are the gateways that did not say.
	silent []string
}

func (m *Manager) askAboutClients(ctx context.Context, q wire.Clients) (w gatewaysWord) {
	questions := map[string]wire.Clients{}
	m.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed {
				questions[n.Name] = q
			}
		}
	})
	var asking sync.WaitGroup
	asking.Go(func() { w.lastWords, w.silent = m.askLastWords(ctx, wire.LastWords{Volume: q.Volume}) })
	answers := askEach[wire.Clients, []string](ctx, m, wire.KindClients, questions)
	asking.Wait()
	for gateway := range questions {
		clients, answered := answers[gateway]
		w.clients = append(w.clients, clients...)
		if !answered {
			w.silent = append(w.silent, gateway)
		}
	}
	return w
}

// Connected returns the identities that have a volume open on a gateway, and the hosts that have it open through an attach.
// It leaves out those that are silent, or whose gateway is.
func (m *Manager) Connected(ctx context.Context, q wire.Clients) (identities, hosts []string) {
	w := m.askAboutClients(ctx, q)
	attached, open := map[string]bool{}, leftOpen(w.lastWords)
	for _, word := range w.lastWords {
		attached[word.Identity] = attached[word.Identity] || word.Opening != wire.Stopped
	}
	for _, identity := range w.clients {
		switch {
		case !attached[identity]:
			identities = append(identities, identity)
		case slices.Contains(open, identity):
			hosts = append(hosts, identity)
		}
	}
	return identities, hosts
}
