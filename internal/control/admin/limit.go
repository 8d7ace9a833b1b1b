package admin

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var opSetLimit = op[newLimit, Volume]{"set-limit", command}

// Limit caps the reads and writes of a volume and its snapshots, at all gateways together.
type Limit struct {
	// Client, unless empty, is the only identity that it caps. A certificate's name stands for all its tags together.
	Client string `json:"client,omitempty"`
	// Rate is bytes a second, and IOPS requests a second. Zero caps nothing, so setting neither removes the limit.
	Rate int64 `json:"bytes_per_second,omitempty"`
	IOPS int64 `json:"iops,omitempty"`
}

type newLimit struct {
	Name string `json:"name"`
	Limit
}

// SetLimit replaces the limit of a volume, or of one of its clients.
func (c *Client) SetLimit(ctx context.Context, name string, l Limit) (Volume, error) {
	return do(ctx, c, opSetLimit, newLimit{name, l})
}

func (s *Service) setLimit(ctx context.Context, c Call, l newLimit) (Volume, error) {
	return s.commitVolume(ctx, c, placement.Command{SetLimit: &placement.SetLimit{Name: l.Name, Limit: cluster.Limit(l.Limit)}})
}

func limitsOf(v *cluster.Volume) (limits []Limit) {
	for _, l := range v.Limits {
		limits = append(limits, Limit(l))
	}
	return limits
}
