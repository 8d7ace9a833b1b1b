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

// maintain never lets both copies of a unit be in maintenance, since an operator then takes both away.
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
	away := func(id cluster.NodeID) bool {
		return id != 0 && (t.Node(id).Maintenance || slices.Contains(servers, id))
	}
	for _, id := range servers {
		var partners []cluster.NodeID
		for _, u := range t.Held(id) {
			if i := slices.IndexFunc(u.partnersOf(id), away); i >= 0 {
				partners = append(partners, u.partnersOf(id)[i])
			}
		}
		if len(partners) > 0 {
			return fmt.Errorf("%s shares %s with %s, and they may not be in maintenance together: take one rack at a time, and end its maintenance first",
				t.Name(id), words.Count(len(partners), "unit"), t.List(distinct(slices.Clone(partners))))
		}
	}
	return nil
}

// partnersOf returns the servers with which one shares the unit, now or once its move has ended.
func (u *Unit) partnersOf(id cluster.NodeID) []cluster.NodeID {
	stays := u.Other(u.Leaving)
	switch {
	case u.Target != 0 && id == u.Target:
		return []cluster.NodeID{stays}
	case u.Target != 0 && id == stays:
		return []cluster.NodeID{u.Leaving, u.Target}
	}
	return []cluster.NodeID{u.Other(id)}
}
