package wire

import (
	"time"

	"causeway/internal/cluster"
)

// CopyStall is a copy that its primary should be filling, and how long that has made no progress.
type CopyStall struct {
	Unit cluster.UnitID
	To   cluster.NodeID
	For  time.Duration
}
