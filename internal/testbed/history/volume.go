package history

import (
	"fmt"
	"hash/fnv"
	"math"
	"sync"
	"time"
)

type (
	// Writer is one writer of a volume: a connection, or on a shared volume one
	// client's connections one after another. Later writers have higher numbers.
	Writer uint32
	// seq numbers a volume's writes and zeroings from 1, as they begin. As a
	// block's value, 0 stands for zeros.
	seq uint32
	// step orders a volume's calls and returns. It is a counter, because clock
	// readings tie, above all in virtual time.
	step int64

	opKind uint8
)

const (
	opRead opKind = iota
	opWrite
	opZero
)

// request is what Full mode keeps of an Op.
type request struct {
	kind                 opKind
	ok                   bool
	writer               Writer
	seq                  seq
	blocks               uint32
	first                int64
	seen                 int  // a read's place in Volume.seen
	call, ret            step // ret is 0 until it ends
	calledAt, returnedAt time.Duration
}

// blockState lets a read be judged as soon as it returns. Writes that overlap
// in time form a group, whose order is unknown; but once any of a group is
// acknowledged, everything from before the group is gone for good.
type blockState struct {
	open     uint32 // writes that may yet land on top of a new one
	group    seq    // the first write of the latest group
	oldest   seq    // no read that begins now may return an earlier write
	lastZero seq
}

const pageBlocks = 64

// Volume is the record of one volume. It is safe for concurrent use.
type Volume struct {
	history *History
	name    string
	id      uint64
	shared  bool

	mu         sync.Mutex
	writers    Writer
	lastFailed Writer // the highest that has had a write fail
	seq        seq
	step       step
	pages      map[int64]*[pageBlocks]blockState
	requests   []request
	seen       []seq // what reads returned, block by block
}

func newVolume(h *History, name string, shared bool) *Volume {
	id := fnv.New64a()
	id.Write([]byte(name))
	return &Volume{history: h, name: name, id: id.Sum64(), shared: shared, pages: make(map[int64]*[pageBlocks]blockState)}
}

// Name returns the volume's name.
func (v *Volume) Name() string { return v.name }

// Shared reports whether the volume takes several writers.
func (v *Volume) Shared() bool { return v.shared }

// NewWriter names a new writer. Call it for a client's first connection.
func (v *Volume) NewWriter() Writer {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.writers++
	return v.writers
}

// Reconnect names the writer of a client's next connection, once it has closed
// the last. That is a later writer, which bars the late writes of all before it.
// On a shared volume it bars only the client's own, as the same writer does.
func (v *Volume) Reconnect(last Writer) Writer {
	if v.shared && last != 0 {
		return last
	}
	return v.NewWriter()
}

// Op is a request between its beginning, which must be recorded before it is
// sent, and its End. The caller supplies it, and may reuse it after End.
type Op struct {
	request
	volume *Volume
	index  int // in Volume.requests
	data   []byte
	oldest []seq
	values []seq
}

// Write begins a write, and fills p with the data to send.
func (v *Volume) Write(op *Op, w Writer, p []byte, offset int64) {
	v.begin(op, opWrite, w, offset, int64(len(p)))
	for i := range int64(op.blocks) {
		label{v.id, op.first + i, w, op.seq}.fill(blockAt(p, i))
	}
}

// Zero begins a trim or a write of zeros.
func (v *Volume) Zero(op *Op, w Writer, offset, length int64) { v.begin(op, opZero, w, offset, length) }

// Read begins a read into p, which End inspects.
func (v *Volume) Read(op *Op, p []byte, offset int64) {
	v.begin(op, opRead, 0, offset, int64(len(p)))
	op.data = p
}

