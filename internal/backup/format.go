package backup

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"time"

	"github.com/zeebo/xxh3"

	"causeway/internal/cluster"
)

// FormatVersion is the newest version of the records, and so of all that they lead to.
// Only an encrypted backup needs it. A plain one has plainVersion, which earlier releases can restore.
const FormatVersion, plainVersion = 2, 1

const (
	segmentSize = 1 << 30
	packSize    = 8 << 20 // of data, at most

	begunSuffix    = ".begun"
	manifestSuffix = ".manifest"
	proposalSuffix = ".proposal"
	indexSuffix    = ".index"
	packSuffix     = ".pack"
)

var (
	backupID     = regexp.MustCompile(`^\d{8}-[0-9a-f]{8}$`)
	partialName  = regexp.MustCompile(`^(\d{8}-[0-9a-f]{8})(?:\.begun|\.manifest|-[0-9a-f]{8}\.proposal)\.\d+\.partial$`)
	recordName   = regexp.MustCompile(`^(\d{8}-[0-9a-f]{8})\.(?:begun|manifest)$`)
	proposalName = regexp.MustCompile(`^(\d{8}-[0-9a-f]{8})-[0-9a-f]{8}\.proposal$`)
	claimName    = regexp.MustCompile(`^backup-[0-9a-f]{8}-(\d{8}-[0-9a-f]{8})$`)
	objectName   = regexp.MustCompile(`^(\d{8}-[0-9a-f]{8})(?:-\d+)?-([0-9a-f]{32})\.(?:index|pack)(?:\.\d+\.partial)?$`)
)

// Origin tells apart the volumes that have had one name, in any cluster.
type Origin struct {
	Cluster  string           `json:"cluster"`
	VolumeID cluster.VolumeID `json:"volume_id"`
}

// Shape is all that a restore needs of a volume besides its size and its data.
type Shape struct {
	UnitSize    int64    `json:"unit_size"`
	Stripe      int64    `json:"stripe"`
	StripeWidth int      `json:"stripe_width"`
	Copies      int      `json:"copies"`
	Shared      bool     `json:"shared"`
	Readers     []string `json:"readers,omitempty"`
	Writers     []string `json:"writers,omitempty"`
	Limits      []Limit  `json:"limits,omitempty"`
	Schedule    Schedule `json:"schedule,omitzero"`
}

// Limit caps the requests of a volume, or of one of its clients.
type Limit struct {
	Client string `json:"client,omitempty"`
	Rate   int64  `json:"bytes_per_second,omitempty"`
	IOPS   int64  `json:"iops,omitempty"`
}

// Schedule is how many snapshots of each period a volume keeps, and how long it locks each.
type Schedule struct {
	Hourly      int     `json:"hourly"`
	Daily       int     `json:"daily"`
	Weekly      int     `json:"weekly"`
	LockSeconds float64 `json:"lock_seconds"`
}

// Snapshot is the instant that a backup has.
type Snapshot struct {
	Name  string             `json:"name"`
	ID    cluster.SnapshotID `json:"id"`
	Size  int64              `json:"size"`
	Taken time.Time          `json:"taken,omitzero"`
}

// is compares times too, since rival histories of one cluster may each issue an ID.
func (s Snapshot) is(o Snapshot) bool {
	return s.ID == o.ID && s.Name == o.Name && s.Size == o.Size && s.Taken.Equal(o.Taken)
}

// Description says what a backup is of.
type Description struct {
	// ID is a number above all that its volume's name had in the place, and then a random part.
	ID     string `json:"id"`
	Volume string `json:"volume"`
	Origin
	Snapshot Snapshot `json:"snapshot"`
	Shape
	// Base is the ID of the backup whose objects it may share. That one need not exist any more.
	Base string `json:"base,omitempty"`
	// Recipients are the public keys that its packs are encrypted to, sorted. A plain backup has none.
	Recipients []string `json:"recipients,omitempty"`
}

// record is a manifest, or a begun record, whose indexes are those of its base.
type record struct {
	Version int `json:"version"`
	Description
	// Series is in the name of the snapshot, if that was taken for this backup.
	Series string `json:"series"`
	// Follows is the last backup that was whole when this one began, unless that is its base. So the loss of that one's manifest shows.
	Follows string `json:"follows,omitempty"`
	// History counts how often its cluster has been found to have gone back. Snapshots' IDs rise only within one history.
	History int `json:"history,omitempty"`
	// Unordered has the IDs of the backups that were there when it began, and may be either older or newer.
	Unordered []string `json:"unordered,omitempty"`
	// Data counts the bytes that are not zero, in whole blocks. Added is the size of its own packs.
	Data  int64 `json:"data_bytes"`
	Added int64 `json:"added_bytes"`
	// Indexes names the index of each segment that has data, by the segment's number.
	Indexes map[int64]string `json:"indexes"`
}

