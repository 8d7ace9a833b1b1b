package admin

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/control/upgrade"
)

var (
	opUpgrade       = op[none, Upgrade]{"upgrade", question}
	opFinishUpgrade = op[none, Done]{"finish-upgrade", command}
)

// Upgrade says who runs which release, and what to do next.
type Upgrade struct {
	// Level bounds what the nodes send and store.
	Level cluster.Level `json:"level"`
	// Releases are in the order of their levels.
	Releases []Runners `json:"releases"`
	Next     string    `json:"next"`
	// CanFinish means that every node supports a later level.
	CanFinish bool `json:"can_finish"`
	// Demoted lose the right to write when it is finished. Only a cluster at level 6 has any.
	Demoted []Demotion `json:"demoted,omitempty"`
}

// Demotion names those that are in both a group of readers and a group of writers of a volume.
type Demotion struct {
	Volume  string   `json:"volume"`
	Clients []string `json:"clients"`
}

// Runners are those that run one release. A server or gateway counts as of its last start.
type Runners struct {
	cluster.Release
	Managers []string `json:"managers"`
	Servers  []string `json:"servers"`
	Gateways []string `json:"gateways"`
	// Workstations has the credentials of the attaches that are connected.
	Workstations []string `json:"workstations"`
}

// Upgrade returns the cluster's level, who runs which release, and the next step of an upgrade.
func (c *Client) Upgrade(ctx context.Context) (Upgrade, error) { return do(ctx, c, opUpgrade, none{}) }

// FinishUpgrade raises the cluster's level, once every manager, server and gateway supports a later one.
func (c *Client) FinishUpgrade(ctx context.Context) (Done, error) {
	return do(ctx, c, opFinishUpgrade, none{})
}

func (s *Service) handleUpgrade() {
	handle(s, opUpgrade, func(ctx context.Context, _ Call, _ none) (Upgrade, error) {
		running := s.manager.Running(ctx)
		return describeUpgrade(s.fleet(running), running), nil
	})
	handle(s, opFinishUpgrade, s.finishUpgrade)
}

func (s *Service) finishUpgrade(ctx context.Context, c Call, _ none) (Done, error) {
	fleet := s.fleet(s.manager.Running(ctx))
	next, ready := fleet.Next()
	if !ready && !s.repeated(c) {
		return Done{}, errorf(Refused, "the cluster stays at level %d. Next: %s", fleet.Level, next)
	}
	result, err := s.commit(ctx, c, placement.Command{Level: fleet.Target(), AskedTwins: s.manager.AskTwins(ctx)})
	return Done{result.Epoch}, err
}

func (s *Service) fleet(running map[string]wire.Running) (f upgrade.Fleet) {
	status := s.manager.Status()
	for _, m := range status.Members {
		id := cluster.Identity{Name: m.Name, Role: cluster.Manager}
		f.Members = append(f.Members, upgrade.Member{Identity: id, Release: running[m.Name].Release, Leads: m.Name == status.Leader})
	}
	s.manager.View(func(state *placement.State) {
		f.Level, f.Degraded = state.Level(), state.Counts().Degraded
		for _, n := range state.Nodes() {
			if !n.Removed {
				quarantinedUnits := n.Maintenance || n.Role == cluster.Gateway && n.Draining
				f.Members = append(f.Members, upgrade.Member{Identity: n.Identity, Rack: n.Rack, Release: n.Release, OutOfService: quarantinedUnits})
			}
		}
	})
	s.manager.Inspect(func(e manager.Evidence) {
		if e.Planner != nil {
			service := e.Planner.Service()
			f.Degraded += service.OneInReach + service.Comparing
		}
	})
	slices.SortFunc(f.Members, func(a, b upgrade.Member) int { return compareNames(a.Name, b.Name) })
	return f
}

func describeUpgrade(f upgrade.Fleet, running map[string]wire.Running) Upgrade {
	names := map[cluster.Release]map[cluster.Role][]string{}
	add := func(r cluster.Release, role cluster.Role, more ...string) {
		if names[r] == nil {
			names[r] = map[cluster.Role][]string{}
		}
		names[r][role] = append(names[r][role], more...)
	}
	for _, m := range f.Members {
		add(m.Release, m.Role, m.Name)
		for r, workstations := range running[m.Name].Workstations {
			add(r, cluster.Client, workstations...)
		}
	}
	u := Upgrade{Level: f.Level}
	u.Next, u.CanFinish = f.Next()
	byLevel := func(a, b cluster.Release) int {
		return cmp.Or(cmp.Compare(a.Newest, b.Newest), cmp.Compare(a.Version, b.Version))
	}
	for _, r := range slices.SortedFunc(maps.Keys(names), byLevel) {
		of := func(role cluster.Role) []string {
			return list(slices.Compact(slices.SortedFunc(slices.Values(names[r][role]), compareNames)))
		}
		u.Releases = append(u.Releases, Runners{r, of(cluster.Manager), of(cluster.Server), of(cluster.Gateway), of(cluster.Client)})
	}
	return u
}
