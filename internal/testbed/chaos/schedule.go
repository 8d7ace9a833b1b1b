// Package chaos draws faults at random, inflicts them on a cluster under load,
// and checks the promises. The same schedules run on simulated and on real clusters.
package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Kind is a kind of fault.
type Kind string

// The faults. Each has a beginning and an end.
const (
	Cut       Kind = "cut"        // between Nodes and Others
	OneWay    Kind = "one-way"    // from Nodes to Others
	Flap      Kind = "flap"       // a Cut that comes and goes each Period
	Lossy     Kind = "lossy"      // a Cut of some packets
	HalfLost  Kind = "half-lost"  // a Cut of half of the packets
	LargeOnly Kind = "large-only" // a Cut of large packets
	Reject    Kind = "reject"     // a Cut that answers with resets
	Kill      Kind = "kill"       // and start again
	PowerLoss Kind = "power-loss" // and start again
	Pause     Kind = "pause"
	Wipe      Kind = "wipe"       // kill, and start on an empty disk
	OldDisk   Kind = "old-disk"   // copy the disk now; at the end, restart on that copy
	HangDisk  Kind = "hang-disk"  // syncs wait
	FailDisk  Kind = "fail-disk"  // syncs fail; at the end, restart
	LoseCache Kind = "lose-cache" // one write-back fails, and its pages leave the cache; at the end, restart
	FullDisk  Kind = "full-disk"
	SlowLink  Kind = "slow-link" // only as a Lasting fault
	Drain     Kind = "drain"     // an operator moves the server's units away, then relents
)

// Fault is one entry of a schedule.
type Fault struct {
	At, For       time.Duration
	Kind          Kind
	Nodes, Others []string
	Period        time.Duration
}

func (f Fault) String() string {
	s := fmt.Sprintf("%9.3fs for %7.3fs  %-10s %s", f.At.Seconds(), f.For.Seconds(), f.Kind, strings.Join(f.Nodes, ","))
	if f.Others != nil {
		s += " x " + strings.Join(f.Others, ",")
	}
	if f.Period != 0 {
		s += fmt.Sprint(" every ", f.Period)
	}
	return s
}

// pairs lists the one-way links of a cut, each sender first.
func (f Fault) pairs() (pairs [][2]string) {
	for _, a := range f.Nodes {
		for _, b := range f.Others {
			if a != b {
				if pairs = append(pairs, [2]string{a, b}); f.Kind != OneWay {
					pairs = append(pairs, [2]string{b, a})
				}
			}
		}
	}
	return pairs
}

// Schedule is a list of faults in the order that they begin. They may overlap.
type Schedule []Fault

func (s Schedule) String() string {
	var b strings.Builder
	for _, f := range s {
		fmt.Fprintln(&b, f)
	}
	return b.String()
}

// Fleet names the nodes that faults may hit.
type Fleet struct {
	Managers, Servers, Gateways []string
	Racks                       [][]string
	// Machines names each server's machine, where it may share one.
	Machines map[string]string
	// Workstations are the clients' hosts, where the target can cut those too.
	Workstations []string
	// DiskFaults lists what the target can do to the disks of Breakable. A kind that is listed twice is drawn twice as often.
	DiskFaults []Kind
	Breakable  []string
	// SlowLinks says whether the target can throttle a node.
	SlowLinks bool
	// GreyCuts says whether the target is a GreyTarget.
	GreyCuts bool
}

func (f *Fleet) nodes() []string { return slices.Concat(f.Managers, f.Servers, f.Gateways) }

// Draw returns the seed's schedule. Every fault ends by the end of duration.
//
// Faults come in bursts, because the dangerous moments are those just after
// another fault: during a role swap, a resync or a move. Only one server and
// one manager ever lose their disks, since no promise covers losing every copy.
func Draw(seed uint64, fleet Fleet, duration time.Duration) Schedule {
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 2)), Fleet: fleet}
	d.unlucky = []string{d.one(fleet.Servers)[0], d.one(fleet.Managers)[0]}
	d.unlucky = append(d.unlucky, d.unlucky[0])
	calm := d.between(time.Second, 8*time.Second)
	var s Schedule
	for at := d.between(200*time.Millisecond, time.Second); at < duration; {
		f := d.fault()
		f.At, f.For = at, min(f.For, duration-at)
		s = append(s, f)
		switch d.IntN(4) {
		case 0:
			at += d.between(time.Millisecond, 600*time.Millisecond)
		case 1:
			at += min(f.For, 2*calm) + d.between(time.Millisecond, 600*time.Millisecond)
		default:
			at += d.between(calm/4, calm)
		}
	}
	slices.SortStableFunc(s, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	s.widenToMachines(seed, fleet)
	return s
}

// WithLostCaches adds some LoseCache faults of servers, for a target that can do that. The seed's other faults stay as they are.
func (s Schedule) WithLostCaches(seed uint64, fleet Fleet, duration time.Duration) Schedule {
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 6)), Fleet: fleet}
	for range d.IntN(3) {
		at := d.between(time.Second, max(duration, 2*time.Second))
		s = append(s, Fault{At: at, For: min(d.between(time.Second, 20*time.Second), duration-at), Kind: LoseCache, Nodes: d.one(fleet.Servers)})
	}
	slices.SortStableFunc(s, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return s
}

