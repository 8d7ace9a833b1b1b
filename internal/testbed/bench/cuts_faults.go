package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/slowdisk"
)

// stormPairs is the most pairs that flap in a storm. A small lab flaps half of its own.
const stormPairs = 10_000

// stage names the nodes that one trial's fault may pick on. They differ from trial to trial.
type stage struct {
	Shape
	trial                 int
	server, rack, gateway string
	leader                string
	// bytesPerSecond is the load of all clients.
	bytesPerSecond float64
}

func newStage(shape Shape, trial int, leader string) stage {
	s := stage{Shape: shape, trial: trial, leader: leader}
	s.server, s.rack, s.gateway = s.servers(0, 1), s.racks(0, 1), s.gateways(0, 1)
	return s
}

// span names count nodes of a ring, starting at the one with an index.
func span(prefix string, ring, first, count int) string {
	names := make([]string, count)
	for i := range names {
		names[i] = fmt.Sprint(prefix, (first+i)%ring+1)
	}
	return strings.Join(names, ",")
}

// These name count nodes, starting skip places after the trial's victim.
func (s stage) servers(skip, count int) string  { return span("s", s.Servers, s.trial+skip, count) }
func (s stage) racks(skip, count int) string    { return span("r", s.Racks, s.trial+skip, count) }
func (s stage) gateways(skip, count int) string { return span("g", s.Gateways, s.trial/3+skip, count) }
func (s stage) managers(skip, count int) string { return span("m", 3, s.trial+skip, count) }

// many is a quarter of some nodes, but at least two.
func many(all int) int { return max(2, all/4) }

// fault is what one trial does to its lab. The zero fault does nothing.
type fault struct {
	pairs []lab.Pair
	lab.Fault
	kill, stop, pause, stutter, drain string
	// hiccups names servers that each pause now and then.
	hiccups string
	// throttle names nodes whose links carry only rate bytes a second.
	throttle string
	rate     int64
	way      lab.Way
	// disks names servers whose disks do only ops operations a second.
	disks  string
	ops    int
	starve bool
	// lost names the nodes that deserve a `down` verdict.
	lost string
	// lasts is added to the row's hold.
	lasts time.Duration
	// before, if set, starts and ends first, and is not measured. This fault follows after a gap.
	before *fault
	// during, if set, starts a gap after this fault, and ends with it.
	during *fault
	gap    time.Duration
}

func (f fault) String() string {
	const longest = 24
	short := func(names string) string {
		if len(names) <= longest {
			return names
		}
		return fmt.Sprintf("%s and %d more", names[:strings.IndexByte(names, ',')], strings.Count(names, ","))
	}
	switch {
	case f.kill != "":
		return "kill " + f.kill
	case f.stop != "":
		return "stop " + f.stop
	case f.pause != "":
		return "pause " + f.pause
	case f.stutter != "":
		return "stutter " + f.stutter
	case f.hiccups != "" && f.during != nil:
		return f.during.String() + " among hiccups"
	case f.hiccups != "":
		return "hiccups"
	case f.drain != "":
		return "drain " + f.drain
	case f.throttle != "":
		return fmt.Sprintf("throttle %s to %d MiB/s%s", f.throttle, f.rate>>20, map[lab.Way]string{lab.Sending: " out", lab.Receiving: " in"}[f.way])
	case f.ops == slowdisk.Hung:
		return "hang the disk of " + f.disks
	case f.disks != "":
		return fmt.Sprintf("cap the disk of %s at %d operations a second", f.disks, f.ops)
	case len(f.pairs) > 0:
		return "cut " + short(f.pairs[0][0]) + " " + short(f.pairs[0][1])
	}
	return ""
}

// start begins a fault. A hog runs until ctx ends.
func (t *trial) start(ctx context.Context, f fault) (err error) {
	switch {
	case f.kill != "":
		return t.Lab.Kill(f.kill)
	case f.stop != "":
		return t.Lab.Stop(f.stop)
	case f.pause != "":
		return t.Lab.Pause(f.pause)
	case f.stutter != "":
		t.stopStutter = t.stutter(ctx, f.stutter)
	case f.hiccups != "":
		t.stopStutter, err = t.hiccup(ctx, f.hiccups)
	case f.drain != "":
		_, err = t.Admin.Drain(ctx, f.drain, true)
	case f.throttle != "":
		return t.Lab.ThrottleWay(f.throttle, f.rate, f.way)
	case f.disks != "":
		return t.capDisks(f.disks, f.ops)
	case f.starve:
		return startHog(ctx, t.spec.Binary)
	case len(f.pairs) > 0:
		return t.Lab.CutPairs(f.pairs, f.Fault)
	}
	return err
}

// end undoes a fault, and the one that came during it.
func (t *trial) end(ctx context.Context, f fault) (err error) {
	switch {
	case f.kill != "" || f.stop != "":
		err = t.Lab.Start(cmp.Or(f.kill, f.stop))
	case f.pause != "":
		err = t.Lab.Resume(f.pause)
	case f.stutter != "" || f.hiccups != "":
		err = t.stopStutter()
	case f.drain != "":
		_, err = t.Admin.Drain(ctx, f.drain, false)
	case f.throttle != "":
		err = t.Lab.Throttle(f.throttle, 0)
	case f.disks != "":
		err = t.capDisks(f.disks, 0)
	case len(f.pairs) > 0:
		err = t.Lab.HealAll()
	}
	if f.during != nil {
		err = errors.Join(err, t.end(ctx, *f.during))
	}
	return err
}

