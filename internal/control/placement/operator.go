package placement

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// An operator's command that asks for what is already so succeeds, and takes no epoch.

func (s *State) node(name string) (*Node, error) {
	if n := s.named[name]; n != nil {
		return n, nil
	}
	return nil, fmt.Errorf("there is no server or gateway %q: `causeway node list` lists them", name)
}

func (s *State) server(name string) (*Node, error) {
	n, err := s.node(name)
	if err == nil && n.Role != cluster.Server {
		return nil, fmt.Errorf("%s is a gateway: name a server", name)
	}
	return n, err
}

// decideAbout decides a fact whose Name is the node's.
func (t *txn) decideAbout(n *Node, action Action, f fact.Fact) {
	f.Name = n.Name
	d := Decision{Action: action, Fact: f}
	if n.Role == cluster.Server {
		d.Servers = []string{n.Name}
	} else {
		d.Gateways = []string{n.Name}
	}
	t.decide(d)
}

func (t *txn) drain(sw Switch) error {
	n, err := t.node(sw.Name)
	if err != nil || n.Draining == sw.On {
		return err
	}
	if sw.On && n.Role == cluster.Server {
		if err := t.checkDrain(n); err != nil {
			return err
		}
	}
	n.Draining, n.DrainedAgain = sw.On, sw.On && n.DrainedAsUnfit
	t.choose5(choice5{Node: n.Name, Draining: sw.On})
	t.touchNode(n)
	if n.Role == cluster.Gateway && !t.before(7) {
		t.followVerdicts() // another may now be the last in service, or no longer
	}
	switch {
	case !sw.On:
		t.decideAbout(n, ActionDrain, fact.Fact{Kind: fact.BackInService})
	case n.Role == cluster.Server:
		t.decideAbout(n, ActionDrain, fact.Fact{Kind: fact.ServerDraining})
	default:
		t.decideAbout(n, ActionDrain, fact.Fact{Kind: fact.GatewayDraining})
	}
	return nil
}

// DrainAll begins or ends the drains of some servers, of all or of none.
type DrainAll struct {
	Servers []string
	On      bool
}

func (t *txn) drainAll(d *DrainAll) error {
	if len(d.Servers) == 0 {
		return errors.New("the list of servers is empty")
	}
	var servers []*Node
	for _, name := range d.Servers {
		n, err := t.server(name)
		if err != nil {
			return err
		}
		servers = append(servers, n)
	}
	if d.On {
		if err := t.checkDrain(servers...); err != nil {
			return err
		}
	}
	for _, name := range d.Servers {
		if err := t.drain(Switch{name, d.On}); err != nil {
			return err
		}
	}
	return nil
}

// checkDrain refuses to drain some servers together if any of their units would have nowhere to go.
func (s *State) checkDrain(servers ...*Node) error {
	for _, n := range servers {
		for _, u := range s.Held(n.ID) {
			stay := u.OtherCopies(n.ID)
			if n.ID != u.Target && s.CopiesLacking(u) >= 0 && !s.hasServerOutside(stay, servers...) {
				return fmt.Errorf("%s's units would have nowhere to go: add a server outside %s first", n.Name, s.racksOf(stay))
			}
		}
	}
	return nil
}

func (s *State) racksOf(servers []cluster.NodeID) string {
	var racks []string
	for _, id := range servers {
		racks = append(racks, "rack "+s.Node(id).Rack)
	}
	return words.And(distinct(racks))
}

// hasServerOutside reports whether some server could take a copy that must be kept apart from others.
func (s *State) hasServerOutside(others []cluster.NodeID, besides ...*Node) bool {
	return slices.ContainsFunc(s.p.Nodes, func(n *Node) bool {
		return !slices.Contains(besides, n) && n.Role == cluster.Server && !n.Removed && !n.Draining && !s.InRack(others, n.Rack)
	})
}

// flip sets a switch, and decides if that changed it.
func (t *txn) flip(sw *bool, on bool, d Decision) {
	if *sw == on {
		return
	}
	*sw, d.Fact.On = on, on
	t.touchUpkeep()
	t.decide(d)
}

