package placement

import (
	"errors"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// ActionArchivePolicy sets or ends a volume's. manager/archive_policy.go carries it out.
const ActionArchivePolicy Action = "archive-policy"

// The bounds of an ArchivePolicy's After. The least refuses a number whose unit is wrong.
const LeastArchiveAfter, MostArchiveAfter = time.Minute, 3650 * 24 * time.Hour

// ArchivePolicy replaces a volume's ArchiveAfter.
type ArchivePolicy struct {
	Volume cluster.VolumeID
	After  time.Duration
}

func (t *txn) setArchivePolicy(c *ArchivePolicy) error {
	v := t.volumes[c.Volume]
	switch {
	case v == nil || v.Trash != nil:
		return ErrVolumeGone
	case c.After != 0 && (c.After < LeastArchiveAfter || c.After > MostArchiveAfter):
		return errors.New("a policy waits from 1m to 3650d before it archives: give a time such as 30d")
	case c.After == v.ArchiveAfter:
		t.result.Volume = v.Volume
		return nil
	}
	f := fact.Fact{Kind: fact.ArchivePolicySet, Duration: c.After}
	if v.ArchiveAfter = c.After; c.After == 0 {
		f.Kind = fact.ArchivePolicyEnded
	}
	t.decideVolume(v, ActionArchivePolicy, f)
	return nil
}
