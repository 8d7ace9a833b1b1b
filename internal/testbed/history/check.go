package history

import (
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/anishathalye/porcupine"
)

// maxDescribed bounds how many requests a violation lists.
const maxDescribed = 60

// access is a request's part in one block's history.
type access struct {
	*request
	value seq // written or read
}

// check tests each block on its own, which suffices: linearizability composes.
func (v *Volume) check() {
	v.mu.Lock()
	requests, seen := slices.Clone(v.requests), v.seen
	v.mu.Unlock()
	if len(requests) == 0 {
		return
	}

	pages := make(map[int64][]*request)
	for i := range requests {
		if r := &requests[i]; r.ok || r.kind != opRead {
			for page := r.first / pageBlocks; page*pageBlocks < r.first+int64(r.blocks); page++ {
				pages[page] = append(pages[page], r)
			}
		}
	}
	work := make(chan int64)
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(pages)) {
		workers.Go(func() {
			var blocks [pageBlocks][]access
			for page := range work {
				splitPage(&blocks, page*pageBlocks, pages[page], seen)
				for i, accesses := range blocks {
					v.checkBlock(page*pageBlocks+int64(i), accesses)
				}
			}
		})
	}
	for page := range pages {
		if !v.history.full() {
			work <- page
		}
	}
	close(work)
	workers.Wait()
}

// splitPage deals requests out to the blocks from base on, in order of their calls.
func splitPage(blocks *[pageBlocks][]access, base int64, requests []*request, seen []seq) {
	for i := range blocks {
		blocks[i] = blocks[i][:0]
	}
	for _, r := range requests {
		for block := max(r.first, base); block < min(r.first+int64(r.blocks), base+pageBlocks); block++ {
			a := access{request: r}
			switch r.kind {
			case opRead:
				a.value = seen[r.seen+int(block-r.first)]
			case opWrite:
				a.value = r.seq
			}
			blocks[block-base] = append(blocks[block-base], a)
		}
	}
}

func (v *Volume) checkBlock(block int64, accesses []access) {
	if !slices.ContainsFunc(accesses, func(a access) bool { return a.kind == opRead }) {
		return
	}
	events, doubts, invented := reduce(accesses, v.shared)
	if invented != nil {
		v.history.report(&Violation{Invented, v.name, block, invented.returnedAt,
			fmt.Sprintf("it held write %d before that was sent to it", invented.value)})
		return
	}
	legal := func(segment []event) bool {
		result := linearize(segment, doubts, v.shared)
		switch result {
		case porcupine.Illegal:
			v.reportSegment(NotLinearizable, block, accesses, segment)
		case porcupine.Unknown:
			v.reportSegment(Undecided, block, accesses, segment)
		}
		return result == porcupine.Ok
	}
	var zeroed [][]event // the segments that a failed zeroing may have landed in
	for len(events) > 0 {
		segment := events[:firstSegment(events)]
		if !legal(segment) {
			return
		}
		if slices.ContainsFunc(doubts, func(d doubt) bool { return d.mayExplain(segment) }) {
			zeroed = append(zeroed, segment)
		}
		events = events[len(segment):]
	}
	if len(zeroed) > 1 {
		legal(join(zeroed, doubts))
	}
}

func (v *Volume) reportSegment(kind Kind, block int64, accesses []access, segment []event) {
	from, to := segment[0].from, step(0)
	values := make(map[seq]bool)
	for _, e := range segment {
		to, values[e.value] = max(to, e.to), true
	}
	var involved []access
	for _, a := range accesses {
		if a.call <= to && (a.ret >= from || a.kind != opRead && !a.ok && values[a.value]) {
			involved = append(involved, a)
		}
	}
	detail := fmt.Sprintf("no order was found for these %d requests:%s", len(involved), describe(involved[:min(len(involved), maxDescribed)]))
	v.history.report(&Violation{kind, v.name, block, involved[0].calledAt, detail})
}
