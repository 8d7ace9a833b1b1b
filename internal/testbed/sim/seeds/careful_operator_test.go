package seeds

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// TestNoCommandThatListsNoLossLosesAWrite holds one invariant under random faults and commands: once every server that
// is left runs again, every acknowledged write can be read, and no loss has been accepted.
//
// This operator runs a command only if it lists no loss, and then takes it at its word: a server that has been
// removed or declared lost never returns. One more server may die for good, if every write is on another disk too.
func TestNoCommandThatListsNoLossLosesAWrite(t *testing.T) {
	t.Parallel()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			volume := admin.NewVolume{Size: carefulUnits * carefulUnit, UnitSize: carefulUnit}
			sim.TellOn(t, sim.Shapes[0], volume, func(s *sim.Story) {
				o := &carefulOperator{Story: s, random: rand.New(rand.NewPCG(seed, 3)), gone: map[string]bool{}, written: map[int64][]byte{}}
				o.run()
			})
		})
	}
}

const carefulUnits, carefulUnit = 2, 8 * sim.MiB

// carefulOperator is a cluster, the servers that have gone for good, and the writes that must survive.
type carefulOperator struct {
	*sim.Story
	random *rand.Rand
	gone   map[string]bool
	died   bool
	// written has the acknowledged writes by offset. No two overlap, and next is where the next goes in each unit.
	written map[int64][]byte
	next    int64
	diary   []string
}

func (o *carefulOperator) run() {
	o.write()
	o.do("stop and write without", o.stopAndWrite)
	steps := []struct {
		name string
		do   func(server string)
	}{
		{"stop and write without", o.stopAndWrite}, {"start", o.start}, {"lose for good", o.lose}, {"lose for good", o.lose},
		{"drain", o.drain}, {"remove", o.remove}, {"remove", o.remove}, {"disk-lost", o.declareLost}, {"disk-lost", o.declareLost},
	}
	for range 8 {
		step := pick(o.random, steps)
		o.do(step.name, step.do)
	}
	for _, server := range o.Named("s") {
		o.start(server)
	}
	o.releaseWaits()
	o.check()
}

// do lets the log learn of each step. The server is most often one with a duty for the first unit.
func (o *carefulOperator) do(name string, step func(server string)) {
	servers := o.Named("s")
	o.View(func(s *placement.State) {
		for id := range s.Unit(cluster.UnitOf(1, 0)).Duties() {
			servers = append(servers, slices.Repeat([]string{s.Name(id)}, 6)...)
		}
	})
	server := pick(o.random, slices.DeleteFunc(servers, func(name string) bool { return o.gone[name] }))
	o.diary = append(o.diary, name+" "+server)
	step(server)
	time.Sleep(8 * time.Second)
	u := o.Unit()
	o.diary[len(o.diary)-1] += fmt.Sprintf(": %v, %d current, deputy %q; gone %v", u.Copies, u.Current, u.Deputy, slices.Sorted(maps.Keys(o.gone)))
}

func (o *carefulOperator) soon() context.Context {
	ctx, cancel := context.WithTimeout(o.Context(), 20*time.Second)
	o.Cleanup(cancel)
	return ctx
}

func (o *carefulOperator) stopAndWrite(server string) {
	o.Must(o.Stop(server, true))
	o.write()
}

func (o *carefulOperator) start(server string) {
	if !o.gone[server] {
		o.Must(o.Start(server))
	}
}

// write gives each unit a write of 4, 64 or 512 KiB.
func (o *carefulOperator) write() {
	c, err := o.TryToOpen("v")
	if err != nil {
		return
	}
	defer c.Disconnect(o.soon())
	size := pick(o.random, []int{4 << 10, 64 << 10, 512 << 10})
	for unit := range int64(carefulUnits) {
		offset, data := unit*carefulUnit+o.next, bytes.Repeat([]byte{byte(1 + o.random.IntN(255))}, size)
		if c.Write(data, offset) == nil {
			o.written[offset] = data
		}
	}
	o.next += int64(size)
}

// lose takes a server that no unit is said to depend on alone: it has a second current copy, or a deputy for a copy that is left.
func (o *carefulOperator) lose(server string) {
	units, err := o.Admin().Placement(o.soon(), "v")
	dependsOnIt := func(u admin.Unit) bool {
		others := slices.DeleteFunc(slices.Clone(u.Copies[:u.Current]), func(name string) bool { return name == server || o.gone[name] })
		hasLog := u.Deputy != "" && !o.gone[u.Deputy] && !o.gone[u.Copies[1]] && server == u.Copies[0]
		return len(others) == 0 && !hasLog
	}
	if err == nil && !o.died && !slices.ContainsFunc(units, dependsOnIt) {
		o.died = true
		o.takeAway(server)
	}
}

func (o *carefulOperator) takeAway(server string) {
	o.gone[server] = true
	o.Must(o.Stop(server, true))
}

func (o *carefulOperator) drain(server string) { _, _ = o.Admin().Drain(o.soon(), server, true) } // a refusal is a fine answer

func (o *carefulOperator) remove(server string) {
	if _, err := o.Admin().Remove(o.soon(), server); err == nil {
		o.takeAway(server)
	}
}

func (o *carefulOperator) declareLost(server string) {
	if risks, err := o.Admin().OnlyCopies(o.soon(), server); err != nil || len(risks) > 0 {
		return
	}
	if _, err := o.Admin().DiskLost(o.soon(), server, nil); err == nil {
		o.takeAway(server)
	}
}

// releaseWaits runs what status advises, which may only be to give up the servers that have gone.
func (o *carefulOperator) releaseWaits() {
	time.Sleep(30 * time.Second)
	for _, w := range o.Status().Waits {
		o.diary = append(o.diary, "status: "+w.Reason)
		if o.gone[w.For] && w.Command == "causeway node disk-lost "+w.For {
			o.GiveUpDisk(w.For)
		}
	}
	time.Sleep(10 * time.Second)
}

func (o *carefulOperator) check() {
	c, err := o.TryToOpen("v")
	o.Must(err)
	defer c.Disconnect(o.soon())
	for _, offset := range slices.Sorted(maps.Keys(o.written)) {
		got := make([]byte, len(o.written[offset]))
		if err := c.Read(got, offset); err != nil || !bytes.Equal(got, o.written[offset]) {
			o.Fatalf("the write at %d reads as %d (%v), after:\n%s\nThe waits are %+v", offset, got[0], err, strings.Join(o.diary, "\n"), o.Status().Waits)
		}
	}
}
