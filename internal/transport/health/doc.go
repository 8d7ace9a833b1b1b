// Package health judges one node's link to another: whether a silence means anything, and whether the direct link
// is up, impaired or cut. It is a pure core, with no locks, clocks or I/O. Package link tells it the time and the
// events, lets it read the kernel's counters, and acts on what it finds.
//
// No right answer rests on any of this. A wrong judgement costs a detour or a report.
//
//	conn.go      one connection's pings and round trips
//	acks.go      a late process or a lost packet, by the other kernel's acknowledgements
//	silence.go   the evidence against a peer that owes an answer
//	outage.go    when a silent link is cut
//	history.go   flap damping
//	loss.go      light loss on an idle link, and retransmits.go on a busy one
//	lossrate.go  how much is lost
//	pauses.go    this process's own lateness
//	queue.go     every guess at whether a silence is a queue; see journal/design/behind-a-queue.md
//	resends.go   a queue or heavy loss, by what TCP sends again
//	stale.go     a queue on the way in, by what its segments acknowledge
package health

import (
	"time"

	"causeway/internal/cluster"
)

// Host is what a Link needs of its owner. No method may call back into the Link, except to read it.
type Host interface {
	// Carrier is the connection that carries the calls, and Observed the one by which the direct link is judged.
	// Either may be nil, and they may be the same.
	Carrier() *Conn
	Observed() *Conn
	// Wanted reports whether anybody wants an answer. A link with no work is never silent.
	Wanted() bool
	// Leeway is the extra patience that the carrier's route and peer deserve.
	Leeway() time.Duration
	// Lateness and RepeatedLateness are those of the node's Pauses.
	Lateness() time.Duration
	RepeatedLateness() time.Duration
	// CrowdExcuse is that of its Crowd.
	CrowdExcuse() time.Duration
	// StarvedExcuse is the silence that a shortage of processors explains. It is zero unless this process
	// is starved, and no kernel shows a fault.
	StarvedExcuse() time.Duration

	// CellChanged follows each change of the Link's Cell.
	CellChanged(was, is cluster.Cell)
	// SawLoss says that the carrier is losing packets.
	SawLoss()
	// SawQueue says that a round trip takes timing.MaxPatience or more, which loss does not explain.
	SawQueue(trip time.Duration)
}

// Link is the health of the way to one peer, on one lane. It is not safe for concurrent use.
type Link struct {
	host Host
	// now runs only while this process does, and measures every time-out.
	// nodeNow is the node's clock, and dates what links share and what must age through a pause.
	now, nodeNow time.Duration

	cell   cluster.Cell
	outage *Outage // or nil
	history
	losses lossRecord
	rate   lossRate
	silence
	queue queueRecord
	// unsoundUntil is when the last packet that loss held up will be forgotten, on the node's clock.
	unsoundUntil time.Duration
}

// New returns a Link of which nothing is known. The lanes to one peer share path.
func New(host Host, path *PathQueue) Link {
	return Link{host: host, queue: queueRecord{path: path}}
}

// SetTime comes before each event.
func (l *Link) SetTime(now, nodeNow time.Duration) { l.now, l.nodeNow = now, nodeNow }

// Cell returns the state of the direct link.
func (l *Link) Cell() cluster.Cell { return l.cell }

// Bad reports whether the direct link is cut or impaired.
func Bad(cell cluster.Cell) bool { return cell == cluster.Cut || cell == cluster.Impaired }

func (l *Link) setCell(cell cluster.Cell) {
	if was := l.cell; cell != was {
		l.cell = cell
		l.host.CellChanged(was, cell)
	}
}
