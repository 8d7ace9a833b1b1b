package admin

import (
	"context"
	"math"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var (
	opArchivePolicy    = op[ofVolume, ArchivePolicy]{"archive-policy", question}
	opSetArchivePolicy = op[NewArchivePolicy, ArchivePolicy]{"set-archive-policy", command}
)

// NewArchivePolicy has a volume archived by itself, in place of its copies.
type NewArchivePolicy struct {
	Volume string `json:"volume"`
	// AfterSeconds is how long it must have been left alone, with less than 1% of its data written. Zero ends the policy.
	AfterSeconds float64 `json:"after_seconds"`
}

// ArchivePolicy is a volume's.
type ArchivePolicy struct {
	NewArchivePolicy
	// Waits says why it does nothing now, as of the leader's last look.
	Waits string `json:"waits,omitempty"`
}

// ArchivePolicy says when a volume is archived by itself.
func (c *Client) ArchivePolicy(ctx context.Context, volume string) (ArchivePolicy, error) {
	return do(ctx, c, opArchivePolicy, ofVolume{volume})
}

// SetArchivePolicy replaces that.
func (c *Client) SetArchivePolicy(ctx context.Context, n NewArchivePolicy) (ArchivePolicy, error) {
	return do(ctx, c, opSetArchivePolicy, n)
}

func (s *Service) describePolicy(name string) (_ ArchivePolicy, err error) {
	var v cluster.Volume
	s.manager.View(func(state *placement.State) { v, err = findVolume(state, name) })
	return ArchivePolicy{NewArchivePolicy{v.Name, v.ArchiveAfter.Seconds()}, s.manager.PolicyWaits(&v)}, err
}

func (s *Service) setArchivePolicy(ctx context.Context, c Call, n NewArchivePolicy) (_ ArchivePolicy, err error) {
	if first, found := s.answered(c); found {
		return ArchivePolicy{NewArchivePolicy: n}, first.Err
	}
	var v cluster.Volume
	s.manager.View(func(state *placement.State) {
		if v, err = findVolume(state, n.Volume); err == nil && state.Level() < cluster.SheddingLevel { // no earlier entry may have the field
			err = errorf(Refused, "%v", placement.ErrNoShedding)
		}
	})
	if err != nil {
		return ArchivePolicy{}, err
	}
	inRange := min(max(n.AfterSeconds, -1), placement.MostArchiveAfter.Seconds()+1) // a plain conversion might wrap round
	policy := &placement.ArchivePolicy{Volume: v.ID, After: time.Duration(math.Ceil(inRange)) * time.Second}
	_, err = s.commit(ctx, c, placement.Command{Archive: &placement.ArchiveCommand{Policy: policy}})
	return ArchivePolicy{NewArchivePolicy: n}, err
}
