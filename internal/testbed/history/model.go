package history

import (
	"math/big"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

const searchTimeout = 10 * time.Second

// register is the state of a block, in the sequential specification.
type register struct {
	value  seq
	pinned bool
	barred *big.Int // bit i: doubt i may not take effect now. Never changed in place.
}

// model is the specification for one segment of a block's events.
type model struct {
	doubts []doubt
	shared bool
}

func (m model) step(r register, e event) (bool, register) {
	switch e.kind {
	case unpin:
		return r.pinned && r.value == e.value, register{e.value, false, r.barred}
	case arm:
		if i := slices.IndexFunc(m.doubts, func(d doubt) bool { return d.call == e.from }); i >= 0 {
			r.barred = new(big.Int).SetBit(r.barred, i, 0)
		}
		return true, r
	case readZeros:
		if r.value == 0 {
			return true, r
		}
		// A failed zeroing may have landed just now. We cannot tell one from
		// another, so we forgive it for landing twice.
		for i, d := range m.doubts {
			if d.kind == opZero && r.barred.Bit(i) == 0 {
				return !r.pinned, register{0, false, r.barred}
			}
		}
		return false, r
	}
	legal, barred := !r.pinned, r.barred
	for i, d := range m.doubts {
		if barred.Bit(i) == 1 {
			legal = legal && d.request != e.write
		} else if bars(e.write, d.request, m.shared) {
			barred = new(big.Int).SetBit(barred, i, 1)
		}
	}
	return legal, register{e.value, e.kind == pin, barred}
}

// linearize searches for a legal order of a segment. Every segment but a
// block's first begins by overwriting the value, so all can start from zeros.
func linearize(segment []event, doubts []doubt, shared bool) porcupine.CheckResult {
	m, start := model{shared: shared}, register{barred: new(big.Int)}
	for _, d := range doubts {
		matters := func(e event) bool {
			return e.write == d.request || e.kind == readZeros && d.kind == opZero && d.call < e.to && d.deadline > segment[0].from
		}
		if slices.ContainsFunc(segment, matters) {
			if d.deadline < segment[0].from || d.kind == opZero && d.call >= segment[0].from {
				start.barred.SetBit(start.barred, len(m.doubts), 1)
			}
			m.doubts = append(m.doubts, d)
		}
	}

	// The order of starts respects real time, and is nearly always legal.
	legal, r := true, start
	for i := 0; legal && i < len(segment); i++ {
		legal, r = m.step(r, segment[i])
	}
	if legal {
		return porcupine.Ok
	}

	ops := make([]porcupine.Operation, len(segment))
	for i, e := range segment {
		ops[i] = porcupine.Operation{Input: e, Call: int64(e.from), Return: int64(e.to)}
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return start },
		Step: func(state, input, _ any) (bool, any) { return m.step(state.(register), input.(event)) },
		Equal: func(a, b any) bool {
			x, y := a.(register), b.(register)
			return x.value == y.value && x.pinned == y.pinned && x.barred.Cmp(y.barred) == 0
		},
	}, ops, searchTimeout)
}
