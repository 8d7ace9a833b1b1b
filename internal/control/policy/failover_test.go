package policy

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
	"causeway/internal/control/wording"
)

// harm counts the failovers in which each thing went wrong.
type harm struct {
	// fenced and drained count verdicts that blamed a healthy gateway or server.
	fenced, drained int
	// lifted counts right verdicts that were lifted while their fault stood.
	lifted int
	// late counts the failovers with no right verdict 5 s after all reports could arrive.
	late    int
	slowest time.Duration
}

// inflict starts one of the patterns, and returns the key of its right verdict.
func inflict(w *world, pattern int) verdict.Key {
	some := func(ids []cluster.NodeID, least int) []cluster.NodeID {
		ids = slices.Clone(ids)
		w.rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
		return ids[:least+w.rand.IntN(len(ids)-least+1)]
	}
	settings := w.state.Settings()
	servers, gateways := some(w.servers, verdict.Many(len(w.servers), settings)), some(w.gateways, verdict.Many(len(w.gateways), settings))
	s, g := servers[0], gateways[0]
	switch pattern {
	case 0:
		w.setCut(servers[:1], gateways[:1], true)
		return verdict.Key{Kind: cluster.VerdictLink, Server: s, Gateway: g}
	case 1:
		w.setCut(servers[:1], gateways, true)
		return verdict.Key{Kind: cluster.VerdictServer, Server: s}
	case 2:
		w.setCut(servers, gateways[:1], true)
		return verdict.Key{Kind: cluster.VerdictGateway, Gateway: g}
	case 3:
		w.setCut(servers, gateways, true)
		return verdict.Key{Kind: cluster.VerdictAmbiguous}
	case 4:
		w.nodes[s].dead = true
		return verdict.Key{Kind: cluster.VerdictDown, Server: s}
	case 5:
		w.nodes[g].dead = true
		return verdict.Key{Kind: cluster.VerdictDown, Gateway: g}
	}
	return verdict.Key{} // nothing is wrong
}

// failovers replaces the leader at a random moment of each pattern, and keeps
// some nodes' reports from its successor for a while. With a guess, the
// successor takes missing reports to say that of every link.
func failovers(t *testing.T, trials uint64, guess cluster.Cell) harm {
	var h harm
	for seed := range trials {
		size := [][3]int{{3, 6, 3}, {4, 12, 6}, {5, 20, 10}}[seed%3]
		w := newWorld(t, seed, size[0], size[1], size[2])
		w.volume("a", size[1])
		w.run(3 * time.Second)
		right := inflict(w, int(seed%7))
		w.run(w.upTo([]time.Duration{3 * time.Second, 40 * time.Second}[w.rand.IntN(2)]))

		w.planner = nil
		w.run(w.upTo(2 * time.Second))
		w.elect()
		share := w.rand.Float64()
		for _, n := range w.nodes[1:] {
			n.muted = w.rand.Float64() < share
			n.delay = w.upTo(2 * time.Second)
		}
		if guess != cluster.Unknown {
			w.guess = func(cluster.NodeID) (r wire.Report) {
				for id := range w.nodes {
					r.Cells.Set(cluster.NodeID(id), guess)
				}
				return r
			}
		}
		var fenced, drained, lifted, stood bool
		watch := func() {
			stands := false
			for _, v := range w.state.Verdicts() {
				key := verdict.KeyOf(v.Verdict)
				stands = stands || key == right
				fenced = fenced || key != right && v.Kind == cluster.VerdictGateway
				drained = drained || key != right && key.Server != 0 && (v.Kind == cluster.VerdictServer || v.Kind == cluster.VerdictDown)
			}
			lifted, stood = lifted || stood && !stands, stands
		}
		watch()
		for end := w.now + w.upTo(20*time.Second); w.now < end; watch() {
			w.tick()
		}

		w.guess = nil
		for _, n := range w.nodes[1:] {
			n.muted, n.delay = false, 0
		}
		heard := w.now
		for ; w.now < heard+10*time.Second; watch() {
			if w.tick(); !stood && right.Kind != "" {
				h.slowest = max(h.slowest, w.now-heard)
			}
			if w.now == heard+5*time.Second && !stood && right.Kind != "" {
				h.late++
			}
		}
		for count, happened := range map[*int]bool{&h.fenced: fenced, &h.drained: drained, &h.lifted: lifted} {
			if happened {
				*count++
			}
		}
		if guess == cluster.Unknown && (fenced || drained || lifted || !stood && right.Kind != "") {
			t.Errorf("seed %d: the right verdict is %+v, and the decisions were:%s", seed, right, reasons(w.log))
		}
	}
	return h
}

func reasons(log []*placement.Decision) (text string) {
	for _, d := range log {
		if d.Verdict != "" {
			text += "\n" + time.Duration(d.Wall).String() + " " + wording.Reason(d)
		}
	}
	return text
}

func TestFailoverHarmsNobody(t *testing.T) {
	t.Parallel()
	h := failovers(t, 1000, cluster.Unknown)
	t.Logf("%+v", h)
	if h != (harm{slowest: h.slowest}) {
		t.Errorf("%+v", h)
	}
}

func TestGuessingAtMissingReportsDoesHarm(t *testing.T) {
	t.Parallel()
	for _, guess := range []cluster.Cell{cluster.Cut, cluster.Up} {
		t.Run(guess.String(), func(t *testing.T) {
			t.Parallel()
			h := failovers(t, 1000, guess)
			t.Logf("guessing %s: %+v", guess, h)
			if h.fenced+h.drained == 0 || h.lifted == 0 {
				t.Errorf("these failovers do not test the defence: %+v", h)
			}
		})
	}
}
