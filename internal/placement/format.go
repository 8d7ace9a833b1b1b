package placement

import (
	"fmt"

	"causeway/internal/wire"
)

// Format is the newest version of encoded commands and snapshots. Version 2 added
// leaps and Overtake. What has neither is written as version 1, so that managers
// can be upgraded one at a time.
const Format = 2

func (c *Command) format() byte {
	if c.Overtake != 0 || c.Resume != nil && c.Resume.Leap != 0 {
		return 2
	}
	return 1
}

func (p *persistent) format() byte {
	if p.Skip != 0 || len(p.Gaps) > 0 {
		return 2
	}
	return 1
}

func encode(format byte, v any) []byte { return append([]byte{format}, wire.Marshal(v)...) }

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
