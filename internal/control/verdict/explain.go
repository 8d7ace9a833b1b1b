package verdict

import (
	"fmt"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
)

var noun = [2]string{servers: "server", gateways: "gateway"}

// counted returns the noun for what a side's thresholds count.
func (r *round) counted(side matrix.Side) string {
	if r.size(r.live, side) < r.live[side].Count() {
		return "machine"
	}
	return noun[side]
}

func (r *round) list(ids []cluster.NodeID) string {
	var names []string
	for _, id := range ids {
		if n := r.m.Node(id); n != nil {
			names = append(names, n.Name)
		}
	}
	return words.Ranges(names)
}

// reporting says how complete the matrix is.
func (r *round) reporting() string {
	var fresh [2]int
	for _, n := range r.reporters {
		if r.live.has(n) {
			fresh[n.Side]++
		}
	}
	return fmt.Sprintf("%d of %s and %d of %s were reporting.",
		fresh[servers], words.Count(r.live[servers].Count(), "live server"),
		fresh[gateways], words.Count(r.live[gateways].Count(), "live gateway"))
}

func (r *round) view(from, to *matrix.Node) string {
	if !r.m.Fresh(from.ID) {
		return from.Name + " is not reporting"
	}
	if loss, lossy := from.Report.Losses[to.ID]; lossy {
		return fmt.Sprintf("%s lost %d of the last %s that it sent there", from.Name, loss.Lost, words.Count(loss.Sent, "packet"))
	}
	return fmt.Sprintf("%s reports it %v", from.Name, from.Report.Cells.At(to.ID))
}

// loss sums what the links between two sets of nodes lose. It reports whether most of those that fail are lossy, and not cut.
func (r *round) loss(some, others []cluster.NodeID) (sum cluster.PacketLoss, lossy bool) {
	lead := 0
	for _, a := range some {
		for _, b := range others {
			switch cell, loss := r.m.Cell(a, b), r.m.Loss(a, b); {
			case cell == cluster.Impaired && loss.Lost > 0:
				sum, lead = sum.Plus(loss), lead+1
			case cell == cluster.Cut:
				lead--
			}
		}
	}
	return sum, lead > 0
}

func (r *round) explainLink(server, gateway *matrix.Node) Finding {
	f := Finding{
		Verdict:  verdictOn(cluster.VerdictLink, server, gateway),
		Reason:   fmt.Sprintf("The direct link between %s and %s has been failing for at least %v.", server.Name, gateway.Name, r.settings.Window),
		Evidence: []string{r.view(server, gateway) + ", and " + r.view(gateway, server) + "."},
	}
	if loss, lossy := r.loss(f.Servers, f.Gateways); lossy {
		f.Reason = fmt.Sprintf("The direct link between %s and %s has been losing %v of its packets for at least %v.",
			server.Name, gateway.Name, loss, r.settings.Window)
	}
	for _, n := range []*matrix.Node{server, gateway} {
		misses := words.Count(r.possible.misses[n.Side][n.Index], r.counted(n.Side.Other()))
		why := fmt.Sprintf("and many is %d", r.many[n.Side])
		if r.possible.heavy.has(n) {
			why = "but a wider fault accounts for the others"
		}
		f.Rejected = append(f.Rejected, fmt.Sprintf("Not a %s fault: %s misses at most %s, %s.", noun[n.Side], n.Name, misses, why))
	}
	return f
}

func (r *round) explainBlame(v cluster.Verdict, n *matrix.Node) Finding {
	far := n.Side.Other()
	missed := [2][]cluster.NodeID{v.Servers, v.Gateways}[far]
	own := r.activeCuts(n, r.wellConnected(r.possible))
	alive := "it is still reporting"
	if r.silent(n) {
		alive = "others still reach it"
	}
	fault := "cut from"
	if loss, lossy := r.loss([]cluster.NodeID{n.ID}, missed); lossy {
		fault = fmt.Sprintf("losing %v of its packets with", loss)
	}
	lasting := fmt.Sprintf("%d of those cuts have lasted the whole window and lead to %ss that are otherwise well connected.", own, noun[far])
	if r.counted(far) != noun[far] {
		lasting = fmt.Sprintf("Cuts that have lasted the whole window lead to %d machines that are otherwise well connected.", own)
	}
	return Finding{
		Verdict: v,
		Reason: fmt.Sprintf("%s has been %s %d of %s (%s) for at least %v.",
			n.Name, fault, len(missed), words.Count(r.live[far].Count(), noun[far]), r.list(missed), r.settings.Window),
		Evidence: []string{
			lasting,
			r.reporting(),
		},
		Rejected: []string{
			fmt.Sprintf("Not separate link faults: many is %d.", r.many[n.Side]),
			fmt.Sprintf("Not ambiguous: however the unknown and unsettled cells turn out, %s stands apart, with %s blamed and the brake at %d.",
				n.Name, words.Count(r.size(r.possible.blamed, n.Side), r.counted(n.Side)), r.brake[n.Side]),
			fmt.Sprintf("Not down: %s.", alive),
		},
	}
}

func (r *round) explainHold(v cluster.Verdict) Finding {
	cuts, misses := 0, r.seen.count(r.seen.held)
	for i := range r.seen.held[servers].All() {
		cuts += misses[servers][i]
	}
	who := fmt.Sprintf("%s (%s)", words.Count(len(v.Servers), "server"), r.list(v.Servers))
	if v.Rack != "" {
		who += " in rack " + v.Rack
	}
	fault := "failing"
	if loss, lossy := r.loss(v.Servers, v.Gateways); lossy {
		fault = fmt.Sprintf("losing %v of their packets", loss)
	}
	f := Finding{
		Verdict: v,
		Reason: fmt.Sprintf("Links between %s and %s (%s) are %s, and no single node explains it.",
			who, words.Count(len(v.Gateways), "gateway"), r.list(v.Gateways), fault),
		Evidence: []string{
			fmt.Sprintf("%d of the %s between them are cut or impaired.", cuts, words.Count(len(v.Servers)*len(v.Gateways), "link")),
			r.reporting(),
		},
	}
	for _, side := range sides {
		far := noun[side.Other()]
		why := fmt.Sprintf("the %ss that they miss have other cuts too, so none stands apart", far)
		switch braked := r.size(r.seen.braked, side); {
		case braked > r.brake[side]:
			why = fmt.Sprintf("it would blame %s at once, and the brake is at %d", words.Count(braked, r.counted(side)), r.brake[side])
		case braked > 0:
			why = "it would blame half of a rack or more"
		case r.seen.heavy[side].Count() == 0:
			why = fmt.Sprintf("none misses many (%d) %ss", r.many[side], r.counted(side.Other()))
		}
		f.Rejected = append(f.Rejected, fmt.Sprintf("Not a %s fault: %s.", noun[side], why))
	}
	return f
}

func (r *round) explainDown(n *matrix.Node, t testimony) Finding {
	return Finding{
		Verdict: verdictOn(cluster.VerdictDown, n),
		Reason:  fmt.Sprintf("Nobody has reached %s for at least %v, directly or by a detour.", n.Name, r.settings.Window),
		Evidence: []string{
			fmt.Sprintf("Its link to each of %s has failed, and those asked to look for a detour found none.", words.Count(t.cut, "reporting node")),
			"It has sent no report in that time.",
		},
		Rejected: []string{
			fmt.Sprintf("Not a %s fault: detours do not reach it either.", noun[n.Side]),
			"Not merely cut from the managers: its peers miss it too.",
		},
	}
}
