package owners

import (
	"slices"

	"causeway/internal/cluster/wire"
)

// In VOLUME/TAG/own/START, TAG names a guest's cold boot, and START one run of its emulator. Each run is a cache
// of its own to the client table, so a second one never takes the volume from the first.
//
// But a saved guest is resumed as a new run. So an outdated run shuts out every run of its TAG, unless
// a later one has taken its place and is not outdated. Only an earlier release listed guests with no START.

// succeeded reports whether an outdated guest has a later run that is not outdated.
func (r ClientTable) succeeded(v ClientRecord) bool {
	return !v.current() && slices.ContainsFunc(r, func(e ClientRecord) bool {
		return e.Guest && e.Identity == v.Identity && e.Generation > v.Generation && e.current()
	})
}

// followedRuns returns the identities that have an outdated run with a start, whose place a later run has taken.
func (r ClientTable) followedRuns() map[string]bool {
	identities := map[string]bool{}
	for _, e := range r {
		if e.Start != 0 && r.succeeded(e) {
			identities[e.Identity] = true
		}
	}
	return identities
}

// mayResume reports whether a new start of a guest may go on from an outdated run's memory. That run may have been saved
// with no clean disconnect that the log heard, so its start shows nothing. Only a later run that is not outdated does.
func (r ClientTable) mayResume(v ClientRecord, q *wire.Register) bool {
	return v.Guest && q.Guest && v.Identity == q.Writer.Identity && !r.succeeded(v)
}

// answersForTools reports whether a guest's connection may be the return of an outdated client that had its tag, and was no guest.
// It is not once a guest has taken that tag over, as after a tool has filled its disk.
func (r ClientTable) answersForTools(q *wire.Register) bool {
	return q.Guest && !slices.ContainsFunc(r, func(e ClientRecord) bool { return e.Guest && e.Identity == q.Writer.Identity && e.current() })
}

// hashEarlierRuns keeps an identity's outdated runs, all but the last, from being readmitted with it.
// Each then shuts out only itself.
func (t Change) hashEarlierRuns(v Volume, identity string) {
	r := t.clients.ClientTables[v.Name]
	for _, e := range r {
		if e.Identity == identity && v.Outdates(e) && r.hasLaterRun(e) {
			t.hashRun(v.Name, e)
		}
	}
}

// hasLaterRun reports whether a client record is a run, and not the last of its identity.
func (r ClientTable) hasLaterRun(v ClientRecord) bool {
	return v.Start != 0 && slices.ContainsFunc(r, func(e ClientRecord) bool {
		return e.Guest && e.Identity == v.Identity && e.Generation > v.Generation
	})
}
