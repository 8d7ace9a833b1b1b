package pattern

import (
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/verdict"
)

// Fleets are the sizes that Generate draws from.
var Fleets = []Fleet{{6, 3, 3, 1}, {12, 4, 3, 1}, {24, 8, 4, 1}, {60, 20, 6, 1}, {160, 48, 10, 1}, {400, 120, 20, 1}}

var families = []struct {
	name  string
	build func(*builder)
}{
	{"quiet", (*builder).quiet},
	{"link", (*builder).links},
	{"server", (*builder).server},
	{"gateway", (*builder).gateway},
	{"block", (*builder).block},
	{"rack", (*builder).rack},
	{"staggered", (*builder).staggered},
	{"dead", (*builder).dead},
	{"dead rack", (*builder).deadRack},
	{"overlapping", (*builder).overlapping},
	{"storm", (*builder).storm},
}

// forever marks a fault that lasts until the pattern heals.
const forever = time.Duration(1 << 62)

type builder struct {
	Pattern
	*rand.Rand
	// servers and gateways are the nodes that no fault involves yet, shuffled.
	servers, gateways []cluster.NodeID
	// manyServers and manyGateways are the table's "many".
	manyServers, manyGateways int
	// start is when the next fault begins.
	start time.Duration
}

// Generate returns the pattern that a seed stands for, under default settings.
func Generate(seed uint64) Pattern {
	s := cluster.DefaultSettings()
	b := &builder{Rand: rand.New(rand.NewPCG(seed, 1))}
	b.Pattern = Pattern{Seed: seed, Fleet: Fleets[b.IntN(len(Fleets))], Clear: true, Busy: []float64{1, 0.3, 0.05}[b.IntN(3)]}
	b.servers, b.gateways = b.shuffled(b.Servers, b.Server), b.shuffled(b.Gateways, b.Gateway)
	b.manyServers, b.manyGateways = verdict.Many(b.Servers, s), verdict.Many(b.Gateways, s)
	b.start = b.between(3*time.Second, 4*time.Second)
	family := families[b.IntN(len(families))]
	b.Family = family.name
	family.build(b)

	// Long enough for a wrong server verdict to start an evacuation.
	b.Heal = b.start + s.EvacuateAfter + 2*s.Window
	for i := range b.Cuts {
		b.Cuts[i].To = min(b.Cuts[i].To, b.Heal)
	}
	for i := range b.Dead {
		b.Dead[i].To = b.Heal
	}
	if b.chance(0.25) && b.Family != "quiet" {
		b.blips()
	}
	if b.chance(0.25) {
		b.spoilReports()
	}
	if b.chance(0.25) {
		b.slow()
	}
	return b.Pattern
}

func (b *builder) chance(p float64) bool { return b.Float64() < p }

// some returns a number from lo to hi, or lo if hi is less.
func (b *builder) some(lo, hi int) int { return lo + b.IntN(max(0, hi-lo)+1) }

func (b *builder) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(b.Int64N(int64(hi-lo)+1))
}

func (b *builder) shuffled(n int, id func(int) cluster.NodeID) (ids []cluster.NodeID) {
	for _, i := range b.Perm(n) {
		ids = append(ids, id(i))
	}
	return ids
}

// take removes n nodes from a pool.
func take(pool *[]cluster.NodeID, n int) []cluster.NodeID {
	taken := slices.Sorted(slices.Values((*pool)[:n]))
	*pool = (*pool)[n:]
	return taken
}

func (b *builder) label(kind cluster.VerdictKind, servers, gateways []cluster.NodeID) {
	b.Labels = append(b.Labels, Label{cluster.Verdict{Kind: kind, Servers: servers, Gateways: gateways}, b.start})
}

// fault adds a labelled cut, which may be lossy or flap.
func (b *builder) fault(kind cluster.VerdictKind, servers, gateways []cluster.NodeID) {
	c := Cut{Span: Span{b.start, forever}, Servers: servers, Gateways: gateways, Lossy: b.chance(0.2)}
	if b.chance(0.2) {
		c.Down, c.Up = b.between(300*time.Millisecond, 3*time.Second), b.between(200*time.Millisecond, 3*time.Second)
		b.Clear = false
	}
	b.Cuts = append(b.Cuts, c)
	b.label(kind, servers, gateways)
}

func (b *builder) link() { b.fault(cluster.VerdictLink, take(&b.servers, 1), take(&b.gateways, 1)) }

func (b *builder) links() {
	for range b.some(1, 3) {
		b.link()
	}
}

