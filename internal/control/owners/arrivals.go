package owners

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// An attach's socket is never replaced, so after a fence it gets a new generation, and repeats the writes that never landed. But
// its client may have given those up unseen, and written the same blocks through a twin: another writer with the credential.
// So from level 7 a renewal says whether a twin has got a generation since, and may have written. See gateway/overtaken.go.
//
// A twin that opens beside another must ask the log before its first write. Until then it has only looked, and a socket that renews
// goes on. But its old writes may then still be on their way. So the twin's first write fences it again, and now it has been overtaken.

const (
	// manyArrivals is the length from which an identity's list sheds the writers that are fenced, and may never leave.
	manyArrivals = 8
	// maxPassed bounds the sockets that go on beside one look.
	maxPassed = 64
)

// arrival has the writers that have opened a shared volume, of an identity that has done so on an attach's socket.
type arrival struct {
	Identity string
	// Generation is the latest of those that may have written, and are not in Open.
	Generation cluster.Generation
	// Open are those that have not left, oldest first.
	Open []openArrival `cbor:",omitempty" json:",omitempty"`
}

type openArrival struct {
	Token, Incarnation cluster.Nonce
	// Generation is above that of every socket whose client may have come over to it.
	Generation cluster.Generation
	// Looks means that it must ask before its first write, and has not. Passed has the incarnations that went on for that reason.
	Looks  bool            `cbor:",omitempty" json:",omitempty"`
	Passed []cluster.Nonce `cbor:",omitempty" json:",omitempty"`
	// From level 8, Processes and Listing are those of a socket's latest wire.Register, and Overtaken is the fence's
	// horizon as of when one of those processes last used another socket while this one was fenced. See same_client.go.
	Processes []cluster.Nonce    `cbor:",omitempty" json:",omitempty"`
	Listing   uint64             `cbor:",omitempty" json:",omitempty"`
	Overtaken cluster.Generation `cbor:",omitempty" json:",omitempty"`
}

func (a *arrival) find(token, incarnation cluster.Nonce) int {
	return slices.IndexFunc(a.Open, func(o openArrival) bool { return o.Token == token && o.Incarnation == incarnation })
}

func (v Volume) arrivalOf(identity string) *arrival {
	at := slices.IndexFunc(v.Arrivals, func(a arrival) bool { return a.Identity == identity })
	if at < 0 {
		return nil
	}
	return &v.Arrivals[at]
}

// onlyLooked trusts no record from before a restore, since the lost log may have had its first write.
func (v Volume) onlyLooked(o *openArrival) bool { return o.Looks && o.Generation > v.Ownership.Ended }

// arrived takes a registration, or a repeat of one. It reports whether the writer must ask before its first write.
func (t Change) arrived(v Volume, w cluster.Writer, q *wire.Register) (asks bool) {
	if v.arrivalOf(w.Identity) == nil && !q.Plain && len(v.Arrivals) < MaxClientRecords {
		v.Arrivals = append(v.Arrivals, arrival{Identity: w.Identity})
	}
	a := v.arrivalOf(w.Identity)
	if a == nil {
		return false
	}
	if a.find(w.Token, w.Incarnation) < 0 {
		looks := len(a.Open) > 0 && q.Since == 0
		t.shedArrivals(v, a)
		a.Open = append(a.Open, openArrival{Token: w.Token, Incarnation: w.Incarnation, Looks: looks})
	}
	o := &a.Open[a.find(w.Token, w.Incarnation)]
	o.Generation = max(o.Generation, w.Generation)
	switch q.Since {
	case 0:
	case w.Generation: // a client joins it, and may come from any twin that is fenced by now
		o.Generation = max(o.Generation, v.Ownership.Fence.Horizon)
	default: // one that goes on from an earlier generation need not ask again
		t.stopLooking(v, a, o)
	}
	return o.Looks
}

// arrivalWrites takes a first write.
func (t Change) arrivalWrites(v Volume, w cluster.Writer) {
	if a := v.arrivalOf(w.Identity); a != nil {
		if at := a.find(w.Token, w.Incarnation); at >= 0 {
			t.stopLooking(v, a, &a.Open[at])
		}
	}
}

// arrivalLeft takes a writer's end. Only one that never wrote leaves no trace.
func (t Change) arrivalLeft(v Volume, q *wire.Leave) {
	if a := v.arrivalOf(q.Identity); a != nil {
		if at := a.find(q.Token, q.Incarnation); at >= 0 {
			t.removeArrival(v, a, at, q.Idle || v.onlyLooked(&a.Open[at]))
		}
	}
}

// stopLooking fences and overtakes the sockets that have relied on a writer's idleness.
func (t Change) stopLooking(v Volume, a *arrival, o *openArrival) {
	if len(o.Passed) > 0 {
		t.EndWriters(v, true, func(w cluster.Writer) bool {
			return w.Identity == a.Identity && slices.Contains(o.Passed, w.Incarnation)
		})
		o.Generation = max(o.Generation, v.Ownership.Fence.Horizon)
	}
	o.Looks, o.Passed = false, nil
}

// removeArrival takes a writer out of Open. Unless it is known to have been idle, it counts for good.
func (t Change) removeArrival(v Volume, a *arrival, at int, idle bool) {
	if !idle {
		t.stopLooking(v, a, &a.Open[at])
		a.Generation = max(a.Generation, a.Open[at].Generation, a.Open[at].Overtaken)
	}
	a.Open = slices.Concat(a.Open[:at], a.Open[at+1:])
}

// shedArrivals bounds the list by the volume's writers.
func (t Change) shedArrivals(v Volume, a *arrival) {
	if len(a.Open) < manyArrivals {
		return
	}
	unfenced := map[[2]cluster.Nonce]bool{}
	for _, w := range v.Ownership.Writers {
		if w.Identity == a.Identity {
			unfenced[[2]cluster.Nonce{w.Token, w.Incarnation}] = true
		}
	}
	for at, o := range slices.Backward(a.Open) {
		if !unfenced[[2]cluster.Nonce{o.Token, o.Incarnation}] {
			t.removeArrival(v, a, at, false)
		}
	}
}

// overtaken is wire.Registered.Overtaken, for a socket that goes on from an earlier generation. It notes which looks that passes.
// A new incarnation has no connection from before, so it loses nothing by passing none.
func (v Volume) overtaken(q *wire.Register, reincarnated bool) bool {
	w := q.Writer
	a := v.arrivalOf(w.Identity)
	if a == nil {
		return len(v.Arrivals) >= MaxClientRecords
	}
	if a.Generation > q.Since {
		return true
	}
	var looks []*openArrival
	own := a.find(w.Token, w.Incarnation)
	for at := range a.Open {
		o := &a.Open[at]
		passed := slices.Contains(o.Passed, w.Incarnation)
		switch {
		case at == own, o.Generation <= q.Since && !passed:
		case !v.onlyLooked(o), reincarnated, len(o.Passed) >= maxPassed:
			return true
		case !passed:
			looks = append(looks, o)
		}
	}
	for _, o := range looks {
		o.Passed = append(o.Passed, w.Incarnation)
	}
	return false
}
