package admin

import (
	"context"
	"time"

	"causeway/internal/cluster"
)

var (
	opArchives        = op[ofVolume, []Archive]{"archives", question}
	opArchiveSets     = op[ArchiveRef, []ArchiveSet]{"archive-sets", question}
	opPlanArchive     = op[NewArchive, ArchivePlan]{"plan-archive", question}
	opCreateArchive   = op[NewArchive, Archive]{"create-archive", command}
	opVerifyArchive   = op[verifying, Verification]{"verify-archive", command}
	opDeleteArchive   = op[archiveDeletion, Done]{"delete-archive", command}
	opUndeleteArchive = op[ArchiveRef, Done]{"undelete-archive", command}
)

// The states of an Archive.
const (
	ArchiveEncoding = "encoding"
	ArchiveReady    = "ready"
	ArchiveFailed   = "failed"
	ArchiveDeleted  = "deleted"
)

// Archive is an erasure-coded copy of one snapshot.
type Archive struct {
	Volume string `json:"volume"`
	Name   string `json:"name"`
	// State is "encoding", "ready", "failed", or "deleted" while it or its volume is in the trash.
	State string `json:"state"`
	// Export is its NBD export, and IQN its iSCSI target, while it is ready.
	Export string `json:"export,omitempty"`
	IQN    string `json:"iqn,omitempty"`
	// Code is "8+3" or "6+3".
	Code string `json:"code"`
	// Snapshot names the one that it is of, which may since have been deleted. Size and Taken are that one's.
	Snapshot string    `json:"snapshot"`
	Size     int64     `json:"size"`
	Taken    time.Time `json:"taken,omitzero"`
	// Data is what it has of the volume, and Stored what all its shards take. They are estimates until it is encoded.
	Data   int64 `json:"data_bytes"`
	Stored int64 `json:"stored_bytes"`
	// Encoded and then Compared count up to Data, while it is encoding.
	Encoded  int64 `json:"encoded_bytes"`
	Compared int64 `json:"compared_bytes"`
	// VolumeDamaged means that the volume has lost data, or waits for a loss to be accepted. A clone of the archive gets back what that has.
	VolumeDamaged bool `json:"volume_damaged,omitempty"`
	// Verified is when every shard was last read by a gateway, and found right. The servers' scrubs do not change it.
	Verified time.Time `json:"verified,omitzero"`
	ArchiveHealth
	// Waits says what holds its encoding or its repair back, if anything does.
	Waits string `json:"waits,omitempty"`
	// KeptSeconds is the least time for which it stays in the trash. It is left out if only a command destroys it.
	KeptSeconds *float64 `json:"kept_seconds,omitempty"`
	// Clones names the volumes that read from it, in the trash too. It cannot be deleted while there are any.
	Clones []string `json:"clones,omitempty"`
}

// ArchiveHealth goes by the servers' latest reports. A shard counts only if its server has reported lately.
type ArchiveHealth struct {
	// Spare is how many more disks it is sure to survive the loss of. Below zero, part of it may not be readable now.
	Spare int `json:"spare"`
	// Sets counts its sets of shards, and UnreadableSets those with too few in reach.
	Sets           int `json:"sets"`
	UnreadableSets int `json:"unreadable_sets"`
	// Of its Shards, some are on servers that are Away, some are Lost and must be built again, and some are Damaged by bad blocks.
	Shards  int `json:"shards"`
	Away    int `json:"away_shards"`
	Lost    int `json:"lost_shards"`
	Damaged int `json:"damaged_shards"`
	Moving  int `json:"moving_shards"`
	// Servers names those with the shards that are not whole.
	Servers []string `json:"troubled_servers,omitempty"`
}

// ArchiveSet is the shards that cover one range of an archive.
type ArchiveSet struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
	// Spare is as in ArchiveHealth.
	Spare int `json:"spare"`
	// Shards has the data first, and then three of parity.
	Shards []Shard `json:"shards"`
}

// Shard is one of a set's.
type Shard struct {
	// Server is empty if a restore found none.
	Server string `json:"server"`
	// State is "whole", "damaged" by bad blocks, "lacking" until its server has built it, "away" with its server, or "gone" with its disk.
	State    string `json:"state"`
	MovingTo string `json:"moving_to,omitempty"`
}

