package demo

import (
	"fmt"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

// scene is a cut and what should come of it.
type scene struct {
	name, story string
	// Every link between these two sets of nodes is cut.
	from, to []string
	// kills means that the nodes in from are killed instead.
	kills bool
	// copies, if set, is how many every volume is given first.
	copies int
	// The verdict should be of one of these kinds, and name only nodes of the cut.
	verdicts []cluster.VerdictKind
	fenced   []string
	// evacuates is the server whose units should move. If it is empty, none should.
	evacuates string
	// stranded lists the volumes left with no safe route. Only they should see errors.
	stranded []string
}

// stage is what a scene is planned from, so that its cut falls on live traffic.
type stage struct {
	nodes []lab.Node
	units []admin.Unit
	// The first client's gateway, and the servers that hold its volume.
	gateway, primary, secondary string
}

// names lists the nodes with any of the roles, but for some.
func (s stage) names(except []string, roles ...cluster.Role) []string {
	var names []string
	for _, n := range s.nodes {
		if slices.Contains(roles, n.Role) && !slices.Contains(except, n.Name) {
			names = append(names, n.Name)
		}
	}
	return names
}

var scenes = []func(stage) scene{
	func(s stage) scene {
		return scene{
			name:  "link cut",
			story: fmt.Sprintf("%s cannot reach %s. It should go round that link, and nothing should move.", s.gateway, s.primary),
			from:  []string{s.primary}, to: []string{s.gateway},
			verdicts: []cluster.VerdictKind{cluster.VerdictLink},
		}
	},
	func(s stage) scene {
		return scene{
			name:  "server cut",
			story: fmt.Sprintf("No gateway can reach %s. It should give up its primaries at once, and its units after 30 s.", s.primary),
			from:  []string{s.primary}, to: s.names(nil, cluster.Gateway),
			verdicts:  []cluster.VerdictKind{cluster.VerdictServer},
			evacuates: s.primary,
		}
	},
	func(s stage) scene {
		return scene{
			name:  "gateway cut",
			story: fmt.Sprintf("%s can reach no server. It should be fenced and hand its clients' requests over, and nothing should move.", s.gateway),
			from:  s.names(nil, cluster.Server), to: []string{s.gateway},
			verdicts: []cluster.VerdictKind{cluster.VerdictGateway},
			fenced:   []string{s.gateway},
		}
	},
	func(s stage) scene {
		gateways := s.names(nil, cluster.Gateway)[:2]
		return scene{
			name: "many-to-many cut",
			story: fmt.Sprintf("%s cannot reach %s or %s. Nobody should be blamed, and detours should carry the I/O.",
				strings.Join(gateways, " and "), s.primary, s.secondary),
			from: []string{s.primary, s.secondary}, to: gateways,
			verdicts: []cluster.VerdictKind{cluster.VerdictAmbiguous},
		}
	},
	func(s stage) scene {
		// Any node can relay, so to leave no route the cut must take in them all.
		island := []string{s.primary, s.secondary}
		var stranded []string
		for _, u := range s.units {
			if slices.Contains(island, u.Copies[0]) && slices.Contains(island, u.Copies[1]) {
				stranded = append(stranded, u.Volume)
			}
		}
		return scene{
			name: "no safe route",
			story: fmt.Sprintf("%s and %s, with both copies of %s, reach only each other. Requests there should wait 15 s and then fail; all others should be served.",
				s.primary, s.secondary, strings.Join(stranded, " and ")),
			from: island, to: s.names(island, cluster.Manager, cluster.Server, cluster.Gateway),
			verdicts: []cluster.VerdictKind{cluster.VerdictAmbiguous, cluster.VerdictDown},
			stranded: stranded,
		}
	},
	twoRacksLost,
}

func twoRacksLost(s stage) scene {
	var lost []string
	for _, n := range s.nodes {
		if n.Role == cluster.Server && (n.Rack == "r1" || n.Rack == "r2") {
			lost = append(lost, n.Name)
		}
	}
	return scene{
		name:  "two racks lost",
		story: "Every volume gets a third copy while its clients write. Then r1 and r2 die at once, and no request should fail.",
		from:  lost, kills: true, copies: 3,
		verdicts: []cluster.VerdictKind{cluster.VerdictAmbiguous, cluster.VerdictDown},
	}
}

// expects reports whether a verdict is a right one for the scene.
func (s scene) expects(kind cluster.VerdictKind, servers, gateways []string) bool {
	outside := func(name string) bool { return !slices.Contains(s.from, name) && !slices.Contains(s.to, name) }
	return slices.Contains(s.verdicts, kind) && !slices.ContainsFunc(slices.Concat(servers, gateways), outside)
}
