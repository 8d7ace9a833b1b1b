package snapshots

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

// The only copy then has the very bytes of the stale one, and no checksum to refute them.
func TestAStaleCopyDoesNotUndoADroppedWriteWhoseChecksumIsErased(t *testing.T) {
	const at = 15*sim.MiB + block
	for name, c := range map[string]struct {
		merges           bool
		written, earlier byte
	}{"a client's": {false, 'z', 'y'}, "a client's after a merge": {true, 'z', 'y'}, "a merge's": {true, 'y', '1'}} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
				o := &operator{Story: s}
				writer := s.Connect("w1", "g1")
				snapshot, _ := crowdOutWith(o, writer)
				s.Must(s.Kill(s.B))
				if c.merges {
					o.delete(snapshot)
				}
				if c.written == 'z' {
					s.Must(writer.Write(sim.BlockOf('z'), at))
				}
				stopAndEraseChecksums(o)
				s.ReplaceBlocks(s.A, c.written, c.earlier)
				startBothWithSpace(o)
				s.ExpectAt(s.Connect("w2", "g1"), map[int64]byte{at: sim.Failing})
			})
		})
	}
}

func TestAStaleCopyRepairsBlocksWhoseChecksumsAreErasedAfterARelink(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		snapshot, _ := crowdOutWith(o, c)
		s.Must(s.Kill(s.B))
		s.Must(c.Write(bytes.Repeat([]byte{'z'}, 200*block), 15*sim.MiB+2*block)) // so the merge goes upwards
		o.delete(snapshot)
		stopAndEraseChecksums(o)
		startBothWithSpace(o)
		s.ExpectAt(s.Connect("w2", "g1"), map[int64]byte{15 * sim.MiB: 'x', 15*sim.MiB + block: 'y', 15*sim.MiB + 2*block: sim.Failing})
	})
}

func TestAStaleCopyRepairsMergedBlocksThoughOthersOfTheirChunkWereWrittenSince(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		snapshot, _ := crowdOutWith(o, c)
		s.Must(s.Kill(s.B))
		o.delete(snapshot)
		for range 8 { // so that the latest writes no longer reach back to the merge
			s.Must(c.Write(sim.BlockOf('z'), 15*sim.MiB+2*block))
			time.Sleep(time.Second)
		}
		stopAndEraseChecksums(o)
		startBothWithSpace(o)
		s.ExpectAt(s.Connect("w2", "g1"), map[int64]byte{15*sim.MiB + block: 'y', 15*sim.MiB + 2*block: sim.Failing})
	})
}

// The dropped write is no longer among the latest, and the server has restarted since the merge.
func TestAStaleCopyDoesNotUndoAWriteThatWasDroppedLongAfterAMerge(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		snapshot, _ := crowdOutWith(o, c)
		s.Must(s.Kill(s.B))
		o.delete(snapshot)
		s.Must(c.Write(sim.BlockOf('w'), 15*sim.MiB+2*block))
		s.Restart(s.A)
		s.Must(c.Write(sim.BlockOf('z'), 15*sim.MiB+block))
		for range 8 {
			s.Must(c.Write(sim.BlockOf('w'), 15*sim.MiB+2*block))
		}
		stopAndEraseChecksums(o)
		s.ReplaceBlocks(s.A, 'z', 'y')
		startBothWithSpace(o)
		s.ExpectAt(s.Connect("w2", "g1"), map[int64]byte{15 * sim.MiB: 'x', 15*sim.MiB + block: sim.Failing})
	})
}

func TestAStaleCopyRepairsRelinkedBlocksThoughOthersOfTheirChunkWereWrittenSince(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		snapshot, _ := crowdOutWith(o, c)
		s.Must(s.Kill(s.B))
		s.Must(c.Write(bytes.Repeat([]byte{'z'}, 200*block), 15*sim.MiB+2*block)) // so the merge goes upwards
		o.delete(snapshot)
		for range 8 {
			s.Must(c.Write(sim.BlockOf('w'), 15*sim.MiB+block))
		}
		stopAndEraseChecksums(o)
		s.ReplaceBlocks(s.A, 'w', 'y')
		startBothWithSpace(o)
		s.ExpectAt(s.Connect("w2", "g1"), map[int64]byte{15 * sim.MiB: 'x', 15*sim.MiB + block: sim.Failing})
	})
}

// These may as well be the checksums of a merge's write that the disk has dropped.
func TestAStaleCopyRepairsMergedBlocksWhoseChecksumsTurnIntoOthers(t *testing.T) {
	sim.TellOn(t, sim.TwoServers, sim.OneUnit, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		snapshot, _ := crowdOutWith(o, c)
		s.Must(s.Kill(s.B))
		o.delete(snapshot)
		stopAndEraseChecksums(o)
		sums, err := s.Disk(s.A).Open("sums")
		s.Must(err)
		size, err := sums.Size()
		s.Must(err)
		_, err = io.CopyN(io.NewOffsetWriter(sums, 0), rand.NewChaCha8([32]byte{}), size)
		s.Must(errors.Join(err, sums.Sync(), sums.Close()))
		startBothWithSpace(o)
		got := s.ByteAt(s.Connect("w2", "g1"), 15*sim.MiB+block)
		if got == sim.Failing {
			expectKept(s, sim.BlockOf('y'))
		} else if got != 'y' {
			s.Fatalf("the block reads as %q", got)
		}
		known.Bug(s, known.Always, got == sim.Failing, "a merged block gives EIO, and only a kept file has it")
	})
}
