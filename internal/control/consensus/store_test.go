package consensus

import (
	"encoding/binary"
	"log/slog"
	"strings"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/base/disk"
)

func mustOpen(t testing.TB, fs disk.FS) *store {
	t.Helper()
	s, err := openStore(fs, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// fill saves entries 1 to count, compacts half way, and calls saved after each.
func fill(t testing.TB, s *store, count uint64, size int, saved func(index uint64)) {
	t.Helper()
	for i := uint64(1); i <= count; i++ {
		entry := &pb.Entry{Term: new(uint64(1)), Index: new(i), Data: make([]byte, size)}
		err := s.save(&pb.Message{Term: new(uint64(1)), Commit: new(i - 1), Entries: []*pb.Entry{entry}})
		saved(i)
		if err == nil && i == count/2 {
			err = s.compact(image{}.snapshot(position{1, i - 1}))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestPowerLossAtEveryStep(t *testing.T) {
	for seed := range uint64(20) {
		fs := disk.NewMem(seed)
		var durable uint64
		fs.Observe(func() {
			s := mustOpen(t, fs.Crash())
			if s.damaged || s.last().Index < durable {
				t.Fatalf("seed %d: after entry %d was saved, the log ends at %d, damaged: %v", seed, durable, s.last().Index, s.damaged)
			}
		})
		fill(t, mustOpen(t, fs), 10, 1500, func(i uint64) { durable = i })
	}
}

func TestRotIsNeverTakenForATornTail(t *testing.T) {
	fs := disk.NewMem(1)
	fill(t, mustOpen(t, fs), 6, 10, func(uint64) {})
	for offset := int64(0); ; offset++ {
		rotten := fs.Clone()
		if !rotten.FlipBit(logFile, offset) {
			return
		}
		if s := mustOpen(t, rotten); !s.damaged && s.last().Index != 6 {
			t.Errorf("rot at %d cut the log to %d entries unnoticed", offset, s.last().Index)
		}
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	record := encodeRecord(&pb.Message{}, 0, 0)
	record[len(recordMagic)]++
	binary.BigEndian.PutUint32(record[headerSize:], checksum(record[:headerSize]))
	fs := disk.NewMem(1)
	if err := disk.WriteFile(fs, logFile, record); err != nil {
		t.Fatal(err)
	}
	if _, err := openStore(fs, slog.New(slog.DiscardHandler)); err == nil || !strings.Contains(err.Error(), "format 2") {
		t.Errorf("got %v", err)
	}
}

func FuzzRecords(f *testing.F) {
	fs := disk.NewMem(1)
	fill(f, mustOpen(f, fs), 4, 10, func(uint64) {})
	data, _ := disk.ReadFile(fs, logFile)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		end, _ := readRecords(data, func(*pb.Message) error { return nil })
		if end > len(data) || end == len(data) && syncedBeyond(data, end) {
			t.Errorf("the records end at %d of %d bytes", end, len(data))
		}
	})
}
