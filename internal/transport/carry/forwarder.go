package carry

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"causeway/internal/base/buf"
	"causeway/internal/transport/seal"
)

// Link is a standing connection to a neighbour.
type Link interface {
	// Carry queues a frame, and reports whether there was room. It never blocks.
	Carry(Frame) bool
	// MayProbe is asked before another node's probe is passed to the neighbour as its target. Echoed is told of that neighbour's echoes.
	MayProbe(id uint64) bool
	Echoed(id uint64)
	// Context ends with the connection.
	Context() context.Context
}

// Host is the node that a Forwarder works for. It is called with none of the Forwarder's locks held, and must not block.
type Host interface {
	// Link returns the link to a neighbour, or nil. It must keep to one connection for as long as it can, or streams would be reordered.
	Link(name string) Link
	// MayPass reports whether to pass a probe or a query on to a node.
	MayPass(next string, insist bool) bool
	// CouldDial may call yes, later, if a link to the node could be made. Dial makes one.
	CouldDial(next string, yes func())
	Dial(next string)
	// Pairing returns nil unless the node is paired and not revoked.
	Pairing(name string) *seal.Pairing

	// Echoed takes the answer to a Probe. If paired, the node itself has answered, and a sealed stream will open.
	Echoed(from string, lane uint8, id uint64, paired, behind bool)
	// Behind reports whether it is this process that keeps a node waiting, and not the network. The node's echo says so.
	Behind(origin string, lane uint8) bool
	// Queried answers a Query, and PathSearched takes that answer. Any node on the path could have made up either.
	Queried(from string, body []byte) (answer []byte)
	PathSearched(from string, relays []string, answer []byte)
	// Accept takes a stream that another node has opened, and must close it in the end.
	Accept(*Stream)
}

// probeSize outgrows a jumbo frame, so that a path which drops large packets fails its probes.
const probeSize = 9 << 10

var padding [probeSize]byte

// Forwarder is one node's part in all paths: as their origin, relay or target.
type Forwarder struct {
	self    string
	host    Host
	streams table
	relayed atomic.Uint64
}

// NewForwarder returns the forwarder of the node of that name.
func NewForwarder(self string, host Host) *Forwarder {
	return &Forwarder{self: self, host: host, streams: table{open: map[streamKey]*Stream{}, groups: map[group][]*Stream{}}}
}

// Relayed returns the bytes of the bodies that this node has passed on for others.
func (r *Forwarder) Relayed() uint64 { return r.relayed.Load() }

// Probe asks a node for an echo, through relays that are given nearest first. It reports whether the first link took the probe.
func (r *Forwarder) Probe(to string, relays []string, lane uint8, id uint64, insist bool, size uint32) bool {
	first, h := r.start(to, relays, lane)
	if insist {
		h.flags = flagInsist
	}
	return first != nil && first.Carry(h.frame(Probe, id, buf.Buf{B: padding[:min(size, probeSize)]}))
}

// Broadcast is a Probe that insists, and whose last relay may have no link to the node. With no padding, that relay
// then sends the echo itself if it could make one. With padding it makes one, for the next probe.
func (r *Forwarder) Broadcast(to string, relays []string, lane uint8, id uint64, size uint32) bool {
	first, h := r.start(to, relays, lane)
	h.flags = flagInsist | flagDial
	return first != nil && first.Carry(h.frame(Probe, id, buf.Buf{B: padding[:min(size, probeSize)]}))
}

// Query asks a node a question, as Probe does with insist. The body must not change afterwards.
func (r *Forwarder) Query(to string, relays []string, body []byte) bool {
	first, h := r.start(to, relays, 0)
	h.flags = flagInsist
	return first != nil && len(body) <= MaxBody && first.Carry(h.frame(Query, 0, buf.Buf{B: body}))
}

// start returns the first link of a path, or nil, and the header for its frames.
func (r *Forwarder) start(to string, relays []string, lane uint8) (Link, header) {
	p, ok := newPath(r.self, relays, to)
	if !ok {
		return nil, header{}
	}
	first := to
	if len(relays) > 0 {
		first = relays[0]
	}
	return r.host.Link(first), header{at: 1, lane: lane, path: p}
}

// arrival is a frame that has come from the neighbour that its path names.
type arrival struct {
	Frame
	header
	neighbour string
	link      Link
}

// reply sends a frame back the way that this one came.
func (a *arrival) reply(flags uint8, proof []byte, body buf.Buf) {
	h := header{at: a.at - a.Kind.step(), flags: flags, lane: a.lane, proof: proof, path: a.path}
	a.link.Carry(h.frame(a.Kind.reverse(), a.ID, body))
}

