package admin

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Usage is how much of a volume has been written.
type Usage struct {
	// Used counts one copy of each unit, and leaves out a unit whose servers did not answer.
	Used int64 `json:"used_bytes"`
	// UseUnknown means that there was such a unit.
	UseUnknown bool `json:"use_unknown,omitempty"`
}

var opUsage = op[named, Usage]{"volume-usage", question}

// Usage asks a volume's servers how much they store of it.
func (c *Client) Usage(ctx context.Context, volume string) (Usage, error) {
	return do(ctx, c, opUsage, named{volume})
}

func (s *Service) usage(ctx context.Context, _ Call, n named) (u Usage, err error) {
	var v cluster.Volume
	s.manager.View(func(state *placement.State) { v, err = findVolume(state, n.Name) })
	if err == nil {
		found := s.manager.Usage(ctx, v.ID)[v.ID]
		u = Usage{Used: found.Data, UseUnknown: len(found.Units) < v.Units()}
	}
	return u, err
}