// NewArchive describes an archive to make.
type NewArchive struct {
	Volume string `json:"volume"`
	// Snapshot defaults to a new one.
	Snapshot string `json:"snapshot"`
	// Code is "8+3" or "6+3". It defaults to the first of those that the racks allow.
	Code string `json:"code"`
	// KeepCopies must be true: the volume keeps its replicated blocks.
	KeepCopies bool `json:"keep_copies"`
}

// ArchivePlan is what an archive would take.
type ArchivePlan struct {
	Volume string `json:"volume"`
	// Snapshot is empty if one would be taken.
	Snapshot string    `json:"snapshot"`
	Taken    time.Time `json:"taken,omitzero"`
	Code     string    `json:"code"`
	// Data is the most that the snapshot stores. Needs is an estimate. Before level 9 it is low for data that is scattered in small pieces.
	Data  int64 `json:"data_bytes"`
	Needs int64 `json:"needs_bytes"`
	Frees int64 `json:"frees_bytes"`
	// Servers counts those that would have shards, and Racks theirs. MostInRack is the most shards of one set in any rack.
	Servers    int `json:"servers"`
	Racks      int `json:"racks"`
	MostInRack int `json:"most_in_rack"`
}

// ArchiveRef names an archive. With no Name, that is the volume's one that is not in the trash, or to undelete, the last one deleted.
type ArchiveRef struct {
	Volume string `json:"volume"`
	Name   string `json:"name"`
}

type archiveDeletion struct {
	ArchiveRef
	// Now destroys it, instead of keeping it in the trash.
	Now bool `json:"now"`
}

type verifying struct {
	ArchiveRef
	// Run is any text. Repeat the call with the same one, at least every 30 seconds, until the answer is done.
	Run string `json:"run"`
}

// Verification is what the reading of all an archive's shards has found.
type Verification struct {
	Done bool `json:"done"`
	// Sound means that it is done, and that every shard was read and is right.
	Sound bool `json:"sound"`
	// Read counts up to Total, in bytes of data.
	Read  int64 `json:"read_bytes"`
	Total int64 `json:"total_bytes"`
	// UnreadShards could not be read, and BadBlocks failed their checksums. Both are repaired from the other shards.
	UnreadShards int `json:"unread_shards"`
	BadBlocks    int `json:"bad_blocks"`
	// LostRows could not be decoded, and in WrongRows the parity does not fit the data. A row has 6 or 8 MiB of the volume.
	LostRows  int `json:"lost_rows"`
	WrongRows int `json:"wrong_rows"`
	// UnreadSets were given up, for Cause.
	UnreadSets int    `json:"unread_sets"`
	Cause      string `json:"cause,omitempty"`
}

// Archives returns a volume's archives, or with no name every volume's.
func (c *Client) Archives(ctx context.Context, volume string) ([]Archive, error) {
	return do(ctx, c, opArchives, ofVolume{volume})
}

// ArchiveSets says where each of an archive's shards is.
func (c *Client) ArchiveSets(ctx context.Context, ref ArchiveRef) ([]ArchiveSet, error) {
	return do(ctx, c, opArchiveSets, ref)
}

// PlanArchive changes nothing, and refuses what CreateArchive would.
func (c *Client) PlanArchive(ctx context.Context, n NewArchive) (ArchivePlan, error) {
	return do(ctx, c, opPlanArchive, n)
}

// CreateArchive returns once the encoding has begun. The cluster goes on with it by itself.
func (c *Client) CreateArchive(ctx context.Context, n NewArchive) (Archive, error) {
	return do(ctx, c, opCreateArchive, n)
}

// VerifyArchive reads every shard from its disk, and checks the parity. A new leader begins it again.
func (c *Client) VerifyArchive(ctx context.Context, ref ArchiveRef, progress func(Verification)) (Verification, error) {
	for run := cluster.FormatID(cluster.NewNonce()); ; {
		v, err := do(ctx, c, opVerifyArchive, verifying{ref, run})
		if err != nil || v.Done {
			return v, err
		}
		progress(v)
	}
}

// DeleteArchive puts an archive in the trash. With now, or if it is not ready, that destroys it.
func (c *Client) DeleteArchive(ctx context.Context, ref ArchiveRef, now bool) (Done, error) {
	return do(ctx, c, opDeleteArchive, archiveDeletion{ref, now})
}

// UndeleteArchive brings one back from the trash.
func (c *Client) UndeleteArchive(ctx context.Context, ref ArchiveRef) (Done, error) {
	return do(ctx, c, opUndeleteArchive, ref)
}
