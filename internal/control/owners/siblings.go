package owners

import "causeway/internal/cluster/wire"

// A shared writer's first write is carried out only if no earlier connection of its identity has written since it opened. Its gateway
// asks those siblings' gateways, but there may be too many to ask. Nearly all of those must ask the log before their own first writes.
// So from level 7 the log then answers for them: if one asks first, the later connection never writes, and is hung up on if it tries.

// listSiblings fills in Beside and BesideFenced. It reports whether it has left out siblings for which the log answers.
func (t Change) listSiblings(r ClientTable, own ClientRecord, q *wire.Register, a *wire.Registered) (watches bool) {
	open := func(e ClientRecord) bool { return own.replaces(e) && !t.lost(e) && !e.before(q.Boot) }
	many := r.count(func(e ClientRecord) bool { return open(e) && !e.Ousted }) >= wire.MaxBeside
	spareQuestions := many && q.Since == 0 && !q.EndsSiblings() // a login must learn which of them live
	for _, e := range r {
		switch {
		case !open(e):
		case e.Ousted:
			a.BesideFenced = true
		case e.Unclaimed && spareQuestions:
			watches = true
		case len(a.Beside) < wire.MaxBeside:
			a.Beside = append(a.Beside, wire.Sibling{Writer: e.Writer})
		}
	}
	return watches
}

// claim takes note that a shared writer may write from now on. The later connections that relied on its idleness never may.
// None of those has had a claim of its own accepted, or it would have replaced this one.
func (r ClientTable) claim(at int) {
	if !r[at].Unclaimed {
		return
	}
	r[at].Unclaimed = false
	for i := range r {
		r[i].Ousted = r[i].Ousted || r[i].Watches && r[i].replaces(r[at])
	}
}
