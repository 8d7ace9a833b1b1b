package admin

import (
	"bytes"
	"encoding/json"

	"causeway/internal/control/placement"
)

// A command is judged only once it is in every manager's log, and its refusal may quote it. So
// what no command could use is turned away first.
const (
	maxText = 2048
	// maxObjects leaves space for a risk for each unit.
	maxObjects = placement.MaxUnits + 1
)

// checkBounds leaves malformed arguments to their decoder.
func checkBounds(op string, args []byte) error {
	decoder, objects := json.NewDecoder(bytes.NewReader(args)), 0
	decoder.UseNumber() // or one that is out of range would end the check
	for {
		token, err := decoder.Token()
		if err != nil {
			return nil //nolint:nilerr // the end, or a mistake that the decoder words better
		}
		if number, ok := token.(json.Number); ok {
			token = number.String()
		}
		if text, ok := token.(string); ok && len(text) > maxText {
			return errorf(Invalid, "%s takes no text of over %d bytes, and was given %.40q...", op, maxText, text)
		}
		if token == json.Delim('{') || token == nil {
			objects++
		}
		if objects > maxObjects {
			return errorf(Invalid, "%s was given more items than a cluster has units", op)
		}
	}
}
