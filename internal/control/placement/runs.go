package placement

import (
	"slices"

	"causeway/internal/cluster/wire"
)

// VOLUME/TAG/own/START names a cache by both parts, so each START, or run, is a tag of its own to the roster.
//
// But scripts that use this spelling may give a saved guest a new START as they resume it. So an outdated
// run shuts out every run of its TAG, unless a later one has taken its place and is not outdated.

// succeeded reports whether an outdated guest has a later run that is not outdated.
func (r roster) succeeded(v visit) bool {
	return !v.current() && slices.ContainsFunc(r, func(e visit) bool {
		return e.Guest && e.Identity == v.Identity && e.Generation > v.Generation && e.current()
	})
}

// followedRuns returns the identities that have an outdated run with a start, whose place a later run has taken.
func (r roster) followedRuns() map[string]bool {
	identities := map[string]bool{}
	for _, e := range r {
		if e.Start != 0 && r.succeeded(e) {
			identities[e.Identity] = true
		}
	}
	return identities
}

// mayResume reports whether a new start of a guest may go on from an outdated run's memory. That run may have been saved
// with no goodbye that the log heard, so its start shows nothing. Only a later run that is not outdated does.
func (r roster) mayResume(v visit, q *wire.Register) bool {
	return v.Guest && q.Guest && v.Identity == q.Writer.Identity && !r.succeeded(v)
}

// hashEarlierRuns keeps an identity's outdated runs, all but the last, from being readmitted with it.
// Each then shuts out only itself.
func (t *txn) hashEarlierRuns(v *volume, identity string) {
	r := t.p.Rosters[v.Name]
	for _, e := range r {
		later := func(o visit) bool { return o.Guest && o.Identity == identity && o.Generation > e.Generation }
		if e.Identity == identity && e.Start != 0 && v.outdates(e) && slices.ContainsFunc(r, later) {
			t.hash(v.Name, hashTag(identity, e.Start, true))
		}
	}
}
