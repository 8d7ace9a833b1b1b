package admin

import (
	"context"
	"time"

	"causeway/internal/cluster"
)

var (
	opSnapshots         = op[ofVolume, []Snapshot]{"snapshots", question}
	opCreateSnapshot    = op[NewSnapshot, Snapshot]{"create-snapshot", command}
	opDeleteSnapshot    = op[SnapshotRef, Done]{"delete-snapshot", command}
	opLockSnapshot      = op[SnapshotLock, Done]{"lock-snapshot", command}
	opSnapshotSchedule  = op[ofVolume, Schedule]{"snapshot-schedule", question}
	opScheduleSnapshots = op[scheduling, Schedule]{"schedule-snapshots", command}
)

type ofVolume struct {
	Volume string `json:"volume"`
}

// Snapshot is a volume as it was at one instant.
type Snapshot struct {
	Volume string `json:"volume"`
	// Name is empty for an attempt that failed, and is being deleted.
	Name string             `json:"name"`
	ID   cluster.SnapshotID `json:"id"`
	// State is "ready", or "deleting" until its space is free.
	State string `json:"state"`
	// Export is its NBD export, and IQN its iSCSI target. IQN is empty if the names are too long for one.
	Export string `json:"export"`
	IQN    string `json:"iqn"`
	Size   int64  `json:"size"`
	// Taken is left out if a restore found the snapshot only on the disks.
	Taken time.Time `json:"taken,omitzero"`
	// LockedSeconds is the least time for which it is still locked.
	LockedSeconds float64 `json:"locked_seconds"`
	// Periods has "hourly", "daily" or "weekly" if the schedule took it, and will delete it.
	Periods []string `json:"periods"`
	// Held is the data that no later snapshot has, nor the volume. Deleting it and all earlier ones frees the sum of theirs.
	// Own is what deleting it alone frees. Both count one copy, and leave out the units whose servers did not answer.
	Held int64 `json:"held_bytes"`
	Own  int64 `json:"own_bytes"`
	// SilentUnits counts those. LostUnits counts the others that give errors for it, as after an accepted loss.
	SilentUnits int `json:"silent_units"`
	LostUnits   int `json:"lost_units"`
	// IncompleteUnits counts those that had lost data before it was taken. It gives errors for what had not been written again by then.
	IncompleteUnits int `json:"incomplete_units,omitempty"`
	// Clones names the volumes that read from it, in the trash too. It cannot be deleted while there are any.
	Clones []string `json:"clones,omitempty"`
}

// NewSnapshot describes a snapshot to take.
type NewSnapshot struct {
	Volume string `json:"volume"`
	Name   string `json:"name"`
	// LockSeconds keeps it, and its volume, from every command for so long.
	LockSeconds float64 `json:"lock_seconds"`
}

// SnapshotRef names a snapshot. With an ID, it names no later one of that name.
type SnapshotRef struct {
	Volume string             `json:"volume"`
	Name   string             `json:"name"`
	ID     cluster.SnapshotID `json:"id"`
}

// SnapshotLock locks a snapshot for so long from now.
type SnapshotLock struct {
	SnapshotRef
	LockSeconds float64 `json:"lock_seconds"`
}

// Retention is how many snapshots of each period a volume's schedule keeps, and how long it locks each. All zero means no schedule.
type Retention struct {
	Volume      string  `json:"volume"`
	Hourly      int     `json:"hourly"`
	Daily       int     `json:"daily"`
	Weekly      int     `json:"weekly"`
	LockSeconds float64 `json:"lock_seconds"`
}

// Schedule is a Retention, and how it has fared.
type Schedule struct {
	Retention
	// Last is when it last took a snapshot, and Missed counts those that it never took.
	Last   time.Time `json:"last,omitzero"`
	Missed int       `json:"missed"`
	// Overdue is why the snapshot that is due has not been taken.
	Overdue string `json:"overdue,omitempty"`
}

// Snapshots returns a volume's snapshots, oldest first.
func (c *Client) Snapshots(ctx context.Context, volume string) ([]Snapshot, error) {
	return do(ctx, c, opSnapshots, ofVolume{volume})
}

// CreateSnapshot returns once every gateway can serve the snapshot. It has every write that was acknowledged before the call.
func (c *Client) CreateSnapshot(ctx context.Context, s NewSnapshot) (Snapshot, error) {
	return do(ctx, c, opCreateSnapshot, s)
}

// DeleteSnapshot destroys a snapshot that is not locked, even if it is open. Its space is freed in the background.
func (c *Client) DeleteSnapshot(ctx context.Context, s SnapshotRef) (Done, error) {
	return do(ctx, c, opDeleteSnapshot, s)
}

// LockSnapshot locks a snapshot, or lengthens its lock. Nothing shortens one.
func (c *Client) LockSnapshot(ctx context.Context, l SnapshotLock) (Done, error) {
	return do(ctx, c, opLockSnapshot, l)
}

// SnapshotSchedule returns a volume's schedule.
func (c *Client) SnapshotSchedule(ctx context.Context, volume string) (Schedule, error) {
	return do(ctx, c, opSnapshotSchedule, ofVolume{volume})
}

// ScheduleSnapshots replaces a volume's schedule. One that keeps fewer deletes the rest, but none at all keeps them.
func (c *Client) ScheduleSnapshots(ctx context.Context, r Retention) (Schedule, error) {
	return do(ctx, c, opScheduleSnapshots, scheduling{Retention: r})
}
