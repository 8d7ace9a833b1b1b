// Package carry passes messages and streams from node to node, over links that already stand.
//
// A frame names its whole path, and each node on it hands the frame to the next (forwarder.go). A relay
// keeps nothing but the frames that wait for a link (queue.go). It never blocks and may drop
// any frame. A stream (stream.go) is a pipe of bytes that ends at the first frame lost.
//
// Nothing here is trusted. What a stream carries is protected end to end, by package seal or by TLS.
// A relay on a stream's path can end it, which costs time. A node off the path cannot: a stream is known by
// its path, and each node takes a frame only from the authenticated neighbour that the path names.
package carry

import (
	"encoding/binary"
	"math"

	"causeway/internal/base/buf"
	"causeway/internal/transport/seal"
)

// Kind numbers are part of the wire format. An odd kind travels from the origin of its path, and the next kind back to it.
type Kind uint8

// The kinds.
const (
	Probe  Kind = 1 // body: padding
	Echo   Kind = 2 // body: as much padding; proof: a voucher, if the ends are paired
	Query  Kind = 3
	Answer Kind = 4
	Out    Kind = 5 // a stream's bytes; proof: in the first frame of a sealed stream, its ticket
	Back   Kind = 6
)

// step is how a frame of this kind moves along its path.
func (k Kind) step() int { return 2*int(k%2) - 1 }

func (k Kind) reverse() Kind { return Kind(int(k) + k.step()) }

// Streams reports whether frames of this kind belong to a stream. Their bodies need no protection from the link.
func (k Kind) Streams() bool { return k == Out || k == Back }

// The limits of a frame.
const (
	MaxBody   = 64 << 10
	MaxHeader = fixedSize + math.MaxUint8 + maxNames*(1+math.MaxUint8)
	maxNames  = math.MaxUint8
)

// Frame is what crosses a link. ID names a probe or a stream. Whoever is given a Frame only borrows its Header and Body.
type Frame struct {
	Kind   Kind
	ID     uint64
	Header []byte
	Body   buf.Buf
}

// The flags of a header.
const (
	flagInsist = 1  // pass this probe on even over a doubtful link
	flagOpen   = 2  // the first frame of a stream
	flagEnd    = 4  // the stream is over
	flagDial   = 8  // see Broadcast
	flagBehind = 16 // in an echo; see Host.Behind
)

// header is, in this order: at, flags, lane and the proof's length in a byte each, number and credit in eight each, the proof, and the path.
type header struct {
	at          int // the receiver's place in the path
	flags, lane uint8
	// number counts a stream's frames in this direction, and credit is the cost of those that the sender has read from the other.
	number, credit uint64
	proof          []byte
	path           path
}

const fixedSize = 20

func (h header) frame(kind Kind, id uint64, body buf.Buf) Frame {
	b := make([]byte, 0, fixedSize+len(h.proof)+len(h.path))
	b = append(b, byte(h.at), h.flags, h.lane, byte(len(h.proof)))
	b = binary.LittleEndian.AppendUint64(b, h.number)
	b = binary.LittleEndian.AppendUint64(b, h.credit)
	return Frame{kind, id, append(append(b, h.proof...), h.path...), body}
}

// parse returns a header that shares the frame's memory. It leaves the path unchecked.
func parse(f Frame) (_ header, ok bool) {
	b := f.Header
	if f.Kind < Probe || f.Kind > Back || len(f.Body.B) > MaxBody || len(b) < fixedSize || len(b) < fixedSize+int(b[3]) || b[2] >= seal.Lanes {
		return header{}, false
	}
	pathAt := fixedSize + int(b[3])
	return header{
		at: int(b[0]), flags: b[1], lane: b[2], number: binary.LittleEndian.Uint64(b[4:]), credit: binary.LittleEndian.Uint64(b[12:]),
		proof: b[fixedSize:pathAt], path: b[pathAt:],
	}, true
}

// OnLastHop reports whether a probe's or a query's next link leads to its target.
func (f Frame) OnLastHop() bool {
	h, _ := parse(f) // a malformed frame has no path
	var space [4][]byte
	return h.at == len(h.path.names(space[:0]))-1
}

// path is the names of an origin, its relays and its target, each after a byte with its length.
type path []byte

func newPath(origin string, relays []string, target string) (p path, ok bool) {
	for _, part := range [][]string{{origin}, relays, {target}} {
		for _, name := range part {
			p = append(append(p, byte(len(name))), name...)
			if len(name) == 0 || len(name) > math.MaxUint8 {
				return nil, false
			}
		}
	}
	return p, len(relays)+2 <= maxNames
}

// names appends the path's names to space, or returns nil if it is malformed.
func (p path) names(space [][]byte) [][]byte {
	for len(p) > 0 {
		end := 1 + int(p[0])
		if end == 1 || end > len(p) || len(space) == maxNames {
			return nil
		}
		space, p = append(space, p[1:end]), p[end:]
	}
	return space
}
