package history

import (
	"math/big"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// A search is given up once it has had both this time and these steps, which take an idle core less than that time.
// Time alone would let a busy machine call a right history undecided.
const (
	searchTimeout = 10 * time.Second
	searchSteps   = 2_000_000
)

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

// step returns the states that e can lead to: none if it is illegal.
func (m model) step(r register, e event) []register {
	switch e.kind {
	case unpin:
		return only(r.pinned && r.value == e.value, register{e.value, false, r.barred})
	case arm, expire:
		if i := slices.IndexFunc(m.doubts, func(d doubt) bool { return d.request == e.about }); i >= 0 {
			r.barred = with(r.barred, i, e.kind == expire)
		}
		return []register{r}
	case readZeros:
		if r.value == 0 {
			return []register{r}
		}
		// Any failed zeroing may have landed just now, and then cannot land again.
		var next []register
		for i, d := range m.doubts {
			if d.kind == opZero && r.barred.Bit(i) == 0 && !r.pinned {
				next = append(next, register{0, false, with(r.barred, i, true)})
			}
		}
		return next
	}
	legal, barred := !r.pinned, r.barred
	for i, d := range m.doubts {
		if barred.Bit(i) == 1 {
			legal = legal && d.request != e.write
		} else if bars(e.write, d.request, m.shared) {
			barred = with(barred, i, true)
		}
	}
	return only(legal, register{e.value, e.kind == pin, barred})
}

func only(legal bool, r register) []register {
	if !legal {
		return nil
	}
	return []register{r}
}

func with(bits *big.Int, i int, set bool) *big.Int {
	if set {
		return new(big.Int).SetBit(bits, i, 1)
	}
	return new(big.Int).SetBit(bits, i, 0)
}

// mayExplain reports whether d is a failed zeroing that a read in the segment may have seen.
func (d doubt) mayExplain(segment []event) bool {
	return d.kind == opZero && d.deadline > segment[0].from &&
		slices.ContainsFunc(segment, func(e event) bool { return e.kind == readZeros && d.call < e.to })
}

// join makes one segment of several, so that no failed zeroing explains reads in two of them. Of the
// segments that lay between, it keeps only when each doubt was sent, and by when it was barred.
func join(segments [][]event, doubts []doubt) []event {
	events := slices.DeleteFunc(slices.Concat(segments...), func(e event) bool { return e.kind == arm })
	for _, d := range doubts {
		if d.kind == opZero {
			events = append(events, event{kind: arm, from: d.call, to: d.call, about: d.request})
		}
		if d.deadline != never {
			events = append(events, event{kind: expire, from: d.deadline, to: d.deadline, about: d.request})
		}
	}
	slices.SortFunc(events, byStart)
	return events
}

// linearize searches for a legal order of a segment. Every segment but a
// block's first begins by overwriting the value, so all can start from zeros.
func linearize(segment []event, doubts []doubt, shared bool) porcupine.CheckResult {
	m, start := model{shared: shared}, register{barred: new(big.Int)}
	for _, d := range doubts {
		if d.mayExplain(segment) || slices.ContainsFunc(segment, func(e event) bool { return e.write == d.request }) {
			if d.deadline < segment[0].from || d.kind == opZero && d.call >= segment[0].from {
				start.barred.SetBit(start.barred, len(m.doubts), 1)
			}
			m.doubts = append(m.doubts, d)
		}
	}

	// The order of starts respects real time, and is nearly always legal.
	next := []register{start}
	for i := 0; len(next) > 0 && i < len(segment); i++ {
		next = m.step(next[0], segment[i])
	}
	if len(next) > 0 {
		return porcupine.Ok
	}

	ops := make([]porcupine.Operation, len(segment))
	for i, e := range segment {
		ops[i] = porcupine.Operation{Input: e, Call: int64(e.from), Return: int64(e.to)}
	}
	began, steps, givenUp := time.Now(), 0, false
	search := porcupine.NondeterministicModel{
		Init: func() []any { return []any{start} },
		Step: func(state, input, _ any) (next []any) {
			steps++
			givenUp = givenUp || steps > searchSteps && time.Since(began) > searchTimeout
			if givenUp {
				return nil // no step is legal, so the search unwinds
			}
			for _, r := range m.step(state.(register), input.(event)) {
				next = append(next, r)
			}
			return next
		},
		Equal: func(a, b any) bool {
			x, y := a.(register), b.(register)
			return x.value == y.value && x.pinned == y.pinned && x.barred.Cmp(y.barred) == 0
		},
	}
	legal := porcupine.CheckOperations(search.ToModel(), ops)
	switch {
	case legal:
		return porcupine.Ok
	case givenUp:
		return porcupine.Unknown
	}
	return porcupine.Illegal
}