// WithLossyLinks adds some HalfLost cuts, for a GreyTarget. The seed's other faults stay as they are.
func (s Schedule) WithLossyLinks(seed uint64, fleet Fleet, duration time.Duration) Schedule {
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 7)), Fleet: fleet}
	for range 2 + d.IntN(4) {
		f := Fault{At: d.between(time.Second, max(duration, 2*time.Second)), Kind: HalfLost}
		f.For = min(d.between(time.Second, 30*time.Second), duration-f.At)
		f.Nodes, f.Others = d.sides()
		s = append(s, f)
	}
	slices.SortStableFunc(s, func(a, b Fault) int { return cmp.Compare(a.At, b.At) })
	return s
}

// DrawStanding returns a Cut under which every client of a whole cluster can
// still be served: each gateway has a route to a copy of each unit, and most managers remain.
func DrawStanding(seed uint64, fleet Fleet) *Fault {
	d := drawer{Rand: rand.New(rand.NewPCG(seed, 3)), Fleet: fleet}
	f, rack := &Fault{Kind: Cut}, d.Racks[d.IntN(len(d.Racks))]
	switch roll := d.IntN(5); {
	case roll == 0:
		f.Nodes, f.Others = d.split(rack)
	case roll == 1 && len(d.Managers) >= 3:
		f.Nodes, f.Others = d.split(slices.Concat(d.some(rack), d.one(d.Managers)))
	case roll == 2:
		f.Nodes, f.Others = d.some(d.Servers), slices.Concat(d.Servers, d.some(d.Gateways))
	default:
		f.Nodes, f.Others = d.some(d.Servers), d.some(d.Gateways)
	}
	return f
}

// DrawCopyRate returns the seed's budget for copies. At the default, a run's
// small units are copied in milliseconds, and hardly a fault or a write meets one under way.
func DrawCopyRate(seed uint64) string {
	return []string{"200MiB", "4MiB", "1MiB"}[rand.New(rand.NewPCG(seed, 4)).IntN(3)]
}

type drawer struct {
	*rand.Rand
	Fleet
	unlucky []string
}

func (d *drawer) fault() Fault {
	f := Fault{For: d.between(20*time.Millisecond, 12*time.Second)}
	if d.IntN(12) == 0 {
		f.For = d.between(15*time.Second, 50*time.Second) // past the deadline, or into an evacuation
	}
	switch roll := d.IntN(100); {
	case roll < 42:
		f.Kind = []Kind{Cut, Cut, Cut, OneWay, Flap}[d.IntN(5)]
		if d.GreyCuts && d.IntN(3) == 0 {
			f.Kind = []Kind{Lossy, LargeOnly, Reject}[d.IntN(3)]
		}
		f.Nodes, f.Others = d.sides()
		if d.IntN(2) == 0 {
			f.Nodes, f.Others = f.Others, f.Nodes
		}
		if f.Kind == Flap {
			f.Period = d.between(100*time.Millisecond, 4*time.Second)
		}
	case roll < 74:
		f.Kind, f.Nodes = []Kind{Kill, PowerLoss, PowerLoss, Pause}[d.IntN(4)], d.victims()
	case roll < 84:
		f.Kind, f.Nodes = []Kind{Wipe, OldDisk, OldDisk}[d.IntN(3)], d.one(d.unlucky)
	case roll < 93 && len(d.DiskFaults) > 0:
		f.Kind, f.Nodes = d.DiskFaults[d.IntN(len(d.DiskFaults))], d.one(d.Breakable)
		if f.Kind == FullDisk {
			f.Nodes = d.some(d.Servers)
		}
	default:
		f.Kind, f.Nodes = Drain, d.one(d.Servers)
	}
	return f
}

func (d *drawer) sides() (a, b []string) {
	switch d.IntN(11) {
	case 0:
		return d.one(d.Servers), d.one(d.Gateways)
	case 1:
		return d.one(d.Servers), d.Gateways
	case 2:
		return d.Servers, d.one(d.Gateways)
	case 3:
		return d.some(d.Servers), d.some(d.Gateways)
	case 4:
		return d.one(d.Servers), d.Servers
	case 5:
		return d.one(d.Managers), d.some(d.nodes())
	case 6:
		if len(d.Workstations) > 0 {
			return d.some(d.Workstations), d.one(d.Gateways)
		}
		fallthrough
	case 7: // a gateway and a primary, cut off together
		return d.split(slices.Concat(d.one(d.Servers), d.one(d.Gateways)))
	case 8:
		return d.split(d.some(d.nodes()))
	default:
		return d.split(d.victims())
	}
}

func (d *drawer) split(side []string) (a, b []string) {
	return side, slices.DeleteFunc(d.nodes(), func(name string) bool { return slices.Contains(side, name) })
}

func (d *drawer) victims() []string {
	switch d.IntN(12) {
	case 0:
		return d.nodes()
	case 1:
		return d.Racks[d.IntN(len(d.Racks))]
	case 2:
		return slices.Concat(d.one(d.Servers), d.one(d.Managers))
	case 3:
		return d.some(d.Managers)
	case 4:
		return d.some(d.Servers)
	case 5, 6:
		return d.one(d.Gateways)
	default:
		return d.one(d.Servers)
	}
}

func (d *drawer) one(names []string) []string { return []string{names[d.IntN(len(names))]} }

func (d *drawer) some(names []string) []string {
	picked := d.Perm(len(names))[:1+d.IntN(len(names))]
	slices.Sort(picked)
	some := make([]string, len(picked))
	for i, at := range picked {
		some[i] = names[at]
	}
	return some
}

// between draws a duration that favours the short end, as faults do.
func (d *drawer) between(least, most time.Duration) time.Duration {
	x := d.Float64()
	return (least + time.Duration(x*x*float64(most-least))).Round(time.Millisecond)
}
