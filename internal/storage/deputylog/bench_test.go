package deputylog_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
)

// countedReads is a directory that adds up what is read from the files that it opens to read.
type countedReads struct {
	disk.FS
	bytes *int64
}

type countedFile struct {
	disk.File
	bytes *int64
}

func (c countedReads) OpenToRead(name string) (disk.File, error) {
	file, err := c.FS.OpenToRead(name)
	return countedFile{file, c.bytes}, err
}

func (c countedFile) ReadAt(p []byte, off int64) (int, error) {
	*c.bytes += int64(len(p))
	return c.File.ReadAt(p, off)
}

// BenchmarkGivingAFullLog is a deputy's part in the relief of 10,000 units, whose random writes of 4 KiB have filled its 1 GiB.
func BenchmarkGivingAFullLog(b *testing.B) {
	const units, limit, page = 10_000, 1 << 30, 256 << 10
	var read int64
	files, err := deputylog.Open(deputylog.Config{FS: countedReads{disk.OS(b.TempDir()), &read}, Log: slog.New(slog.DiscardHandler),
		Room: func(int64) (int64, bool) { return limit, true }, Resized: func(int64) {}})
	if err != nil {
		b.Fatal(err)
	}
	go files.Run(b.Context())
	logs, random, data := make([]*deputylog.Log, units), rand.New(rand.NewPCG(1, 0)), make([]byte, block)
	for i := range logs {
		logs[i] = files.Claim(deputylog.Name{Unit: cluster.UnitID(i), Named: 5})
		logs[i].Append(markAt(first), nil)
	}
	for i, fits := 0, true; fits; i++ {
		l := logs[random.IntN(units)]
		next := markAt(endOf(l) + 1)
		if fits = l.Append(next, &wire.LoggedChange{Apply: wire.Apply{Op: wire.ApplyWrite, Head: next.Head}, Data: data}); !fits || i%1000 == 0 {
			synced(l)
		}
	}
	b.SetBytes(files.Bytes())
	for b.Loop() {
		for _, l := range logs {
			for seq, end := uint64(first), endOf(l); seq < end; {
				changes, _, err := l.Read(cluster.Head{Seq: seq}, page)
				if err != nil || len(changes) == 0 {
					b.Fatalf("a page has %d bytes: %v", len(changes), err)
				}
				for change := new(wire.LoggedChange); len(changes) > 0; seq = change.Head.Seq {
					changes, _ = change.Cut(changes)
				}
			}
		}
	}
	b.ReportMetric(float64(read)/float64(b.N)/float64(files.Bytes()), "reads/byte")
}
