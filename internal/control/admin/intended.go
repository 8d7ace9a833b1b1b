package admin

import (
	"net/http"
	"slices"
	"sync"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/control/consensus"
	"causeway/internal/control/placement"
)

// A new manager whose settings list no existing one founds a second cluster, with the same authority. An operator's file
// may list both, and a client takes the first answer. So each call says which cluster it is meant for.

const (
	// clusterHeader carries the ID in the caller's cluster file, and managerHeader the name of each manager there.
	clusterHeader = "Causeway-Cluster"
	managerHeader = "Causeway-Manager"
	// standingHeader carries a manager's standing in its answer. If that is unjoined, awaitedHeader names the managers in its settings.
	standingHeader = "Causeway-Standing"
	awaitedHeader  = "Causeway-Awaited"
	// unjoinedHeader passes those on in a call, each as made by awaiting.
	unjoinedHeader = "Causeway-Unjoined"
)

// standing is why a manager cannot answer for the caller's cluster.
type standing string

const (
	unjoined    standing = "unjoined"    // it belongs to no cluster yet
	foreign     standing = "foreign"     // it belongs to another than the one that the caller names
	outnumbered standing = "outnumbered" // its cluster lacks too many of the caller's managers
)

// standings has whom each manager last said that it awaits, for one client.
type standings struct{ awaited sync.Map }

// nameUnjoined tells a manager which of the others have no cluster, and whose they would join.
func (s *standings) nameUnjoined(h http.Header) {
	for name, awaited := range s.awaited.Range {
		for _, other := range awaited.([]string) {
			h.Add(unjoinedHeader, awaiting(name.(string), other))
		}
	}
}

func awaiting(manager, awaited string) string { return manager + " " + awaited }

func headersFor(file *config.Cluster) http.Header {
	h := http.Header{clusterHeader: {cluster.FormatID(file.ID())}}
	for _, m := range file.Managers {
		h.Add(managerHeader, m.Name)
	}
	return h
}

// checkIntended refuses a call for another cluster, in a way that has the client ask its other managers.
// With no ID to go by, that is any call to a cluster which has never had a server, and lacks a manager that the caller lists.
// One that has had servers must outnumber the managers that it lacks, which no two clusters of one file can both do.
// Those that it has removed do not count there, nor those that wait to be added to it. An empty manager whose settings
// name none that this cluster has had may be another's, which has lost its disk.
func (s *Service) checkIntended(h, answer http.Header) *Error {
	var own string
	var hadServer bool
	status := s.manager.Status()
	former := status.Former
	s.manager.View(func(state *placement.State) {
		own = cluster.FormatID(state.Cluster())
		hadServer = slices.ContainsFunc(state.Nodes(), func(n *placement.Node) bool { return n.Role == cluster.Server })
		former = slices.Concat(former, state.FormerManagers())
	})
	strangers := slices.DeleteFunc(slices.Clone(h.Values(managerHeader)), func(name string) bool {
		return slices.ContainsFunc(status.Members, func(m consensus.Member) bool { return m.Name == name })
	})
	rivals := slices.DeleteFunc(slices.Clone(strangers), func(name string) bool {
		awaits := func(other string) bool { return slices.Contains(h.Values(unjoinedHeader), awaiting(name, other)) }
		awaitsMember := slices.ContainsFunc(status.Members, func(m consensus.Member) bool { return awaits(m.Name) })
		return slices.Contains(former, name) || awaitsMember || slices.ContainsFunc(former, awaits)
	})
	switch wanted := h.Get(clusterHeader); {
	case own == "":
		answer.Set(standingHeader, string(unjoined))
		for _, m := range s.manager.Listed() {
			answer.Add(awaitedHeader, m.Name)
		}
	case wanted == own:
	case wanted != "":
		answer.Set(standingHeader, string(foreign))
		return &Error{Code: Unavailable, Message: s.name + " manages cluster " + own + ", and not the one that cluster.toml names: correct that file, " +
			"or if the managers have lost their disks, run `causeway managers restore`"}
	case !hadServer && len(strangers) > 0:
		return &Error{Code: Unavailable, Message: s.name + " manages a cluster with no servers, and without " + words.And(strangers) + ". " +
			"To add it to another, start it on an empty directory, with only that one's managers in its settings. " +
			"To use this one, put `cluster = \"" + own + "\"` in cluster.toml"}
	case len(rivals) > 0 && len(rivals) >= len(status.Members):
		answer.Set(standingHeader, string(outnumbered))
		return &Error{Code: Unavailable, Message: s.name + " manages a cluster without " + words.And(rivals) + ", so cluster.toml may list the managers of two. " +
			"To use this one, take those out, or put `cluster = \"" + own + "\"` there"}
	}
	return nil
}

// knowsNoCluster reports whether a reply says only that its manager has yet to be added.
func (r Reply) knowsNoCluster() bool {
	return r.standing == unjoined && (r.Stale || r.Error != nil && r.Error.Code == Unavailable && !r.Error.Pending)
}
