package history

import (
	"cmp"
	"math"
	"slices"
)

// A search for a linearization is exponential in the number of concurrent
// requests, and a stall puts hundreds on a hot block. So a block's history is
// first reduced to a smaller one that is linearizable exactly if it is.
//
// Every write has its own value, so a write and the reads that saw it must be
// adjacent in any linearization. Only two moments of such a group matter (the
// "zone" of Gibbons and Korach): its first return and its last call. If the
// return comes first, the block must hold the value from the one to the other,
// and the group becomes two instants: a pin and an unpin. Otherwise the whole
// group can happen at any one point between them, and becomes a lone write.
//
// Zeros are the one value that repeats, so zeroings and reads of zeros stay.

const never = step(math.MaxInt64)

type eventKind uint8

const (
	put eventKind = iota
	pin
	unpin
	readZeros
	arm    // a zeroing that will fail is sent
	expire // a doubt's deadline
)

// event happens at some point from one step to another, inclusive.
type event struct {
	kind     eventKind
	from, to step
	value    seq
	write    *request // of a put or pin
	about    *request // the doubt of an arm or expire
}

// doubt is an unacknowledged write or zeroing that some read may have seen.
type doubt struct {
	*request
	deadline step // by when some write that bars it has taken effect, or never
}

// bars reports whether failed must not take effect after w.
func bars(w, failed *request, shared bool) bool {
	if !w.ok || w.kind == opRead || w.call < max(failed.call, failed.ret) {
		return false
	}
	return w.writer == failed.writer && failed.ret != 0 || !shared && w.writer > failed.writer
}

// reduce returns a block's events in order of their starts, or a read of a
// write that had not been sent.
func reduce(accesses []access, shared bool) (events []event, doubts []doubt, invented *access) {
	type group struct {
		write                 *request
		firstReturn, lastCall step
		read                  bool
	}
	var groups []group // in order of value, since writes are numbered as they are called
	var zeroReads []event
	for _, a := range accesses {
		switch {
		case a.kind == opWrite && a.ok:
			groups = append(groups, group{a.request, a.ret, a.call, false})
		case a.kind == opWrite:
			groups = append(groups, group{a.request, never, a.call, false})
		case a.kind == opZero && a.ok:
			events = append(events, event{put, a.call, a.ret, 0, a.request, nil})
		case a.kind == opZero:
			doubts = append(doubts, doubt{a.request, never})
			events = append(events, event{arm, a.call, a.call, 0, nil, a.request})
		case a.value == 0:
			zeroReads = append(zeroReads, event{readZeros, a.call, a.ret, 0, nil, nil})
		}
	}
	for i, a := range accesses {
		if a.kind != opRead || a.value == 0 {
			continue
		}
		at, found := slices.BinarySearchFunc(groups, a.value, func(g group, s seq) int { return cmp.Compare(g.write.seq, s) })
		if !found || a.ret < groups[at].write.call {
			return nil, nil, &accesses[i]
		}
		g := &groups[at]
		g.firstReturn, g.lastCall, g.read = min(g.firstReturn, a.ret), max(g.lastCall, a.call), true
	}
	for _, g := range groups {
		if !g.write.ok {
			if !g.read {
				continue // as good as never done
			}
			doubts = append(doubts, doubt{g.write, never})
		}
		if g.firstReturn < g.lastCall {
			events = append(events,
				event{pin, g.firstReturn, g.firstReturn, g.write.seq, g.write, nil},
				event{unpin, g.lastCall, g.lastCall, g.write.seq, nil, nil})
		} else {
			events = append(events, event{put, g.lastCall, g.firstReturn, g.write.seq, g.write, nil})
		}
	}
	slices.SortFunc(events, byStart)
	events = dropHidden(events, setDeadlines(doubts, events, shared))
	events = append(events, dropImplied(zeroReads, events)...)
	slices.SortFunc(events, byStart)
	return events, doubts, nil
}

func byStart(a, b event) int { return cmp.Compare(a.from, b.from) }

// setDeadlines also returns the writes whose place matters to some doubt.
func setDeadlines(doubts []doubt, events []event, shared bool) map[*request]bool {
	involved := make(map[*request]bool)
	for i := range doubts {
		d := &doubts[i]
		involved[d.request] = true
		at, _ := slices.BinarySearchFunc(events, event{from: d.call}, byStart)
		for _, e := range events[at:] {
			if e.from > d.deadline {
				break
			}
			if e.write != nil && bars(e.write, d.request, shared) {
				d.deadline, involved[e.write] = min(d.deadline, e.to), true
			}
		}
	}
	return involved
}

// dropHidden drops each lone write that spans the whole of another write. It
// can go just before that one, where nobody sees it.
func dropHidden(events []event, keep map[*request]bool) []event {
	kept, firstEnd := len(events), never
	for _, e := range slices.Backward(events) {
		if e.kind == put && e.value != 0 && e.to > firstEnd && !keep[e.write] {
			continue
		}
		if e.write != nil {
			firstEnd = min(firstEnd, e.to)
		}
		kept--
		events[kept] = e
	}
	return events[kept:]
}

// dropImplied drops each read of zeros that could go right beside another: one
// that ends sooner, and starts later or with no other event in between.
func dropImplied(reads, others []event) []event {
	if len(reads) < 2 {
		return reads
	}
	var marks []step
	for _, e := range others {
		marks = append(marks, e.from, e.to)
	}
	slices.Sort(marks)
	rank := func(s step) int {
		at, _ := slices.BinarySearch(marks, s)
		return at
	}
	var kept []event // latest first, so with ever earlier ends
	for _, r := range slices.Backward(reads) {
		switch last := len(kept) - 1; {
		case last < 0:
			kept = append(kept, r)
		case r.to > kept[last].to:
		case rank(r.from) == rank(kept[last].from):
			kept[last] = r
		default:
			kept = append(kept, r)
		}
	}
	return kept
}

// firstSegment returns how many events can be checked apart from the rest: all
// before a write that starts when nothing is under way or pinned, and ends
// before any read of zeros starts. Nothing after that can see the earlier value.
func firstSegment(events []event) int {
	busyUntil, pins := step(0), 0
	for i, e := range events {
		if i > 0 && e.write != nil && pins == 0 && busyUntil < e.from && !zerosReadBy(events[i:], e.to) {
			return i
		}
		busyUntil = max(busyUntil, e.to)
		switch e.kind {
		case pin:
			pins++
		case unpin:
			pins--
		}
	}
	return len(events)
}

func zerosReadBy(events []event, by step) bool {
	for _, e := range events {
		if e.from > by {
			break
		}
		if e.kind == readZeros {
			return true
		}
	}
	return false
}
