package cluster

import "fmt"

// Level names all that a cluster's processes may send and store: calls, fields, log commands and files. It is kept in the log.
// A process accepts all that it understands, and sends or stores only what the cluster's level allows. So
// processes of two releases work together, and the newer can be downgraded until `upgrade finish` raises the level.
type Level uint8

const (
	// FirstLevel is that of the first release that can run beside another. Earlier logs are raised to it by their first new leader.
	FirstLevel Level = 6
	// NewestLevel is this release's own.
	NewestLevel Level = 9
	// OldestLevel is the lowest at which this release can run a cluster.
	OldestLevel = max(FirstLevel, NewestLevel-1)
	// OldestAttachLevel is the lowest that a gateway accepts from an attach, which cannot restart while it is mounted.
	OldestAttachLevel = max(FirstLevel, NewestLevel-4)
)

// Release is what a process runs.
type Release struct {
	// Version is only ever shown to people.
	Version string `json:"version"`
	// Oldest and Newest are the levels that it supports. They are zero for a release from before levels.
	Oldest Level `json:"oldest_level"`
	Newest Level `json:"newest_level"`
}

// ThisRelease returns the running program's.
func ThisRelease(version string) Release {
	const longest = 64 // it must fit in a greeting
	return Release{version[:min(len(version), longest)], OldestLevel, NewestLevel}
}

// Supports reports whether the release can run at a level.
func (r Release) Supports(l Level) bool { return r.Oldest <= l && l <= r.Newest }

// Meets reports whether two releases have a level in common.
func (r Release) Meets(other Release) bool {
	return max(r.Oldest, other.Oldest) <= min(r.Newest, other.Newest)
}

func (r Release) String() string {
	switch {
	case r.Newest == 0:
		return "a release from before levels"
	case r.Oldest == r.Newest:
		return fmt.Sprintf("%q (level %d)", r.Version, r.Newest)
	}
	return fmt.Sprintf("%q (levels %d to %d)", r.Version, r.Oldest, r.Newest)
}

// CheckLevel returns the refusal, if any, of a node that runs this release in a cluster at a level.
func (r Release) CheckLevel(node string, l Level) error {
	switch {
	case r.Supports(l):
		return nil
	case l < BaysLevel && ProcessOf(node) != node:
		return fmt.Errorf("%s is on a listed disk, which needs level %d, and the cluster is at level %d: run `causeway upgrade finish` first", node, BaysLevel, l)
	case r.Newest < l:
		return fmt.Errorf("%s runs %v, and the cluster is at level %d: install the release that the others run", node, r, l)
	}
	return fmt.Errorf("%s runs %v, and the cluster is at level %d: put its last release back, and follow `causeway upgrade status`", node, r, l)
}
