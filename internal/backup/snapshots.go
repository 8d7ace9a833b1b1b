package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Create deletes the snapshots that were taken for its place, and no others. A name cannot show which those are, since a
// place may be a copy of another. So each backup draws a series of its own, and the place has a claim, an empty object,
// for each snapshot. That is stored before the snapshot is taken, and outlasts the deletion of its backup.

func snapshotPrefix(series string) string { return "backup-" + series + "-" }

// fresh reports whether a backup took its own snapshot, and so has later data than all that began before it.
func (b Backup) fresh() bool { return b.Snapshot.Name == snapshotPrefix(b.record.Series)+b.ID }

func (c *creation) claimsDir() string {
	return fmt.Sprintf("%s/snapshots/%s-%d", c.volume, c.origin.Cluster, c.origin.VolumeID)
}

func (c *creation) take(ctx context.Context, name string) (Snapshot, error) {
	if err := c.put(ctx, c.claimsDir()+"/"+name, nil); err != nil {
		return Snapshot{}, err
	}
	return c.source.Take(ctx, name)
}

// took reports whether a snapshot was taken for this place. Earlier releases stored no claims, and kept to one series.
func (c *creation) took(s Snapshot) bool {
	_, claimed := c.claims[s.Name]
	return claimed || slices.ContainsFunc(c.backups, func(b Backup) bool {
		return b.Origin == c.origin && strings.HasPrefix(s.Name, snapshotPrefix(b.record.Series))
	})
}

// dropSuperseded deletes the snapshots that were taken for this place before a backup's, and the claims that earlier runs left.
func (c *creation) dropSuperseded(ctx context.Context, done Backup) {
	for _, s := range c.snapshots {
		needed := slices.ContainsFunc(c.usable(Unfinished), func(other Backup) bool {
			isBase := func(b Backup) bool { return b.ID == other.Base && b.Snapshot.is(s) }
			fuller := other.Base == "" && done.Base != ""
			goesOn := other.Snapshot.ID > done.Snapshot.ID || fuller || other.ID == c.unreadable
			return goesOn && (other.Snapshot.is(s) || slices.ContainsFunc(c.backups, isBase))
		})
		if c.took(s) && s.ID < done.Snapshot.ID && !needed {
			c.drop(ctx, s)
		}
	}
	for name := range c.claims {
		parts := claimName.FindStringSubmatch(name)
		earlier := parts != nil && numberOf(parts[1]) < done.number()
		if earlier && !slices.ContainsFunc(c.snapshots, func(s Snapshot) bool { return s.Name == name }) {
			c.disclaim(ctx, name)
		}
	}
}

func (c *creation) drop(ctx context.Context, s Snapshot) {
	if err := c.source.Drop(ctx, s); err != nil {
		c.Notef("No backup needs snapshot %s any more, but it stays: %v.", s.Name, err)
		return
	}
	c.disclaim(ctx, s.Name)
}

// disclaim may fail unseen: a claim to no snapshot does no harm, and the next backup tries again.
func (c *creation) disclaim(ctx context.Context, name string) {
	_ = c.remove(ctx, c.claimsDir()+"/"+name)
}
