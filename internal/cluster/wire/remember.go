package wire

import "time"

// KindRemember goes from a server to each manager, to leave a signed count there. member/count_rounds.go has the rule.
const KindRemember Kind = 211

// Remember has floors only from a server of the last release that has yet to hear of level 8.
type Remember struct {
	Floors []Floor `cbor:",omitempty"`
}

// Remembered is the answer.
type Remembered struct {
	// LogLag is how long the manager has held a floor that the log still lacks. It is zero with no leader.
	LogLag time.Duration `cbor:",omitempty"`
}
