package manager

import (
	"context"
	"maps"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
)

// maxAskedTwins bounds the questions, each of which goes to every gateway.
const maxAskedTwins = 1024

// AskTwins comes before the rise to level 9, and returns the twins whose sockets have answered. See owners/resettle.go.
func (m *Manager) AskTwins(ctx context.Context) (answered []owners.Twin) {
	twins := map[owners.Twin]cluster.Writer{}
	var gateways []string
	m.View(func(s *placement.State) {
		for _, v := range s.Volumes() {
			if v.Shared && s.Level() < 9 {
				maps.Copy(twins, s.Twins(v.ID))
			}
		}
		for _, g := range s.Gateways() {
			gateways = append(gateways, g.Name)
		}
	})
	var mu sync.Mutex
	var asking sync.WaitGroup
	asked := 0
	for twin, w := range twins {
		if asked++; asked > maxAskedTwins {
			break
		}
		asking.Go(func() {
			questions := map[string]wire.AskLife{}
			for _, name := range gateways { // an attach may be with any
				questions[name] = wire.AskLife{Volume: twin.Volume, Writer: w, Process: twin.Process}
			}
			for _, sign := range askEach[wire.AskLife, wire.LifeSign](ctx, m, wire.KindLife, questions) {
				if sign.Life == wire.Alive {
					mu.Lock()
					answered = append(answered, twin)
					mu.Unlock()
					return
				}
			}
		})
	}
	asking.Wait()
	return answered
}
