package admin

import (
	"cmp"
	"context"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var opUnreadyPartners = op[departure, []UnreadyPartner]{"unready-partners", question}

type departure struct {
	Names []string `json:"names"`
}

// UnreadyPartner is a server with current copies that it could not serve, were their other servers stopped.
type UnreadyPartner struct {
	Name string `json:"name"`
	// Of is the server that is to be stopped, and Units counts the units that the two share.
	Of    string `json:"of"`
	Units int    `json:"units"`
	// Reason completes a sentence that begins with Name.
	Reason string `json:"reason"`
}

// UnreadyPartners asks the partners of some servers to answer now, and lists those that could not take over. It leaves out what OnlyCopies lists.
func (c *Client) UnreadyPartners(ctx context.Context, servers []string) ([]UnreadyPartner, error) {
	return do(ctx, c, opUnreadyPartners, departure{servers})
}

// hasLatestWrites are the duties for which another current copy must stand in. A deputy's log counts for less once it has restarted.
const hasLatestWrites = placement.CurrentCopy | placement.DeputyLog | placement.ClosedLog

func (s *Service) unreadyPartners(ctx context.Context, c Call, d departure) ([]UnreadyPartner, error) {
	var leaving []cluster.NodeID
	partners := map[cluster.NodeID][]cluster.UnitID{}
	for _, name := range d.Names {
		err := s.aboutServer(c, name, func(e manager.Evidence, id cluster.NodeID) {
			if slices.Contains(leaving, id) {
				return
			}
			leaving = append(leaving, id)
			for _, u := range e.State.UnitsWith(id, hasLatestWrites) {
				for _, partner := range u.OtherCurrent(id) {
					partners[partner] = nil
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	answers := s.manager.HoldingsOfEach(ctx, partners)
	managers := s.manager.Status().Members
	units := map[UnreadyPartner]int{}
	s.manager.Inspect(func(e manager.Evidence) {
		left := remainderOf(e, leaving)
		hasGateway, hasManagers := left.reachGateways(), left.reachManagers(managers)
		uncompared := map[cluster.NodeID]func(cluster.UnitID) bool{}
		for partner := range partners {
			uncompared[partner] = uncomparedOn(e, partner)
		}
		obstacle := func(u *placement.Unit, partner cluster.NodeID) string {
			switch {
			case slices.Contains(leaving, partner):
				return "is to be stopped too"
			case answers[partner] == nil:
				return "does not answer"
			case !hasGateway[partner]:
				return "is cut off from the gateways without it, or none of them reports"
			case !hasManagers[partner]:
				return "is cut off from most managers without it"
			case u.Deferred != nil && u.Deferred.Partner == partner:
				return "has been away, and may have missed writes"
			case uncompared[partner] == nil || uncompared[partner](u.ID):
				return "has restarted, and has yet to compare its copies"
			}
			return ""
		}
		for _, id := range leaving {
			for _, u := range e.State.UnitsWith(id, hasLatestWrites) {
				others := u.OtherCurrent(id)
				obstacles := each(others, func(partner cluster.NodeID) string { return obstacle(u, partner) })
				if len(others) > 0 && !slices.Contains(obstacles, "") {
					units[UnreadyPartner{Name: e.State.Name(others[0]), Of: e.State.Name(id), Reason: obstacles[0]}]++
				}
			}
		}
	})
	unready := []UnreadyPartner{}
	for p, count := range units {
		p.Units = count
		unready = append(unready, p)
	}
	slices.SortFunc(unready, func(a, b UnreadyPartner) int { return cmp.Or(compareNames(a.Of, b.Of), compareNames(a.Name, b.Name)) })
	return unready, nil
}

// uncomparedOn says which of a server's copies could not serve alone since its start. Until that process has reported, none could.
func uncomparedOn(e manager.Evidence, server cluster.NodeID) func(cluster.UnitID) bool {
	report, _ := e.Matrix.Latest(server)
	if report == nil || report.Joined != e.State.Node(server).Joined {
		return func(cluster.UnitID) bool { return true }
	}
	waiting := setOf(each(report.Status.Waits, func(w wire.Wait) cluster.UnitID { return w.Unit }))
	return func(id cluster.UnitID) bool { return waiting[id] }
}