func cut(a, b string) fault { return fault{pairs: []lab.Pair{{a, b}}} }

func linkCut(s stage) fault     { return cut(s.server, s.gateway) }
func serverCut(s stage) fault   { return cut(s.server, "gateways") }
func gatewayCut(s stage) fault  { return cut(s.racks(0, many(s.Racks)), s.gateway) }
func blockCut(s stage) fault    { return cut(s.racks(0, many(s.Racks)), s.gateways(0, many(s.Gateways))) }
func partnersCut(s stage) fault { return cut(s.server, "servers") }

// grey applies a kind of damage to each of the five shapes in turn, and then to each the other way round.
func grey(damage lab.Fault) func(stage) fault {
	shapes := []func(stage) fault{linkCut, serverCut, gatewayCut, blockCut, partnersCut}
	return func(s stage) fault {
		f := shapes[s.trial%len(shapes)](s)
		if s.trial/len(shapes)%2 == 1 {
			slices.Reverse(f.pairs[0][:])
		}
		f.Fault = damage
		return f
	}
}

func flap(period time.Duration) func(stage) fault {
	return grey(lab.Fault{Down: period / 2, Up: period / 2})
}

// storm flaps a block of pairs, a second down and a second up.
func storm(s stage) fault {
	all := float64(s.Servers * s.Gateways)
	share := math.Sqrt(min(all/2, stormPairs) / all)
	part := func(n int) int { return int(math.Round(share * float64(n))) }
	f := cut(s.servers(0, part(s.Servers)), s.gateways(0, part(s.Gateways)))
	f.Fault = lab.Fault{Down: time.Second, Up: time.Second}
	return f
}

// stormAndLeader loses the leader just before the storm's second cut.
func stormAndLeader(how func(string) fault) func(stage) fault {
	return func(s stage) fault {
		f, leader := storm(s), how(s.leader)
		f.during, f.gap, f.lost = &leader, 1700*time.Millisecond, leader.lost
		return f
	}
}

// partition leaves two sides that no single relay joins, though the managers
// hear both. Every unit has a copy on the side of the other gateways.
func partition(s stage) fault {
	small := s.rack + "," + s.gateway
	large := s.racks(1, s.Racks-1) + "," + s.gateways(1, s.Gateways-1)
	return fault{pairs: []lab.Pair{{small, large}, {small, s.managers(1, 2)}, {large, s.managers(0, 1)}}, lost: small}
}

// The ways to lose nodes.
func killed(nodes string) fault   { return fault{kill: nodes, lost: nodes} }
func stopped(nodes string) fault  { return fault{stop: nodes, lost: nodes} }
func paused(nodes string) fault   { return fault{pause: nodes, lost: nodes} }
func isolated(nodes string) fault { return fault{pairs: []lab.Pair{{nodes, "all"}}, lost: nodes} }
func deaf(nodes string) fault {
	return fault{pairs: []lab.Pair{{"all", nodes}}, Fault: lab.Fault{OneWay: true}, lost: nodes}
}

func lose(how func(string) fault, whom func(stage) string) func(stage) fault {
	return func(s stage) fault { return how(whom(s)) }
}

// loseInTurn kills, pauses and isolates in turn.
func loseInTurn(whom func(stage) string) func(stage) fault {
	return func(s stage) fault { return []func(string) fault{killed, paused, isolated}[s.trial%3](whom(s)) }
}

// hiccup pauses a server for 50 to 500 ms, which is about as long as its partners wait for it.
func hiccup(s stage) fault {
	f := paused(s.server)
	f.lasts = time.Duration(s.trial%10+1) * 50 * time.Millisecond
	return f
}

// after plays one fault, waits, and then plays the one that is measured.
func after(first func(stage) fault, gap time.Duration, then func(stage) fault) func(stage) fault {
	return func(s stage) fault {
		before, f := first(s), then(s)
		f.before, f.gap, f.lost = &before, gap, f.lost+","+cmp.Or(before.lost, f.lost)
		return f
	}
}

// congestion fills the queues of a server's links.
func congestion(s stage) fault { return fault{throttle: s.server, rate: 16 << 20, lasts: time.Second} }

// otherPause stops a server outside the victim's rack for a while.
func otherPause(lasts time.Duration) func(stage) fault {
	return func(s stage) fault {
		f := paused(s.servers(1, 1))
		f.lasts = lasts
		return f
	}
}

// secondInResync loses a server soon after one of another rack has come back. The trials sweep that one's resync.
func secondInResync(s stage) fault {
	gap := time.Duration(s.trial%10+1) * 50 * time.Millisecond
	return after(otherPause(3*time.Second), gap, loseInTurn(func(s stage) string { return s.server }))(s)
}