func (b *builder) server() {
	b.fault(cluster.VerdictServer, take(&b.servers, 1), take(&b.gateways, b.some(b.manyGateways, len(b.gateways))))
}

func (b *builder) gateway() {
	b.fault(cluster.VerdictGateway, take(&b.servers, b.some(b.manyServers, len(b.servers))), take(&b.gateways, 1))
}

func (b *builder) blockNodes() (servers, gateways []cluster.NodeID) {
	return take(&b.servers, b.some(b.manyServers, len(b.servers)/2)), take(&b.gateways, b.some(b.manyGateways, len(b.gateways)))
}

func (b *builder) block() {
	servers, gateways := b.blockNodes()
	b.fault(cluster.VerdictAmbiguous, servers, gateways)
}

func (b *builder) rackNodes() (servers []cluster.NodeID) {
	for i := b.IntN(b.Racks); i < b.Servers; i += b.Racks {
		servers = append(servers, b.Server(i))
	}
	return servers
}

func (b *builder) rack() {
	b.fault(cluster.VerdictAmbiguous, b.rackNodes(), take(&b.gateways, b.some(b.manyGateways, b.Gateways)))
}

// staggered is a block that reaches one server after another, up to 3 s apart,
// or one gateway after another within a window. A rule that takes longer to
// reach its second gateway is, until then, a gateway fault.
func (b *builder) staggered() {
	servers, gateways := b.blockNodes()
	b.Clear = false
	if b.chance(0.5) {
		gap := b.between(0, 3*time.Second)
		for k, i := range b.Perm(len(servers)) {
			if k > 0 && k < 10 {
				b.start += gap
			}
			b.Cuts = append(b.Cuts, Cut{Span: Span{b.start, forever}, Servers: servers[i : i+1], Gateways: gateways})
		}
	} else {
		gap := b.between(0, 1500*time.Millisecond) / time.Duration(len(gateways))
		for _, j := range b.Perm(len(gateways)) {
			b.start += gap
			b.Cuts = append(b.Cuts, Cut{Span: Span{b.start, forever}, Servers: servers, Gateways: gateways[j : j+1]})
		}
	}
	b.label(cluster.VerdictAmbiguous, servers, gateways)
}

func (b *builder) kill(nodes []cluster.NodeID) {
	b.Dead = append(b.Dead, Outage{Span{b.start, forever}, nodes})
	for i, id := range nodes {
		if id < b.Gateway(0) {
			b.label(cluster.VerdictDown, nodes[i:i+1], nil)
		} else {
			b.label(cluster.VerdictDown, nil, nodes[i:i+1])
		}
	}
}

func (b *builder) dead() {
	if b.chance(0.3) {
		b.kill(take(&b.gateways, 1))
	} else {
		b.kill(take(&b.servers, 1))
	}
}

// deadRack loses a rack, or a third of the servers.
func (b *builder) deadRack() {
	if b.chance(0.5) {
		b.kill(b.rackNodes())
	} else {
		b.kill(take(&b.servers, b.Servers/3))
	}
}

// next moves on to a second fault, at once or a little later.
func (b *builder) next() {
	if b.chance(0.7) {
		b.start += b.between(0, 5*time.Second)
	}
}

// overlapping is two faults at the same time.
func (b *builder) overlapping() {
	switch b.IntN(4) {
	case 0: // a row and a column that cross
		server, gateway := take(&b.servers, 1), take(&b.gateways, 1)
		crossing := func(own []cluster.NodeID, pool *[]cluster.NodeID, many int) []cluster.NodeID {
			return slices.Sorted(slices.Values(slices.Concat(own, take(pool, b.some(many, len(*pool))))))
		}
		b.fault(cluster.VerdictServer, server, crossing(gateway, &b.gateways, b.manyGateways))
		b.next()
		b.fault(cluster.VerdictGateway, crossing(server, &b.servers, b.manyServers), gateway)
	case 1: // a dead server adds a cut to every gateway
		b.kill(take(&b.servers, 1))
		b.next()
		[]func(){b.link, b.server, b.gateway, b.block}[b.IntN(4)]()
	case 2:
		b.link()
		b.next()
		[]func(){b.server, b.gateway, b.block}[b.IntN(3)]()
	default: // two cuts that make a block between them
		servers, gateways := b.blockNodes()
		half := len(gateways) / 2
		b.Cuts = append(b.Cuts,
			Cut{Span: Span{b.start, forever}, Servers: servers, Gateways: gateways[:half]},
			Cut{Span: Span{b.start + b.between(0, time.Second), forever}, Servers: servers, Gateways: gateways[half:]})
		b.start = b.Cuts[1].From
		b.label(cluster.VerdictAmbiguous, servers, gateways)
	}
}

