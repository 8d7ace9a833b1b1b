package aimed

import (
	"regexp"
	"slices"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

var offer = regexp.MustCompile(`accept-loss (s\d+)`)

// offered returns the server whose copies `status` offers to accept, if any.
func (r *run) offered() string {
	for _, w := range r.Status().Waits {
		if found := offer.FindStringSubmatch(w.Command + " " + w.Reason); found != nil {
			r.note("status says: %s", w.Reason)
			return found[1]
		}
	}
	return ""
}

func (r *run) acceptWhatIsOffered() {
	if server := r.offered(); server != "" {
		r.acceptLoss(server)
	}
}

func (r *run) acceptLoss(server string) {
	if risks, _ := r.admin().Stuck(r.Context(), server); len(risks) > 0 && r.undecided == nil {
		_, err := r.admin().AcceptLoss(r.Context(), server, risks)
		r.answered("accept-loss", server, err, r.givingUp(risks))
	}
}

// useAside reports whether it found a copy to change to. It passes over those that left their units in earlier rounds.
func (r *round) useAside() bool {
	for _, server := range r.Named("s") {
		risks, _ := r.admin().Aside(r.Context(), server)
		risks = slices.DeleteFunc(risks, func(risk admin.Risk) bool { return !slices.Contains(r.holders[risk.Unit], server) })
		if len(risks) > 0 {
			_, err := r.admin().UseAside(r.Context(), server, risks)
			r.answered("use-aside", server, err, r.givingUp(risks))
			return true
		}
	}
	return false
}

// discardAside reports whether none is left. One that has a clone's snapshot may be refused.
func (r *run) discardAside() (all bool) {
	all = true
	for _, server := range r.Named("s") {
		if risks, _ := r.admin().Aside(r.Context(), server); len(risks) > 0 {
			_, err := r.admin().DiscardAside(r.Context(), server, risks)
			if err == nil {
				r.note("discard-aside %s", server)
			}
			all = all && err == nil
		}
	}
	return all
}

// clearQuarantine gives up the clones if they keep a copy in quarantine, so that no round begins with an old one.
func (r *round) clearQuarantine() {
	if !r.discardAside() {
		r.thinOut(1)
		if !r.discardAside() {
			r.fail("a copy cannot be discarded, though there is no clone and no lock")
		}
		r.awaitRest(0)
	}
}

// givingUp excuses only the units that the operator was shown.
func (r *run) givingUp(risks []admin.Risk) effect {
	r.damaged = true
	return effect{
		func(s *placement.State) bool { return s.Unit(risks[0].Unit).Accepted > risks[0].Epoch },
		func() {
			for _, risk := range risks {
				r.note("  unit %v of %s: %s", risk.Unit, risk.Volume, risk.Loss)
				v := r.volumeNamed(risk.Volume)
				r.View(func(s *placement.State) {
					for place := range v.cells {
						if s.VolumeNamed(v.name).Layout().Locate(offsetOf(place)).Unit == risk.Unit.Index() {
							v.accepted(place, s.Unit(risk.Unit).Incomplete)
						}
					}
				})
			}
		},
	}
}