// index lists a segment's packs. No two extents overlap, and what none covers is zeros.
type index []pack

type pack struct {
	Name string `json:"name"`
	// Size is the object's. If that is encrypted, Plain is the size of the data that it decrypts to.
	Size    int64    `json:"size"`
	Plain   int64    `json:"plain_size,omitempty"`
	Extents []extent `json:"extents"`
}

func (p pack) sealed() bool { return p.Plain != 0 }

// dataSize is the size of the bytes that the extents lie in.
func (p pack) dataSize() int64 { return cmp.Or(p.Plain, p.Size) }

func (p pack) hasValidSizes() bool {
	return 0 < p.dataSize() && p.dataSize() <= packSize && p.dataSize() <= p.Size && p.Size <= packSize+maxSealing
}

// extent is a range of the volume, whose bytes begin At that place in a pack.
type extent struct {
	Range
	At int64 `json:"at"`
}

func (e extent) in(pack []byte) []byte { return pack[e.At : e.At+e.Length] }

func (p pack) ranges() (all Ranges) {
	for _, e := range p.Extents {
		all = all.Append(e.Range)
	}
	return all
}

func (x index) ranges() Ranges {
	var all []Range
	for _, p := range x {
		all = append(all, p.ranges()...)
	}
	return union(all)
}

var (
	errChecksum = errors.New("it does not match its checksum")
	errLater    = errors.New("a later release wrote it")
	errInvalid  = errors.New("it does not follow the format")
)

// checksum finds damage. A volume's writer could make two alike on purpose, so it alone never shows that two objects are the same.
func checksum(data []byte) string { return fmt.Sprintf("%x", xxh3.Hash128(data).Bytes()) }

func indexName(maker string, data []byte) string { return maker + "-" + checksum(data) + indexSuffix }

func packName(maker string, offset int64, data []byte) string {
	return fmt.Sprintf("%s-%d-%s%s", maker, offset, checksum(data), packSuffix)
}

// splitName returns the backup that made an object, and its checksum. Both results are empty for any other name.
func splitName(name string) (maker, sum string) {
	parts := objectName.FindStringSubmatch(name)
	if parts == nil {
		return "", ""
	}
	return parts[1], parts[2]
}

func matches(name string, data []byte) bool {
	_, sum := splitName(name)
	return sum == checksum(data)
}

func (r *record) encode() ([]byte, error) {
	body, err := json.Marshal(r)
	return fmt.Appendf(body, "\n%s\n", checksum(body)), err
}

func decodeRecord(data []byte) (*record, error) {
	body, sum, _ := bytes.Cut(data, []byte("\n"))
	if string(sum) != checksum(body)+"\n" {
		return nil, errChecksum
	}
	r := new(record)
	err := json.Unmarshal(body, r) // it goes on past a field of another type, so the version is known
	if r.Version > FormatVersion {
		return nil, fmt.Errorf("%w, in format %d, and this one knows %d", errLater, r.Version, FormatVersion)
	}
	if err != nil || r.Version < 1 || r.Snapshot.Size <= 0 {
		return nil, errInvalid
	}
	for segment, name := range r.Indexes {
		if segment < 0 || segment >= segments(r.Snapshot.Size) || !objectName.MatchString(name) {
			return nil, errInvalid
		}
	}
	return r, nil
}

func decodeIndex(data []byte, segment int64) (index, error) {
	var x index
	if json.Unmarshal(data, &x) != nil {
		return nil, errInvalid
	}
	var total int64
	for _, p := range x {
		if !objectName.MatchString(p.Name) || !p.hasValidSizes() {
			return nil, errInvalid
		}
		from := segment * segmentSize
		for _, e := range p.Extents {
			inPack := e.Length > 0 && e.At >= 0 && e.At <= p.dataSize()-e.Length
			inSegment := e.Offset >= from && e.Offset <= (segment+1)*segmentSize-e.Length
			if !inPack || !inSegment {
				return nil, errInvalid
			}
			from, total = e.end(), total+e.Length
		}
	}
	if total != x.ranges().bytes() { // some overlap
		return nil, errInvalid
	}
	return x, nil
}

func segments(size int64) int64 { return (size + segmentSize - 1) / segmentSize }

func segmentRange(segment, size int64) Range {
	return Range{segment * segmentSize, min(segmentSize, size-segment*segmentSize)}
}
