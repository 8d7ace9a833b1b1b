// Package upgrade says what comes next in a rolling upgrade. It is pure: the level itself is in the log (cluster.Level).
//
// Managers go first, since a leader must understand whatever an upgraded node may ask. Servers go a rack at a
// time, since no unit has both copies in one. Gateways go one at a time, so that their clients always have another.
package upgrade

import (
	"fmt"
	"slices"
	"strings"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// Member is a manager, server or gateway.
type Member struct {
	cluster.Identity
	Rack string
	// Release is zero for a manager that does not answer. A server's or gateway's is that of its last start.
	Release cluster.Release
	Leads   bool
	// OutOfService means that a server is in maintenance, or that a gateway is drained.
	OutOfService bool
}

// Fleet is a cluster, as far as an upgrade goes.
type Fleet struct {
	Level   cluster.Level
	Members []Member
	// Degraded counts the units that have one current copy, or only one that could serve alone.
	Degraded int
}

// Target returns the level that the newest release in the fleet would bring.
func (f Fleet) Target() cluster.Level {
	target := f.Level
	for _, m := range f.Members {
		target = max(target, m.Release.Newest)
	}
	return target
}

// Next returns the operator's next step, and whether that is to finish.
func (f Fleet) Next() (step string, finish bool) {
	target := f.Target()
	behind := func(role cluster.Role) []Member {
		return f.where(func(m Member) bool { return m.Role == role && m.Release.Newest < target })
	}
	silent := f.where(func(m Member) bool { return m.Role == cluster.Manager && m.Release == cluster.Release{} })
	managers, servers, gateways := behind(cluster.Manager), behind(cluster.Server), behind(cluster.Gateway)
	switch {
	case len(silent) > 0:
		return fmt.Sprintf("%s does not answer: start it, or run `causeway managers remove %[1]s`", silent[0].Name), false
	case target == f.Level && len(servers)+len(gateways) > 0:
		return fmt.Sprintf("start %s on this release, or remove it", slices.Concat(servers, gateways)[0].Name), false
	case target == f.Level:
		return "nothing: no node runs a release with a later level", false
	case len(managers) > 0:
		follower := max(slices.IndexFunc(managers, func(m Member) bool { return !m.Leads }), 0)
		return fmt.Sprintf("install the new release on %s, and restart it", managers[follower].Name), false
	case len(servers) > 0:
		return f.nextRack(servers), false
	case len(gateways) > 0:
		return nextGateway(gateways), false
	}
	return fmt.Sprintf("`causeway upgrade finish` raises the level to %d; after that the cluster cannot be downgraded", target), true
}

func (f Fleet) nextRack(behind []Member) string {
	rack := firstOutOfService(behind).Rack
	inRack := slices.DeleteFunc(slices.Clone(behind), func(m Member) bool { return m.Rack != rack })
	elsewhere := f.where(func(m Member) bool { return m.Role == cluster.Server && m.OutOfService && m.Rack != rack })
	restart := fmt.Sprintf("install the new release on %s, restart the rack's servers, and run `causeway maintenance off --rack %s`", words.And(names(inRack)), rack)
	switch {
	case len(elsewhere) > 0:
		return fmt.Sprintf("run `causeway maintenance off %s`", strings.Join(names(elsewhere), " "))
	case !slices.ContainsFunc(inRack, func(m Member) bool { return !m.OutOfService }):
		return restart
	case f.Degraded > 0:
		return fmt.Sprintf("wait for %s with one current copy: see `causeway status`", words.Count(f.Degraded, "unit"))
	}
	return fmt.Sprintf("run `causeway maintenance on --rack %s`, %s", rack, restart)
}

func nextGateway(behind []Member) string {
	return fmt.Sprintf("run `causeway node drain %s`, install the new release on it, restart it, and run `causeway node undrain %[1]s`", firstOutOfService(behind).Name)
}

// firstOutOfService prefers a member on which the operator has begun.
func firstOutOfService(members []Member) Member {
	return members[max(slices.IndexFunc(members, func(m Member) bool { return m.OutOfService }), 0)]
}

func (f Fleet) where(match func(Member) bool) []Member {
	return slices.DeleteFunc(slices.Clone(f.Members), func(m Member) bool { return !match(m) })
}

func names(members []Member) (all []string) {
	for _, m := range members {
		all = append(all, m.Name)
	}
	return all
}
