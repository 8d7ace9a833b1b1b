package placement

import (
	"fmt"

	"causeway/internal/cluster/wire"
)

// Format is the version of the commands and snapshots that are written. Earlier
// ones are read as they are: 2 added gaps and Overtake, 3 owners and the trash,
// and 4 tags, outdated clients and the rule that a move keeps the last good copy.
const Format = 4

func encode(v any) []byte { return append([]byte{Format}, wire.Marshal(v)...) }

func decode(what string, b []byte, v any) error {
	if len(b) == 0 {
		return fmt.Errorf("empty %s", what)
	}
	if b[0] < 1 || b[0] > Format {
		return fmt.Errorf("%s has format %d and this build reads formats up to %d: run the release that wrote it", what, b[0], Format)
	}
	if err := wire.Unmarshal(b[1:], v); err != nil {
		return fmt.Errorf("damaged %s: %w", what, err)
	}
	return nil
}