// storm flaps about half of all pairs, each in its own phase, and then adds an unrelated fault.
func (b *builder) storm() {
	servers := take(&b.servers, max(b.manyServers, b.Servers*7/10))
	gateways := take(&b.gateways, max(b.manyGateways, b.Gateways*7/10))
	b.Cuts = append(b.Cuts, Cut{
		Span: Span{b.start, forever}, Servers: servers, Gateways: gateways, Scattered: true,
		Down: b.between(300*time.Millisecond, 2*time.Second), Up: b.between(300*time.Millisecond, 2*time.Second),
	})
	b.label(cluster.VerdictAmbiguous, servers, gateways)
	b.Clear = false
	b.start += b.between(6*time.Second, 10*time.Second)
	unrelated := []func(){b.link, b.dead}
	if len(b.gateways) >= b.manyGateways && len(b.servers) >= b.manyServers {
		unrelated = append(unrelated, b.server, b.gateway)
	}
	unrelated[b.IntN(len(unrelated))]()
}

// quiet deserves no verdict: only blips, of single links or of any of the shapes.
func (b *builder) quiet() {
	b.Clear = false
	if b.chance(0.4) {
		b.Heal = b.start + 20*time.Second
		b.blips()
		return
	}
	b.Cuts = append(b.Cuts, Cut{
		Span:    Span{b.start, b.start + b.between(50*time.Millisecond, time.Second)},
		Servers: take(&b.servers, b.some(1, b.Servers)), Gateways: take(&b.gateways, b.some(1, b.Gateways)),
	})
}

// blips cuts up to a tenth of the links, once each and for under a second.
func (b *builder) blips() {
	b.Clear = false
	pairs := b.Servers * b.Gateways
	for _, k := range b.Perm(pairs)[:b.some(1, min(pairs/10, 300))] {
		from := b.between(0, b.Heal-time.Second)
		b.Cuts = append(b.Cuts, Cut{
			Span:    Span{from, from + b.between(50*time.Millisecond, time.Second)},
			Servers: []cluster.NodeID{b.Server(k / b.Gateways)}, Gateways: []cluster.NodeID{b.Gateway(k % b.Gateways)},
		})
	}
}

// spoilReports delays and loses reports, and cuts up to a third of the nodes
// from the managers for up to 15 s.
func (b *builder) spoilReports() {
	b.Clear = false
	b.Late, b.Lost = b.between(0, 800*time.Millisecond), 0.2*b.Float64()
	all := b.shuffled(b.Servers+b.Gateways, b.Server)
	from := b.between(0, b.start+2*time.Second)
	b.Mute = append(b.Mute, Outage{Span{from, from + b.between(0, 15*time.Second)}, take(&all, b.some(0, len(all)/3))})
}

// slow adds slow servers to any pattern: one for good, one that pauses again and again for less
// than a window, or more at once than could be rebuilt. Only the first deserves a verdict.
func (b *builder) slow() {
	dead := func(id cluster.NodeID) bool {
		return slices.ContainsFunc(b.Dead, func(o Outage) bool { return slices.Contains(o.Nodes, id) })
	}
	live := slices.DeleteFunc(b.shuffled(b.Servers, b.Server), dead)
	s := cluster.DefaultSettings()
	switch b.IntN(4) {
	case 0:
		for from := b.start; from < b.Heal-5*time.Second; from += b.between(5*time.Second, 10*time.Second) {
			b.Slow = append(b.Slow, Outage{Span{from, from + b.between(100*time.Millisecond, 800*time.Millisecond)}, live[:1]})
		}
	case 1:
		b.Slow = append(b.Slow, Outage{Span{b.start, b.Heal}, live[:b.some(verdict.Brake(b.Servers, s)+1, len(live)/2)]})
	default:
		b.Slow = append(b.Slow, Outage{Span{b.start, b.Heal}, live[:1]})
		b.label(cluster.VerdictSlow, live[:1], nil)
		if b.chance(0.5) && !slices.ContainsFunc(b.Cuts, func(c Cut) bool { return slices.Contains(c.Servers, live[0]) }) {
			b.Choked = Outage{Span{b.start, b.start + b.between(time.Second, 15*time.Second)}, live[:1]}
		}
	}
}