// reset spares a stream's sender a time-out. An end is never answered, so resets cannot feed each other.
func (a *arrival) reset() {
	if a.Kind.Streams() && a.flags&flagEnd == 0 {
		a.reply(flagEnd, nil, buf.Buf{})
	}
}

// Receive takes a frame from a link whose other end has proved its name. It never blocks, and may change the frame's header.
//
// A frame causes at most one other, and a probe costs its target no more than a ping. A malformed frame is only
// dropped: if it ended the link, one node could break the links between others.
func (r *Forwarder) Receive(neighbour string, link Link, f Frame) {
	h, ok := parse(f)
	var space [4][]byte
	names := h.path.names(space[:0])
	if !ok || !r.expects(names, h.at, neighbour, f.Kind) {
		return
	}
	if f.Kind == Echo && h.at == len(names)-2 {
		link.Echoed(f.ID)
	}
	a := &arrival{f, h, neighbour, link}
	switch next := h.at + f.Kind.step(); {
	case next == len(names):
		r.reachTarget(a, names[0])
	case next < 0:
		r.reachOrigin(a, names)
	case !r.pass(a, next, string(names[next]), next == len(names)-1):
		a.reset()
	}
}

// expects reports whether a path leads from the neighbour to this node, and through it only once.
func (r *Forwarder) expects(names [][]byte, at int, neighbour string, kind Kind) bool {
	for i, name := range names {
		if (string(name) == r.self) != (i == at) {
			return false
		}
	}
	before := at - kind.step()
	return at < len(names) && before >= 0 && before < len(names) && string(names[before]) == neighbour
}

func (r *Forwarder) pass(a *arrival, at int, next string, last bool) bool {
	if (a.Kind == Probe || a.Kind == Query) && !r.host.MayPass(next, a.flags&flagInsist != 0) {
		return false
	}
	a.Header[0] = byte(at)
	onward := r.host.Link(next)
	if onward == nil && last && a.Kind == Probe && a.flags&flagDial != 0 {
		r.broadcast(a, next)
	}
	if onward == nil || last && a.Kind == Probe && !onward.MayProbe(a.ID) || !onward.Carry(a.Frame) {
		return false
	}
	r.relayed.Add(uint64(len(a.Body.B)))
	return true
}

func (r *Forwarder) broadcast(a *arrival, target string) {
	if len(a.Body.B) > 0 {
		r.host.Dial(target)
		return
	}
	echo, link := header{at: a.at - 1, lane: a.lane, path: a.path}.frame(Echo, a.ID, buf.Buf{}), a.link
	r.host.CouldDial(target, func() { link.Carry(echo) })
}

func (r *Forwarder) reachTarget(a *arrival, origin []byte) {
	switch a.Kind {
	case Probe:
		var voucher []byte
		if pairing := r.host.Pairing(string(origin)); pairing != nil {
			voucher = pairing.Vouch(a.probe())
		}
		var flags uint8
		if r.host.Behind(string(origin), a.lane) {
			flags = flagBehind
		}
		a.reply(flags, voucher, buf.Buf{B: padding[:min(len(a.Body.B), probeSize)]})
	case Query:
		if answer := r.host.Queried(string(origin), a.Body.B); len(answer) <= MaxBody {
			a.reply(0, nil, buf.Buf{B: answer})
		}
	case Out:
		if a.flags&flagOpen != 0 && r.streams.find(a) == nil {
			r.accept(a, string(origin))
		} else {
			r.deliver(a)
		}
	}
}

func (r *Forwarder) reachOrigin(a *arrival, names [][]byte) {
	target := names[len(names)-1]
	switch a.Kind {
	case Echo:
		pairing := r.host.Pairing(string(target))
		r.host.Echoed(string(target), a.lane, a.ID, pairing != nil && pairing.Believe(a.probe(), a.proof), a.flags&flagBehind != 0)
	case Answer:
		var relays []string
		for _, name := range names[1 : len(names)-1] {
			relays = append(relays, string(name))
		}
		r.host.PathSearched(string(target), relays, a.Body.B)
	case Back:
		r.deliver(a)
	}
}

// probe returns what an echo's voucher is about.
func (a *arrival) probe() []byte {
	return append(binary.LittleEndian.AppendUint64([]byte{a.lane}, a.ID), a.path...)
}

func (r *Forwarder) deliver(a *arrival) {
	if s := r.streams.find(a); s != nil {
		s.receive(a)
	} else {
		a.reset()
	}
}
