package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// On a shared volume an attach's socket is never replaced, and repeats the fenced writes that never landed. But behind a relay
// its client may have given those up unseen, and written the same blocks through another attach with the credential.
// So from level 7 a renewal says whether another writer of the identity has opened since, and then nothing is repeated.

// maxOpenArrivals bounds the writers of one identity that may yet turn out to have only looked.
const maxOpenArrivals = 8

// arrival has the writers that have opened a shared volume, of an identity that has done so on an attach's socket.
type arrival struct {
	Identity string
	// Generation is the latest with which one opened that may have written, and is not in Open.
	Generation cluster.Generation
	// Open are the last ones that have not left, oldest first.
	Open []openArrival `cbor:",omitempty" json:",omitempty"`
}

type openArrival struct {
	Token, Incarnation cluster.Nonce
	Generation         cluster.Generation // its first
}

func (a *arrival) find(token, incarnation cluster.Nonce) int {
	return slices.IndexFunc(a.Open, func(o openArrival) bool { return o.Token == token && o.Incarnation == incarnation })
}

// remove takes a writer out of Open. Unless it is known to have been idle, it counts for good.
func (a *arrival) remove(at int, idle bool) {
	if !idle {
		a.Generation = max(a.Generation, a.Open[at].Generation)
	}
	a.Open = slices.Concat(a.Open[:at], a.Open[at+1:])
}

func (v *volume) arrivalOf(identity string) *arrival {
	at := slices.IndexFunc(v.Arrivals, func(a arrival) bool { return a.Identity == identity })
	if at < 0 {
		return nil
	}
	return &v.Arrivals[at]
}

// arrived takes a first registration, or a repeat of one.
func (v *volume) arrived(w cluster.Writer, socket bool) {
	if v.arrivalOf(w.Identity) == nil && socket && len(v.Arrivals) < maxVisits {
		v.Arrivals = append(v.Arrivals, arrival{Identity: w.Identity})
	}
	a := v.arrivalOf(w.Identity)
	if a == nil {
		return
	}
	if at := a.find(w.Token, w.Incarnation); at >= 0 {
		a.Open[at].Generation = max(a.Open[at].Generation, w.Generation)
		return
	}
	if len(a.Open) == maxOpenArrivals {
		a.remove(0, false)
	}
	a.Open = append(a.Open, openArrival{w.Token, w.Incarnation, w.Generation})
}

// forgetIdleArrival takes a writer's end. Only one that never wrote leaves no trace.
func (v *volume) forgetIdleArrival(q *wire.Leave) {
	if a := v.arrivalOf(q.Identity); a != nil {
		if at := a.find(q.Token, q.Incarnation); at >= 0 {
			a.remove(at, q.Idle)
		}
	}
}

// overtaken is wire.Registered.Overtaken.
func (v *volume) overtaken(q *wire.Register) bool {
	if a := v.arrivalOf(q.Writer.Identity); a != nil {
		return a.Generation > q.Since || slices.ContainsFunc(a.Open, func(o openArrival) bool { return o.Generation > q.Since })
	}
	return len(v.Arrivals) >= maxVisits
}
