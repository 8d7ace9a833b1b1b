package replica

// A link sends its calls again whenever it changes its route. Under heavy loss it does so more often than a quorum answers,
// so a read that waited anew each time would seldom be answered.
//
// It need not wait anew. The rule in quorum.go wants a question that was sent after the read began, and that was before it
// first arrived. Only the quorum's word is carried over: the blocks are read, and any learner is asked, afresh.

// Sending is the call that has brought a request.
type Sending interface {
	// Name is comparable. It is the same each time that the call is sent, and no other call has it. It is nil if unknown.
	Name() any
}

// slowQuorum is how long answers must take before reads are worth remembering.
const slowQuorum = 5 * TickEvery

// maxArrivals bounds a unit's memory. A read that is forgotten waits anew.
const maxArrivals = 1024

// arrivals has the number that each read got when it first came, by its call's name. It is kept only while quorums are slow.
type arrivals map[any]ReadNumber

// firstArrival returns zero unless the read is known to have come before.
func (p *primary) firstArrival(q *Request) ReadNumber {
	if p.quorum.arrivals == nil || q.Sending == nil {
		return 0
	}
	return p.quorum.arrivals[q.Sending.Name()]
}

// noteArrival takes a read that has just been numbered.
func (p *primary) noteArrival(q *Request) {
	if p.Host.QuorumTook() < slowQuorum {
		p.quorum.arrivals = nil
		return
	}
	if q.firstNumber != 0 || q.Sending == nil || q.Sending.Name() == nil {
		return
	}
	if p.quorum.arrivals == nil || len(p.quorum.arrivals) >= maxArrivals {
		p.quorum.arrivals = arrivals{}
	}
	p.quorum.arrivals[q.Sending.Name()] = q.number
}
