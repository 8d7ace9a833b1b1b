package verdict_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/verdict"
	"causeway/internal/testbed/pattern"
)

// TestTranscripts plays the files in testdata; -rewrite regenerates their
// output. A `play` block has one step a line:
//
//	fleet SERVERS GATEWAYS RACKS    start again; a fourth number is the disks on each machine
//	cut A B [DOWN/UP]               A and B are like s1, h2 or g1-40
//	impair A B                      the links are lossy
//	lose A B PERCENT                the same, and both ends know how much
//	blind A B                       A goes on reporting its links to B as up
//	heal                            end all cuts
//	kill A, revive A                nobody reaches A
//	starve A                        A is late for everybody, though it reports
//	choke A, unchoke A              the leader finds A's port full and slow, or hears from A again
//	mute A, unmute A                A's reports are lost
//	remove A                        the log removes A
//	commit KIND A [B]               a verdict is committed from outside
//	failover                        a leader with an empty matrix takes over
//	run DURATION                    print the verdicts as they change
//	stall DURATION                  the leader is paused
//	matrix, status, explain, sweeps print
func TestTranscripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var b *bench
		datadriven.RunTest(t, path, func(t *testing.T, d *datadriven.TestData) string {
			var out strings.Builder
			for line := range strings.Lines(d.Input) {
				words := strings.Fields(line)
				if words[0] == "fleet" {
					var f pattern.Fleet
					if _, err := fmt.Sscan(strings.Join(words[1:], " ")+" 1", &f.Servers, &f.Gateways, &f.Racks, &f.Disks); err != nil {
						t.Fatal(err)
					}
					b = newBench(f)
					continue
				}
				b.do(t, &out, words[0], words[1:])
			}
			return out.String()
		})
	})
}

type flap struct {
	from, down, up time.Duration
	cell           cluster.Cell
	lost           int // of 100 packets
}

// bench is a fleet whose nodes see the truth at once and report it at every tick.
type bench struct {
	pattern.Fleet
	nodes      []cluster.Node
	cuts       map[[2]cluster.NodeID]flap // both ways round
	dead, mute map[cluster.NodeID]bool
	starved    []cluster.NodeID
	now        time.Duration
	m          *matrix.Matrix
	c          *verdict.Classifier
	standing   []cluster.Verdict
	result     verdict.Result
	finding    verdict.Finding
}

func newBench(f pattern.Fleet) *bench {
	b := &bench{
		Fleet: f, nodes: f.Nodes(),
		cuts: map[[2]cluster.NodeID]flap{}, dead: map[cluster.NodeID]bool{}, mute: map[cluster.NodeID]bool{},
	}
	b.failover()
	return b
}

func (b *bench) failover() {
	b.m, b.c = matrix.New(), verdict.New(b.now)
	b.m.SetNodes(b.nodes)
}

func (b *bench) ids(word string) (ids []cluster.NodeID) {
	var first, last int
	_, _ = fmt.Sscanf(word[1:], "%d-%d", &first, &last) // last is optional
	for i := first - 1; i < max(first, last); i++ {
		switch word[0] {
		case 's':
			ids = append(ids, b.Server(i))
		case 'h':
			for _, n := range b.nodes {
				if n.MachineName == fmt.Sprint("h", i+1) {
					ids = append(ids, n.ID)
				}
			}
		default:
			ids = append(ids, b.Gateway(i))
		}
	}
	return ids
}

