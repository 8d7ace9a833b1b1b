package policy

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// The log lists a writer until somebody reports its end, and nobody reports a workstation
// that has died. So the leader notes which of them the gateways' reports no longer vouch for.

// absentAfter allows for an attach's change of gateway, and for a new leader's first reports.
const absentAfter = 5 * time.Second

// absences has, for each listed writer that no gateway hears, when that began.
type absences struct {
	since map[wire.User]time.Duration // replaced, never changed
	at    time.Duration
}

func (b *Planner) watchWriters() {
	if b.now-b.absences.at < wire.ReportEvery {
		return
	}
	attached, silent, reporting := map[wire.User]int{}, map[wire.User]int{}, map[cluster.NodeID]*wire.ReachabilityReport{}
	for _, g := range b.nodes(cluster.Gateway) {
		if b.late(g) {
			continue
		}
		last, _ := b.matrix.Latest(g.ID)
		reporting[g.ID] = &last.Status.Reachability
		for _, u := range last.Status.Reachability.Users {
			attached[wire.User{Volume: u.Volume, Client: u.Client}]++
		}
		for _, u := range last.Status.Reachability.Silent {
			silent[wire.User{Volume: u.Volume, Client: u.Client}]++
		}
	}
	next := absences{since: map[wire.User]time.Duration{}, at: b.now}
	for v := range b.state.EachVolume() {
		for _, w := range b.state.Writers(v.ID) {
			who, reachability := userOf(v.ID, w), reporting[w.Gateway]
			heard := reachability != nil && b.state.Connected(w) && silent[who] == 0
			if w.Attach {
				heard = attached[who] > silent[who] || reachability != nil && len(reachability.Users) == wire.MaxReported
			}
			since, earlier := b.absences.since[who]
			if !earlier {
				since = b.now
			}
			if !heard {
				next.since[who] = since
			}
		}
	}
	b.absences = next
}

func userOf(v cluster.VolumeID, w cluster.Writer) wire.User {
	if w.Attach {
		return wire.UserOf(v, cluster.Principal(w.Identity))
	}
	return wire.UserOf(v, w.Identity)
}

// Absent returns for how long no gateway has heard a writer, as far as this leader has watched. It is zero if one does.
func (s Service) Absent(v cluster.VolumeID, w cluster.Writer) time.Duration {
	since, found := s.absences.since[userOf(v, w)]
	if !found || s.absences.at-since < absentAfter {
		return 0
	}
	return s.absences.at - since
}
