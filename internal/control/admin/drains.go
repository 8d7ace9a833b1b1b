package admin

import (
	"context"
	"encoding/json"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// handleDrains serves the commands that take nodes out of service.
func (s *Service) handleDrains() {
	type cmd = placement.Command
	handle(s, opDrain, func(ctx context.Context, c Call, t nodeToggle) (Done, error) {
		return s.switchNodes(ctx, c, cmd{Drain: &placement.Switch{Name: t.Name, On: t.On}}, t.On && !t.Force)
	})
	handle(s, opDrainServers, func(ctx context.Context, c Call, t serversToggle) (Done, error) {
		return s.switchNodes(ctx, c, cmd{DrainAll: &placement.DrainAll{Servers: t.Servers, On: t.On}}, false)
	})

	maintain := func(ctx context.Context, c Call, t maintenanceToggle) (Done, error) {
		return s.switchNodes(ctx, c, cmd{Maintain: &placement.Maintain{Servers: t.Servers, On: t.On}}, t.On && !t.Force)
	}
	handle(s, opMaintainServers, maintain)
	handle(s, opMaintenance, func(ctx context.Context, c Call, t nodeToggle) (Done, error) {
		if t.Name == "" {
			return s.switchNodes(ctx, c, cmd{Maintenance: &placement.Switch{On: t.On}}, false)
		}
		return maintain(ctx, c, maintenanceToggle{serversToggle{[]string{t.Name}, t.On}, t.Force})
	})
}

func (s *Service) switchNodes(ctx context.Context, c Call, cmd placement.Command, keepGateway bool) (Done, error) {
	if keepGateway {
		var others []string
		s.manager.View(func(state *placement.State) {
			taken, left := state.GatewaysAfter(&cmd)
			if len(taken) > 0 {
				others = state.Names(left)
			}
		})
		cmd.KeepGateway = &placement.KeepGateway{OthersSilent: len(others) > 0 && !s.manager.AnyAnswers(ctx, others)}
	}
	result, err := s.commitGuarded(ctx, c, cmd)
	return Done{result.Epoch}, err
}

// switchesOnlyServersOf reports whether a call is a drain or a maintenance of servers in some racks, and of nothing else.
// It is enough that those racks save it, since a restore without them has none of these servers.
func (s *Service) switchesOnlyServersOf(racks map[string]bool, c Call) (only bool) {
	var names []string
	switch c.Op {
	case opDrain.name, opMaintenance.name:
		var t nodeToggle
		_ = json.Unmarshal(c.Args, &t) // the command has taken them
		names = []string{t.Name}
	case opDrainServers.name, opMaintainServers.name:
		var t serversToggle
		_ = json.Unmarshal(c.Args, &t)
		names = t.Servers
	}
	s.manager.View(func(state *placement.State) {
		only = len(names) > 0 && !slices.ContainsFunc(names, func(name string) bool {
			n := state.Named(name)
			return n == nil || n.Role != cluster.Server || !racks[n.Rack]
		})
	})
	return only
}
