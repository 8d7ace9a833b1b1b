package replica

// A request is answered once every required copy has consented: see primary.consent. An only copy has no such partner,
// so somebody stands in for one. This file is all that the path of a request knows of who that is. It is a quorum (quorum.go).
// A deputy is required like a partner, and does instead for the requests whose receipts this server need not keep.

// needsStandIn reports whether the required followers' consent is not enough for a request.
func (p *primary) needsStandIn(q *Request) bool {
	return p.needsQuorum() && (!q.Unguarded || !p.rec.HasDeputy())
}

// seekStandIn asks for the consent that the waiting requests lack. It takes the last op that every required copy has.
func (c *clients) seekStandIn(committed opNumber) {
	if c.primary.needsQuorum() {
		c.askQuorum(committed)
	}
}

// readAwaitsStandIn reports whether a read must wait for one.
func (p *primary) readAwaitsStandIn(q *Request) bool {
	justArrived := q.firstNumber == 0 && q.number == 0
	return p.needsStandIn(q) && (justArrived || !p.quorum.agreesTo(q))
}

// writeAwaitsStandIn reports whether a write that every required copy has must wait for one.
func (p *primary) writeAwaitsStandIn(q *Request) bool {
	return p.needsStandIn(q) && q.head.Compare(p.quorum.keeps) > 0
}
