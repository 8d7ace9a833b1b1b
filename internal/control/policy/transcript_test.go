package policy

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/wording"
	"causeway/internal/testbed/bays"
)

// TestTranscripts runs the scripts in testdata. Each `do` block has one
// command a line, and prints the decisions that they led to. Use -rewrite to regenerate.
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		s := &script{}
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			s.out.Reset()
			for line := range strings.Lines(d.Input) {
				s.do(t, strings.Fields(line))
				s.printDecisions()
			}
			if err := s.state.Check(); err != nil {
				t.Fatal(err)
			}
			return s.out.String()
		})
	})
}

type script struct {
	*world
	out     strings.Builder
	printed int
}

func (s *script) printf(format string, args ...any) { fmt.Fprintf(&s.out, format+"\n", args...) }

func (s *script) do(t *testing.T, words []string) {
	number := func(i int) int {
		n, err := strconv.Atoi(words[i])
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	each := func(f func(cluster.NodeID, *modelNode)) {
		for _, id := range s.ids(words[1]) {
			f(id, s.nodes[id])
		}
	}
	operate := func(c placement.Command) {
		if r := s.propose(&c); r.Err != nil {
			s.printf("refused: %v", r.Err)
		}
	}
	on := words[len(words)-1] != "off"
	switch words[0] {
	case "cluster": // racks, servers or servers/disks, gateways, units, and if not 1, their GiB
		layout := bays.Layout{Racks: number(1)}
		_, _ = fmt.Sscanf(words[2], "%d/%d", &layout.Servers, &layout.Disks) // the disks are optional
		s.world = newWorldOf(t, 1, layout, number(3))
		unitSize := int64(1 << 30)
		if len(words) > 5 {
			unitSize *= int64(number(5))
		}
		s.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: "a", Size: int64(number(4)) * unitSize, UnitSize: unitSize}})
		s.run(10 * time.Second)
		s.printed = len(s.log)
	case "run", "quietly":
		d, err := time.ParseDuration(words[1])
		if err != nil {
			t.Fatal(err)
		}
		if s.run(d); words[0] == "quietly" {
			s.printed = len(s.log)
		}
	case "cut":
		s.setCut(s.ids(words[1]), s.ids(words[2]), true)
	case "heal":
		s.heal()
	case "kill":
		each(func(_ cluster.NodeID, n *modelNode) { n.dead = true })
	case "wipe":
		each(func(_ cluster.NodeID, n *modelNode) { n.boots = nil })
	case "start":
		each(func(id cluster.NodeID, _ *modelNode) { s.boot(id, s.state.Node(id).Identity, s.state.Node(id).Rack) })
	case "add":
		s.add(words[1], words[2])
	case "mute":
		each(func(_ cluster.NodeID, n *modelNode) { n.muted = on })
	case "small-only":
		each(func(_ cluster.NodeID, n *modelNode) { n.smallOnly = on })
	case "behind":
		each(func(_ cluster.NodeID, n *modelNode) { n.behind = on })
	case "fill": // percent
		each(func(_ cluster.NodeID, n *modelNode) { n.status.Used = diskSize * int64(number(2)) / 100 })
	case "write": // GiB, to each unit with a copy on these servers
		each(func(id cluster.NodeID, _ *modelNode) {
			for _, u := range s.state.Held(id) {
				s.sizes[u.ID] = int64(number(2)) << 30
			}
		})
	case "hang-disk":
		each(func(_ cluster.NodeID, n *modelNode) { n.status.DiskHung = on })
	case "slow":
		each(func(_ cluster.NodeID, n *modelNode) { n.status.Slow = map[bool]*wire.Slowness{true: {}}[on] })
	case "refuse":
		each(func(_ cluster.NodeID, n *modelNode) { n.refuses = on })
	case "used":
		var used []string
		for _, id := range s.servers {
			used = append(used, fmt.Sprintf("%s %d%%", s.state.Name(id), 100*s.used(id)/diskSize))
		}
		s.printf("used: %s", strings.Join(used, ", "))
	case "fail-disk":
		each(func(_ cluster.NodeID, n *modelNode) { n.status.DiskFailed = true })
	case "wait-for": // a restarted server waits for a partner
		id, partner := s.ids(words[1])[0], s.ids(words[2])[0]
		for _, u := range s.state.Held(id) {
			if u.Other(id) == partner {
				s.nodes[id].status.Waits = append(s.nodes[id].status.Waits, wire.Wait{Unit: u.ID, For: partner})
			}
		}
	case "volume": // name, units, and the GiB of each
		unitSize := int64(number(3)) << 30
		operate(placement.Command{CreateVolume: &placement.CreateVolume{Name: words[1], Size: int64(number(2)) * unitSize, UnitSize: unitSize}})
	case "copies": // volume, number
		operate(placement.Command{SetCopies: &placement.SetCopies{Name: words[1], Copies: number(2)}})
	case "current": // how many units have so many current copies, of so many
		counts := map[string]int{}
		for u := range s.state.Units() {
			counts[fmt.Sprintf("%s %d/%d", s.state.Volume(u.ID.Volume()).Name, u.CurrentCount(), u.CopyCount())]++
		}
		s.printf("current: %v, %d on two of three", counts, s.state.CountTwoOfThree())
	case "trash":
		operate(placement.Command{TrashVolume: &placement.TrashVolume{Name: words[1]}})
	case "degraded":
		counts := map[string]int{}
		for _, u := range s.state.Degraded() {
			counts[s.state.Volume(u.ID.Volume()).Name]++
		}
		s.printf("degraded: %v", counts)
	case "elect":
		s.elect()
	case "drain":
		operate(placement.Command{Drain: &placement.Switch{Name: words[1], On: on}})
	case "maintenance":
		operate(placement.Command{Maintenance: &placement.Switch{Name: words[1], On: on}})
	case "approve":
		operate(placement.Command{ApproveRack: &placement.Switch{Name: words[1], On: on}})
	case "rebalance":
		operate(placement.Command{Rebalance: &placement.Switch{On: on}})
	case "pause-moves":
		operate(placement.Command{PauseMoves: &placement.Switch{On: on}})
	case "remove":
		operate(placement.Command{Remove: words[1]})
	case "disk-lost":
		operate(placement.Command{DiskLost: words[1]})
	case "set":
		operate(placement.Command{Set: map[string]string{words[1]: words[2]}})
	case "accept":
		a, id := &placement.Accept{Server: words[1]}, s.ids(words[1])[0]
		for _, r := range s.state.Risks(id, s.planner.Stuck(id), nil) {
			s.printf("risk: %s, %d bytes at %d: %s", r.Volume, r.Length, r.Offset, wording.Sentence(r.Loss))
			a.Units = append(a.Units, r.Ref)
		}
		operate(placement.Command{Accept: a})
	case "status":
		s.printStatus()
	case "load":
		var loads []string
		for _, id := range s.servers {
			load := s.state.Load(id)
			loads = append(loads, fmt.Sprintf("%s %d/%d", s.state.Name(id), load.Primaries, load.Copies))
		}
		s.printf("leads/holds: %s", strings.Join(loads, ", "))
	default:
		t.Fatalf("unknown command %q", words[0])
	}
}