func (t *txn) maintenance(sw Switch) error {
	d, flag := Decision{Action: ActionMaintenance, Fact: fact.Fact{Kind: fact.Maintenance, Name: sw.Name}}, &t.p.Switches.Maintenance
	if sw.Name != "" {
		n, err := t.server(sw.Name)
		if err != nil {
			return err
		}
		d.Servers, flag = []string{n.Name}, &n.Maintenance
		if sw.On && !t.before(7) { // each announces a reboot, and `maintenance off` looks for that after the last decision
			n.Maintenance = false
		}
	}
	t.flip(flag, sw.On, d)
	return nil
}

func (t *txn) rebalance(on bool) error {
	t.flip(&t.p.Switches.Rebalancing, on, Decision{Action: ActionRebalance, Fact: fact.Fact{Kind: fact.Rebalance}})
	return nil
}

func (t *txn) pauseMoves(on bool) error {
	if on && !t.p.Switches.MovesPaused {
		for _, u := range t.Moves() {
			if !u.Paused {
				t.edit(u, func() { u.Paused = true })
			}
		}
	}
	t.flip(&t.p.Switches.MovesPaused, on, Decision{Action: ActionMoves, Fact: fact.Fact{Kind: fact.MovesPaused}})
	return nil
}

func (t *txn) approveRack(sw Switch) error {
	racks := t.p.Switches.ApprovedRacks
	approved := slices.Contains(racks, sw.Name)
	if !approved && !slices.ContainsFunc(t.p.Nodes, func(n *Node) bool { return n.Role == cluster.Server && !n.Removed && n.Rack == sw.Name }) {
		return fmt.Errorf("no server is in a rack %q: `causeway node list` lists the racks", sw.Name)
	}
	racks = slices.DeleteFunc(slices.Clone(racks), func(r string) bool { return r == sw.Name })
	if sw.On {
		racks = distinct(append(racks, sw.Name))
	}
	t.p.Switches.ApprovedRacks = racks
	t.flip(&approved, sw.On, Decision{Action: ActionApproveRack, Rack: sw.Name, Fact: fact.Fact{Kind: fact.RackApproved, Name: sw.Name}})
	return nil
}

func (t *txn) set(values map[string]string) error {
	settings := t.p.Settings
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name == "trash-for" && t.replayedBefore(3) || name == "copies" && t.before(6) {
			return fmt.Errorf("there was no setting %q", name)
		}
		if (name == "recover-after" || name == "deputy-log") && t.before(8) {
			return fmt.Errorf("%s needs level 8: run `causeway upgrade finish` first", name)
		}
		if err := settings.Set(name, values[name]); err != nil {
			return err
		}
	}
	if err := settings.Validate(); err != nil || settings == t.p.Settings {
		return err
	}
	d := Decision{Action: ActionSettings}
	before := t.p.Settings.List()
	for i, now := range settings.List() {
		if value, given := values[now.Name]; given {
			t.choose5(choice5{Setting: now.Name, Value: value})
			d.Details = append(d.Details, fact.Fact{Kind: fact.SettingWas, Name: now.Name, Other: before[i].Value, Value: now.Value})
			d.Fact = fact.Fact{Kind: fact.SettingSet, Name: now.Name, Value: now.Value}
		}
	}
	if len(values) > 1 {
		d.Fact = fact.Fact{Kind: fact.SettingsChanged, Count: len(values)}
	}
	t.p.Settings = settings
	t.epoch().settings = true
	t.decide(d)
	return nil
}

func (t *txn) setManagers(managers []cluster.Address) error {
	if slices.Equal(managers, t.p.Managers) {
		return nil
	}
	d := Decision{Action: ActionManagers, Fact: fact.Fact{Kind: fact.ManagersChanged, Count: len(managers)}}
	for _, m := range managers {
		d.Details = append(d.Details, fact.Fact{Kind: fact.ManagerAt, Name: m.Name, Value: m.Addr})
	}
	t.noteFormerManagers(managers)
	t.p.Managers = managers
	t.epoch().managers = true
	t.decide(d)
	return nil
}
