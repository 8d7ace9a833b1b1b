package wire

import "time"

// KindRemember goes from a server to each manager, before the server acknowledges writes. member/count_rounds.go has the rule.
// It needs no level: a manager that lacks it answers Denied, and by then has kept the signed count that came with the call.
const KindRemember Kind = 211

// Remember has the floors of the writes that wait.
type Remember struct {
	Floors []Floor `cbor:",omitempty"`
}

// Remembered is the answer.
type Remembered struct {
	// LogLag is how long the manager has held a floor that the log still lacks. It is zero with no leader.
	LogLag time.Duration `cbor:",omitempty"`
}
