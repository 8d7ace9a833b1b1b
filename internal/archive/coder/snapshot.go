package coder

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"causeway/internal/archive/code"
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// leastMapped is how many rows are mapped at a time. That doubles for as long as they are empty.
const leastMapped = 128

// snapshotRows reads one set's rows from the snapshot.
type snapshotRows struct {
	Snapshot
	window  *window
	purpose wire.Purpose
	archive cluster.ArchiveOrigin
	// first is the set's offset in the volume.
	first int64

	// mapped has the chunks of the rows from mappedFrom on.
	mapped     []bool
	mappedFrom int
}

// rows returns how many of the set's rows the volume reaches.
func (s *snapshotRows) rows() int {
	rowSize := s.archive.Code.RowSize()
	return int(min((s.archive.Size-s.first+rowSize-1)/rowSize, cluster.SetRows))
}

func (s *snapshotRows) offset(row int) int64 { return s.first + int64(row)*s.archive.Code.RowSize() }

// stored reports which of a row's chunks may have data. One goroutine asks, for rising rows.
func (s *snapshotRows) stored(row int) ([]bool, wire.Code) {
	k := s.archive.Code.Data()
	if (row-s.mappedFrom)*k >= len(s.mapped) {
		count := leastMapped
		if !slices.Contains(s.mapped, true) {
			count = max(count, 2*len(s.mapped)/k)
		}
		count = min(count, s.rows()-row)
		chunks, outcome := s.Stored(s.offset(row), min(s.offset(row+count), s.archive.Size)-s.offset(row))
		if outcome != wire.OK {
			return nil, outcome
		}
		s.mapped, s.mappedFrom = append(chunks, make([]bool, count*k-len(chunks))...), row
	}
	return s.mapped[(row-s.mappedFrom)*k:][:k], wire.OK
}

// chunks has one for each of a row's shards. An empty one stands for zeros.
type chunks []buf.Buf

func (cs chunks) release() {
	for _, c := range cs {
		c.Release()
	}
}

// of returns a shard's bytes, which must not be changed.
func (cs chunks) of(shard int) []byte {
	if len(cs[shard].B) == 0 {
		return code.Zeros
	}
	return cs[shard].B
}

// addParity takes a row's data.
func (cs chunks) addParity() error {
	shards := make([][]byte, len(cs))
	for i := range cs {
		if i >= len(cs)-cluster.Parity {
			cs[i] = buf.Get(cluster.ChunkSize)
		}
		shards[i] = cs.of(i)
	}
	return code.Encode(shards)
}

// readData returns a row without its parity. With no map, it reads every chunk.
func (s *snapshotRows) readData(ctx context.Context, row int, stored []bool) (chunks, error) {
	cs := make(chunks, s.archive.Code.Shards())
	var reads errgroup.Group
	for i := range s.archive.Code.Data() {
		offset := s.offset(row) + int64(i)*cluster.ChunkSize
		if offset < s.archive.Size && (stored == nil || stored[i]) {
			reads.Go(func() (err error) {
				cs[i], err = s.readChunk(ctx, offset)
				return err
			})
		}
	}
	if err := reads.Wait(); err != nil {
		cs.release()
		return nil, err
	}
	return cs, nil
}

// readChunk pads the volume's last with zeros.
func (s *snapshotRows) readChunk(ctx context.Context, offset int64) (buf.Buf, error) {
	crossing := s.window.enter(ctx)
	data, timed, outcome := s.Read(offset, min(cluster.ChunkSize, s.archive.Size-offset))
	if len(data.B) < cluster.ChunkSize {
		timed = wire.Timed{}
	}
	crossing.end(timed, s.purpose)
	if outcome != wire.OK {
		return buf.Buf{}, outcome
	}
	if len(data.B) == cluster.ChunkSize {
		return data, nil
	}
	defer data.Release()
	padded := buf.Get(cluster.ChunkSize)
	clear(padded.B[copy(padded.B, data.B):])
	return padded, nil
}

// readRow returns a row with its parity.
func (s *snapshotRows) readRow(ctx context.Context, row int, stored []bool) (chunks, error) {
	cs, err := s.readData(ctx, row, stored)
	if err != nil {
		return nil, err
	}
	if err := cs.addParity(); err != nil {
		cs.release()
		return nil, err
	}
	return cs, nil
}
