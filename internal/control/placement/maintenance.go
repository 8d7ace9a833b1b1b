package placement

import (
	"errors"
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// Maintain begins or ends the maintenance of some servers, of all or of none.
type Maintain struct {
	Servers []string
	On      bool
}

// maintain never lets two copies of a unit be in maintenance, since an operator then takes both away. A third may be stale by then.
// The check is in the log, so two operators who each clear one server cannot both succeed.
func (t *txn) maintain(m *Maintain) error {
	if len(m.Servers) == 0 {
		return errors.New("the list of servers is empty")
	}
	var servers []cluster.NodeID
	for _, name := range m.Servers {
		n, err := t.server(name)
		if err != nil {
			return err
		}
		servers = append(servers, n.ID)
	}
	if m.On {
		if err := t.checkMaintenance(servers); err != nil {
			return err
		}
	}
	for _, name := range m.Servers {
		if err := t.maintenance(Switch{name, m.On}); err != nil {
			return err
		}
	}
	return nil
}

func (t *txn) checkMaintenance(servers []cluster.NodeID) error {
	stays := func(id cluster.NodeID) bool { return !t.Node(id).Maintenance && !slices.Contains(servers, id) }
	for _, id := range servers {
		var units int
		var together []cluster.NodeID
		which := "every copy"
		for _, u := range t.Held(id) {
			for _, copies := range u.copiesNowAndLater() {
				if away := slices.DeleteFunc(slices.Clone(copies), stays); slices.Contains(away, id) && len(away) > 1 {
					units, together = units+1, append(together, away...)
					if len(away) < len(copies) {
						which = "two copies"
					}
					break
				}
			}
		}
		if units > 0 {
			return fmt.Errorf("%s have %s of %s, and may not be in maintenance together: take one rack at a time, and end its maintenance first",
				t.List(distinct(together)), which, words.Count(units, "unit"))
		}
	}
	return nil
}

// copiesNowAndLater returns the servers that have the unit, and those that will once its move has ended.
func (u *Unit) copiesNowAndLater() [][]cluster.NodeID {
	now := u.Copies()
	if u.Target == 0 {
		return [][]cluster.NodeID{now}
	}
	later := slices.DeleteFunc(append(slices.Clone(now), u.Target), func(id cluster.NodeID) bool { return id == u.Leaving })
	return [][]cluster.NodeID{now, later}
}
