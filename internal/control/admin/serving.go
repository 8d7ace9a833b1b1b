package admin

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/words"
	"causeway/internal/cluster/wire"
)

// Serving says whether clients are being served.
type Serving struct {
	// State is the first that holds of "failing" (errors, or units that nobody serves), "unknown",
	// "slow", "at-risk" (served, but a copy is lacking or a server is full) and "served".
	State string `json:"state"`
	// Headline says the same, and why, in a sentence or two.
	Headline string `json:"headline"`
	ClientTraffic
}

// judgeServing goes by the rest of the status.
func (s *Status) judgeServing(t wire.Traffic) {
	say := func(state, format string, args ...any) {
		s.Serving = Serving{state, fmt.Sprintf(format, args...), describeTraffic(t)}
	}
	served := "Clients are being served"
	if t.Clients == 0 {
		served = "No client is connected. Every volume can be served"
	}
	switch unserved := s.Units.Unavailable - s.Units.Unknown; {
	case unserved > 0 && t.Failing+t.Slowed > 0:
		say("failing", "Not all clients are being served: %s cannot be served, with errors or waits for %s.",
			words.Count(unserved, "unit"), words.Count(t.Failing+t.Slowed, "client"))
	case unserved > 0:
		say("failing", "%s cannot be served: requests there wait or fail.", words.Count(unserved, "unit"))
	case t.Failing > 0 && s.anyFull():
		say("failing", "Requests are failing for %s, and a server is full.", words.Count(t.Failing, "client"))
	case t.Failing > 0:
		say("failing", "Requests are failing for %s.", words.Count(t.Failing, "client"))
	case s.Stale:
		say("unknown", "Nobody can tell whether all clients are being served, since no leader is in reach.")
	case s.Units.Unknown > 0:
		say("unknown", "Nobody can tell whether all clients are being served.")
	case t.Slowed > 0:
		say("slow", "Service is slow for %s, with waits of up to %s.", words.Count(t.Slowed, "client"), words.Span(t.Longest))
		if t.BusiestBytes > 0 {
			s.Serving.Headline += fmt.Sprintf(" The busiest is %s, at %s/s on %s.", t.Busiest.Client, humanize.IBytes(uint64(t.BusiestBytes)), t.Busiest.Volume)
		}
	case s.Units.Missing > 0:
		say("at-risk", "%s, but blocks are missing from copies of %s.", served, words.Count(s.Units.Missing, "unit"))
	case s.Units.OnOneCopy() > 0:
		say("at-risk", "%s, but with only one copy of %s.", served, words.Count(s.Units.OnOneCopy(), "unit"))
	case s.Units.LastingTwoOfThree() > 0:
		say("at-risk", "%s, but with only two of three copies of %s.", served, words.Count(s.Units.TwoOfThree, "unit"))
	case s.anyFull():
		say("at-risk", "%s, but a server is full, so writes may fail.", served)
	case len(s.Verdicts) > 0:
		say("served", "%s, in spite of %s.", served, words.Count(len(s.Verdicts), "fault"))
	default:
		say("served", "%s.", served)
	}
}
