package gateway

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// Bases implements frontend.Versioned.
func (e *export) Bases() (bases []frontend.Base) {
	for _, s := range e.earlier {
		bases = append(bases, frontend.Base{Name: s.Name, ID: uint64(s.ID), Size: s.Size})
	}
	return bases
}

// since returns the body of a unit's Map. A unit that the volume has gained after the base is compared with nothing.
func (j *job) since(unit int) buf.Buf {
	base, then := j.req.Since, j.e.volume
	if base == nil {
		return buf.Buf{}
	}
	then.Size = base.Size
	if unit >= then.Units() {
		return buf.Buf{B: wire.AppendSince(nil, 0)}
	}
	return buf.Buf{B: wire.AppendSince(nil, cluster.SnapshotID(base.ID))}
}