func (s *script) printDecisions() {
	for _, d := range s.log[s.printed:] {
		label := string(d.Action)
		if d.Verdict != "" {
			label += " (" + string(d.Verdict) + ")"
		}
		if len(d.Units) > 0 {
			label += " ×" + strconv.Itoa(len(d.Units))
		}
		s.printf("%6.1fs %s: %s", time.Duration(d.Wall).Seconds(), label, wording.Reason(d))
	}
	s.printed = len(s.log)
}

func (s *script) printStatus() {
	st := s.planner.Status()
	s.printf("units: %d degraded, %d moving, %d paused, %d unavailable; %d moved",
		st.Units.Degraded, st.Units.Moving, st.Units.Paused, st.Unavailable, s.state.Totals().Moves)
	for _, v := range st.Verdicts {
		s.printf("verdict: %s %v %v %s, volumes %v, moves in %s", v.Kind, s.state.Names(v.Servers), s.state.Names(v.Gateways), v.State, v.Volumes, v.MovesIn.Round(time.Second))
	}
	for _, f := range st.Fences {
		s.printf("fence: %s, pending for %d units", s.state.Name(f.Gateway), f.Pending)
	}
	for _, n := range s.state.Nodes() {
		if len(n.Avoid) > 0 {
			s.printf("detour: %s avoids %s", n.Name, s.state.List(n.Avoid))
		}
	}
	for _, w := range st.Waits {
		s.printf("wait ×%d: %s", len(w.Units), w.Sentence)
	}
	for _, note := range st.Notes {
		s.printf("note: %s", note)
	}
}
