package route

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/testbed/bays"
)

func TestRelaysAreOnOtherMachines(t *testing.T) {
	for _, l := range []bays.Layout{{Servers: 24, Racks: 2, Disks: 12}, {Servers: 72, Racks: 3, Disks: 24}, {Servers: 160, Racks: 4, Disks: 8}} {
		gateway := cluster.Identity{Name: "g1", Role: cluster.Gateway}
		nodes, machine := []cluster.Address{{Identity: gateway}}, map[string]string{}
		for i := range l.Servers {
			a := cluster.Address{Identity: cluster.Identity{Name: fmt.Sprint("s", i+1), Role: cluster.Server}}
			a.Rack, a.MachineName = l.Place(i)
			nodes, machine[a.Name] = append(nodes, a), a.MachineName
		}
		f := NewFleet(nodes)
		r := New(gateway, func(string) Link { return Good }, rand.New(rand.NewPCG(1, 1)))
		r.SetFleet(f)
		least := buddies / 2
		if l.Servers/l.Disks > buddies/2 {
			least = buddies
		}
		for name := range machine {
			paths := r.oneRelay(0, name, suspect)
			if slices.ContainsFunc(paths[:least], func(p Path) bool { return machine[p[0]] == machine[name] }) {
				t.Fatalf("%+v: the first relays to %s are %v", l, name, paths)
			}
			for _, buddy := range f.Buddies(name) {
				if !slices.Contains(f.Buddies(buddy), name) {
					t.Fatalf("%+v: %s keeps no link to its buddy %s", l, buddy, name)
				}
			}
		}
	}
}