func (b *bench) do(t *testing.T, out *strings.Builder, verb string, args []string) {
	duration := func(word string) time.Duration {
		d, err := time.ParseDuration(word)
		if err != nil {
			t.Fatal(err)
		}
		return d
	}
	switch verb {
	case "cut", "impair", "lose", "blind":
		f := flap{from: b.now, down: time.Hour, cell: cluster.Cut}
		if verb == "impair" {
			f.cell = cluster.Impaired
		}
		if verb == "lose" {
			f.cell = cluster.Impaired
			_, _ = fmt.Sscan(args[2], &f.lost) // the output shows a bad number
		} else if len(args) > 2 {
			down, up, _ := strings.Cut(args[2], "/")
			f.down, f.up = duration(down), duration(up)
		}
		for _, x := range b.ids(args[0]) {
			for _, y := range b.ids(args[1]) {
				b.cuts[[2]cluster.NodeID{x, y}], b.cuts[[2]cluster.NodeID{y, x}] = f, f
				if verb == "blind" {
					delete(b.cuts, [2]cluster.NodeID{x, y})
				}
			}
		}
	case "heal":
		clear(b.cuts)
	case "kill", "revive":
		for _, id := range b.ids(args[0]) {
			b.dead[id] = verb == "kill"
		}
	case "starve":
		b.starved = b.ids(args[0])
	case "choke", "unchoke":
		for _, id := range b.ids(args[0]) {
			b.m.SetSlowness(id, map[string]*wire.Slowness{"choke": {Link: true}}[verb])
		}
	case "mute", "unmute":
		for _, id := range b.ids(args[0]) {
			b.mute[id] = verb == "mute"
		}
	case "remove":
		b.nodes[b.ids(args[0])[0]-1].Removed = true
		b.m.SetNodes(b.nodes)
	case "commit":
		v := cluster.Verdict{Kind: cluster.VerdictKind(args[0]), Servers: b.ids(args[1])}
		if len(args) > 2 {
			v.Gateways = b.ids(args[2])
		}
		b.standing = append(b.standing, v)
	case "failover":
		b.failover()
	case "stall":
		b.now += duration(args[0])
	case "run":
		for end := b.now + duration(args[0]); b.now < end; {
			b.tick(out)
		}
	case "matrix":
		s := b.m.Snapshot()
		for i, row := range s.Rows {
			fmt.Fprintln(out, s.Servers[i].Name, row)
		}
	case "status":
		b.status(out)
	case "explain":
		fmt.Fprintln(out, strings.Join(slices.Concat([]string{b.finding.Reason}, b.finding.Evidence, b.finding.Rejected), "\n  "))
	case "sweeps":
		for _, n := range b.nodes {
			if ids := b.result.Sweeps[n.ID]; ids != nil {
				fmt.Fprintln(out, "ask", n.Name, "to probe", b.names(ids))
			}
		}
	default:
		t.Fatalf("unknown step %q", verb)
	}
}

func (b *bench) report(n *cluster.Node) wire.Report {
	r := wire.Report{Joined: 1, Seq: uint64(b.now), Losses: map[cluster.NodeID]cluster.PacketLoss{}}
	for i := range b.nodes {
		far := &b.nodes[i]
		if far.Role == n.Role {
			continue
		}
		cell := cluster.Up
		if f, ok := b.cuts[[2]cluster.NodeID{n.ID, far.ID}]; ok && (b.now-f.from-1)%(f.down+f.up) < f.down {
			cell = f.cell
			if f.lost > 0 {
				r.Losses[far.ID] = cluster.PacketLoss{Sent: 100, Lost: f.lost}
			}
		}
		if b.dead[far.ID] {
			cell, r.NoRoute = cluster.Cut, append(r.NoRoute, far.ID)
		}
		if slices.Contains(b.starved, far.ID) {
			cell, r.Late, r.NoRoute = cluster.Unknown, append(r.Late, far.ID), append(r.NoRoute, far.ID)
		}
		r.Cells.Set(far.ID, cell)
	}
	return r
}

func (b *bench) tick(out *strings.Builder) {
	b.now += pattern.Tick
	for i := range b.nodes {
		if n := &b.nodes[i]; !b.dead[n.ID] && !b.mute[n.ID] {
			b.m.Report(b.now, n.ID, b.report(n))
		}
	}
	b.result = b.c.Classify(b.now, b.m, cluster.DefaultSettings(), b.standing)
	for i, r := range b.result.Standing {
		if r.State == verdict.Cleared {
			fmt.Fprintf(out, "%v lift %s: %s\n", b.now, b.describe(b.standing[i]), r.Reason)
		}
	}
	for _, f := range b.result.New {
		b.finding = f
		fmt.Fprintf(out, "%v %s", b.now, b.describe(f.Verdict))
		for _, i := range f.Replaces {
			fmt.Fprintf(out, ", replaces %s", b.describe(b.standing[i]))
		}
		fmt.Fprintln(out)
	}
	b.standing = pattern.Commit(b.standing, b.result)
}

func (b *bench) status(out *strings.Builder) {
	b.tick(out)
	for i, r := range b.result.Standing {
		fmt.Fprintf(out, "%s: %v\n", b.describe(b.standing[i]), r.State)
	}
	for _, p := range b.result.Pending {
		fmt.Fprintf(out, "%s: pending, %v left\n", b.describe(p.Verdict), p.Left)
	}
}

func (b *bench) names(ids []cluster.NodeID) string {
	var names []string
	for _, id := range ids {
		names = append(names, b.nodes[id-1].Name)
	}
	return words.Ranges(names)
}

func (b *bench) describe(v cluster.Verdict) string {
	return strings.Join(strings.Fields(fmt.Sprintln(v.Kind, b.names(v.Servers), b.names(v.Gateways), v.Rack)), " ")
}
