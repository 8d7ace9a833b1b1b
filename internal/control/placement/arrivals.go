package placement

import (
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// On a shared volume an attach's socket is never replaced, and repeats the fenced writes that never landed. But behind a relay
// its client may have given those up unseen, and written the same blocks through another attach with the credential.
// So from level 7 a renewal says whether another writer of the identity has opened since, and then nothing is repeated.

// arrival is the last writer to have opened a shared volume, of an identity that has done so on an attach's socket.
type arrival struct {
	Identity           string
	Token, Incarnation cluster.Nonce
	// Generation is its first. If it leaves with no write, that goes back to Previous.
	Generation, Previous cluster.Generation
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
	switch a := v.arrivalOf(w.Identity); {
	case a != nil && a.Token == w.Token && a.Incarnation == w.Incarnation:
		a.Generation = max(a.Generation, w.Generation)
	case a != nil:
		a.Token, a.Incarnation, a.Generation, a.Previous = w.Token, w.Incarnation, max(a.Generation, w.Generation), a.Generation
	case socket && len(v.Arrivals) < maxVisits:
		v.Arrivals = append(v.Arrivals, arrival{Identity: w.Identity, Token: w.Token, Incarnation: w.Incarnation, Generation: w.Generation})
	}
}

func (v *volume) forgetIdleArrival(q *wire.Leave) {
	if a := v.arrivalOf(q.Identity); a != nil && q.Idle && a.Token == q.Token && a.Incarnation == q.Incarnation {
		a.Generation = a.Previous
	}
}

// overtaken is wire.Registered.Overtaken.
func (v *volume) overtaken(q *wire.Register) bool {
	if a := v.arrivalOf(q.Writer.Identity); a != nil {
		return a.Generation > q.Since
	}
	return len(v.Arrivals) >= maxVisits
}