func (v *Volume) begin(op *Op, kind opKind, w Writer, offset, length int64) {
	if offset%blockSize != 0 || length%blockSize != 0 {
		panic(fmt.Sprintf("history: %d bytes at %d are not whole blocks", length, offset))
	}
	op.volume, op.oldest = v, op.oldest[:0]
	op.request = request{kind: kind, writer: w, first: offset / blockSize, blocks: uint32(length / blockSize)}

	v.mu.Lock()
	defer v.mu.Unlock()
	if kind != opRead {
		if v.seq == math.MaxUint32 {
			panic("history: too many writes to one volume")
		}
		v.seq++
		op.seq = v.seq
	}
	v.eachBlock(op, func(_ int, s *blockState) {
		if kind == opRead {
			op.oldest = append(op.oldest, s.oldest)
			return
		}
		if s.open++; s.open == 1 {
			s.group = op.seq
		}
		if kind == opZero {
			s.lastZero = op.seq
		}
	})
	if v.history.mode == Full {
		v.step++
		op.call, op.calledAt, op.index = v.step, time.Since(v.history.start), len(v.requests)
		v.requests = append(v.requests, op.request)
	}
}

// unwritten stands in for any page that a read finds missing. It never changes.
var unwritten [pageBlocks]blockState

func (v *Volume) eachBlock(op *Op, f func(i int, s *blockState)) {
	var page *[pageBlocks]blockState
	for i := range int(op.blocks) {
		block := op.first + int64(i)
		if page == nil || block%pageBlocks == 0 {
			switch page = v.pages[block/pageBlocks]; {
			case page != nil:
			case op.kind == opRead:
				page = &unwritten
			default:
				page = new([pageBlocks]blockState)
				v.pages[block/pageBlocks] = page
			}
		}
		f(i, &page[block%pageBlocks])
	}
}

// End records a request's result: nil for success, or any failure, a lost
// connection included.
func (op *Op) End(err error) {
	v := op.volume
	op.ok = err == nil
	if op.kind == opRead && op.ok {
		op.ok = op.decode()
	}
	op.data = nil

	v.mu.Lock()
	defer v.mu.Unlock()
	if op.kind != opRead {
		v.endWrite(op)
	} else if op.ok {
		v.endRead(op)
	}
	if v.history.mode == Full {
		v.step++
		op.ret, op.returnedAt, op.seen = v.step, time.Since(v.history.start), len(v.seen)
		if op.kind == opRead && op.ok {
			v.seen = append(v.seen, op.values...)
		}
		v.requests[op.index] = op.request
	}
}

// decode sets op.values from a read's data, unless some block is unsound.
func (op *Op) decode() bool {
	v := op.volume
	op.values = op.values[:0]
	for i := range int64(op.blocks) {
		switch l, whole := parse(blockAt(op.data, i)); {
		case !whole:
			v.reportNow(Torn, op.first+i, "it begins like %v, but does not go on so", l)
			return false
		case l != label{} && (l.volume != v.id || l.block != op.first+i):
			v.reportNow(Misplaced, op.first+i, "it holds %v; this is volume %016x", l, v.id)
			return false
		default:
			op.values = append(op.values, l.seq)
		}
	}
	return true
}

func (v *Volume) endWrite(op *Op) {
	if !op.ok {
		v.lastFailed = max(v.lastFailed, op.writer)
		if v.shared {
			return // it stays open: another writer's success does not rule it out
		}
	}
	settles := op.ok && (v.shared || op.writer >= v.lastFailed)
	v.eachBlock(op, func(_ int, s *blockState) {
		s.open--
		if settles {
			s.oldest = s.group
		}
	})
}

func (v *Volume) endRead(op *Op) {
	v.eachBlock(op, func(i int, s *blockState) {
		switch block, value, oldest := op.first+int64(i), op.values[i], op.oldest[i]; {
		case value > v.seq:
			v.reportNow(Invented, block, "it holds write %d, but only %d were sent", value, v.seq)
		case value == 0 && s.lastZero < oldest:
			v.reportNow(Stale, block, "it holds zeros, after write %d or a later one was acknowledged", oldest)
		case value != 0 && value < oldest:
			v.reportNow(Stale, block, "it holds write %d, after write %d or a later one was acknowledged", value, oldest)
		}
	})
}

func (v *Volume) reportNow(kind Kind, block int64, format string, args ...any) {
	v.history.report(&Violation{kind, v.name, block, time.Since(v.history.start), fmt.Sprintf(format, args...)})
}
