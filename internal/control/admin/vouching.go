package admin

import (
	"context"
	"fmt"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
)

// Vetting lets a call go to a manager while the others are silent. But silence is no consent: its answer counts as the leader's only once
// enough of those listed vouch for it, however long that takes. A manager vouches by giving a leader's list of revocations that lacks it.
//
// Enough is half of those listed, itself included, so that the one of two that has replaced the other needs no word from it.
// Fewer will do if they outnumber those that could object: one that says it is not of this cluster cannot.
// So a revoked manager that runs on alone is not believed while a member is silent, unless the file lists only those two.

// stance is what one manager has said of another's credential.
type stance int

const (
	undecided stance = iota // it is silent, or hears no leader
	vouches
	accuses
	abstains   // it is not of this cluster
	cannotKnow // its log is being restored
)

// testimony is the stance of the manager at one place in the file.
type testimony struct {
	place int
	// by is the name in its credential. One that answers at two addresses counts once.
	by     string
	stance stance
}

// needsVouching reports whether a caller could take a reply for a fact about its cluster. Any other only makes a command fail, or
// is known to be stale. A release is for when there is no leader, whose list anybody could give.
func needsVouching(call Call, r Reply) bool {
	asserts := r.Error == nil || r.Error.Pending || r.Error.Code == NotFound
	return asserts && !r.Stale && call.Op != opReleaseManagers.name
}

// awaitVouching returns once the holder of a credential can be believed. While that takes long, it tells overdue why.
func (v *vetting) awaitVouching(ctx context.Context, call Call, shown cluster.Credential, overdue func(why string)) error {
	heard := make([]testimony, len(v.others))
	if _, done := v.vouchedFor.Load(shown.Serial); done || areEnough(shown.Name, heard, false) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	testimonies := make(chan testimony)
	for place := range v.others {
		go v.keepHearing(ctx, place, shown, testimonies)
	}
	late := time.NewTicker(othersWait)
	defer late.Stop()
	for !areEnough(shown.Name, heard, guidesRestore(call)) {
		select {
		case t := <-testimonies:
			if t.stance == accuses {
				return accusation(v.others[t.place].name, shown)
			}
			heard[t.place] = t
		case <-late.C:
			overdue(v.describeDoubt(shown.Name, heard))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if areEnough(shown.Name, heard, false) {
		v.vouchedFor.Store(shown.Serial, nil)
	}
	return nil
}

// areEnough applies the rule. With inRestore those that cannot know vouch too, since nobody can until the operator has been guided on.
func areEnough(subject string, heard []testimony, inRestore bool) bool {
	inFavour, outside := map[string]bool{subject: true}, map[string]bool{}
	for _, t := range heard {
		switch {
		case t.stance == vouches, t.stance == cannotKnow && inRestore:
			inFavour[t.by] = true
		case t.stance == abstains && t.by != subject:
			outside[t.by] = true
		}
	}
	couldObject := len(heard) - len(inFavour) - len(outside)
	return 2*len(inFavour) >= len(heard) || len(inFavour) > couldObject
}

func (v *vetting) keepHearing(ctx context.Context, place int, shown cluster.Credential, testimonies chan<- testimony) {
	for {
		t := v.hear(ctx, place, shown)
		select {
		case testimonies <- t:
		case <-ctx.Done():
			return
		}
		if t.stance == vouches || !wait.Sleep(ctx, retryPause) {
			return
		}
	}
}

func (v *vetting) describeDoubt(subject string, heard []testimony) string {
	var missing []string
	for place, t := range heard {
		name := v.others[place].name
		hasSpoken := t.by != subject && (t.stance == vouches || t.stance == abstains)
		if name != subject && !hasSpoken {
			missing = append(missing, name)
		}
	}
	return fmt.Sprintf("%s has answered, but %s did not confirm that in time: see whether those managers are down, cut off or overloaded, "+
		"and take any that were removed or revoked out of cluster.toml", subject, words.And(missing))
}
