package deputylog_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
)

// process is a server's Files, running on a disk.
type process struct {
	*testing.T
	*deputylog.Files
	disk *disk.Mem
}

func start(t *testing.T, d *disk.Mem, limit int64) process {
	t.Helper()
	return process{t, run(t, d, limit), d}
}

func run(t *testing.T, d disk.FS, limit int64) *deputylog.Files {
	t.Helper()
	files, err := deputylog.Open(deputylog.Config{FS: d, Log: slog.New(slog.DiscardHandler),
		Room: func(int64) (int64, bool) { return limit, true }, Resized: func(int64) {}})
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go files.Run(ctx)
	return files
}

func markAt(seq uint64) wire.Receipt {
	return wire.Receipt{Head: cluster.Head{Epoch: 3, Seq: seq}, Since: 3, Tag: seq + 100}
}

// changeAt has a size and a content that follow from its place.
func changeAt(name deputylog.Name, seq uint64) *wire.LoggedChange {
	size := []int{0, 4096, 64 << 10, 1 << 20}[(seq*7+uint64(name.Unit))%11%4]
	return &wire.LoggedChange{Before: markAt(seq - 1), Term: 3, Data: bytes.Repeat([]byte{byte(seq) + byte(name.Unit)}, size),
		Apply: wire.Apply{Session: wire.Session{Unit: name.Unit}, Op: wire.ApplyWrite, Head: markAt(seq).Head, Offset: int64(seq)}}
}

const first = 10

func (p process) begin(unit cluster.UnitID) *deputylog.Log {
	l := p.Claim(deputylog.Name{Unit: unit, Named: 5})
	if !l.Append(markAt(first), nil) {
		p.Fatal("the log did not begin")
	}
	return l
}

func appendNext(l *deputylog.Log) bool {
	end, _ := l.End()
	return l.Append(markAt(end.Head.Seq+1), changeAt(l.Name(), end.Head.Seq+1))
}

func synced(l *deputylog.Log) bool {
	done := make(chan bool, 1)
	l.Sync(func(durable bool) { done <- durable })
	return <-done
}

// readAll checks every change after a place, and returns the last one's.
func (p process) readAll(l *deputylog.Log, seq uint64) uint64 {
	p.Helper()
	for {
		page, end, err := l.Read(cluster.Head{Seq: seq}, 256<<10)
		if err != nil || len(page) > 256<<10+2<<20 {
			p.Fatalf("a page has %d bytes: %v", len(page), err)
		}
		if len(page) == 0 {
			if end != markAt(seq) {
				p.Fatalf("the changes end at %d, and the log at %v", seq, end)
			}
			return seq
		}
		for len(page) > 0 {
			var got wire.LoggedChange
			var code wire.Code
			page, code = got.Cut(page)
			seq++
			if want := changeAt(l.Name(), seq); code != wire.OK || got.Before != want.Before || got.Head != want.Head || !bytes.Equal(got.Data, want.Data) {
				p.Fatalf("change %d is %+v (%v)", seq, got.Apply, code)
			}
		}
	}
}

func (p process) ForgetUnclaimed() {
	for _, l := range p.ClaimRest() {
		l.Drop()
	}
}

func (p process) expectNoFiles() {
	p.Helper()
	synctest.Wait()
	if names, err := p.disk.List(); err != nil || len(names) > 0 || p.Bytes() != 0 {
		p.Fatalf("%v are left, and %d bytes are counted (%v)", names, p.Bytes(), err)
	}
}

func TestAPowerCutKeepsEveryChangeThatWasSynced(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			random, p := rand.New(rand.NewPCG(seed, 0)), start(t, disk.NewMem(seed), 1<<30)
			logs, durable := []*deputylog.Log{p.begin(1), p.begin(2), p.begin(3)}, map[cluster.UnitID]uint64{}
			for step := range 60 {
				l := logs[random.IntN(len(logs))]
				appendNext(l)
				if end, _ := l.End(); random.IntN(3) == 0 && synced(l) {
					durable[l.Name().Unit] = end.Head.Seq
				}
				if step == 30 {
					logs[2].Drop()
					logs = logs[:2]
				}
			}
			next := start(t, p.disk.Crash(), 1<<30)
			for _, l := range logs {
				found := next.Claim(l.Name())
				if got := next.readAll(found, first); got < durable[l.Name().Unit] {
					t.Errorf("seed %d: the log ends at %d, and was synced up to %d", seed, got, durable[l.Name().Unit])
				}
				if appendNext(found) {
					t.Error("an earlier process's log took a change")
				}
				found.Drop()
			}
			next.ForgetUnclaimed()
			next.expectNoFiles()
		})
	}
}

func TestALogThatFindsNoSpaceTakesNoMoreAndKeepsWhatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, disk.NewMem(1), 6<<20)
		l := p.begin(1)
		for appendNext(l) {
		}
		end, _ := l.End()
		if p.Bytes() > 6<<20 || !l.Closed() || l.Append(markAt(end.Head.Seq+1), &wire.LoggedChange{}) || !synced(l) {
			t.Fatalf("the files take %d bytes, and the log is closed: %v", p.Bytes(), l.Closed())
		}
		if got := p.readAll(l, first+2); got != end.Head.Seq {
			t.Errorf("read up to %d of %d", got, end.Head.Seq)
		}
		all, _, _ := l.Read(cluster.Head{Seq: first}, 1<<20)
		if changes, _, _ := l.Read(cluster.Head{Seq: first - 1}, 1<<20); len(all) == 0 || string(changes) != string(all) {
			t.Error("a head from before the log did not get its first changes")
		}
		l.Drop()
		p.expectNoFiles()
	})
}

func TestAFailedSyncEndsALogButNotTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, disk.NewMem(1), 1<<30)
		l := p.begin(1)
		appendNext(l)
		synced(l)
		p.disk.FailSyncs(errors.New("the disk says no"))
		appendNext(l)
		if synced(l) {
			t.Fatal("a change was called durable")
		}
		p.disk.FailSyncs(nil)
		if appendNext(l) || synced(l) || p.readAll(l, first) != first+1 {
			t.Error("the log went on past a change that it may have lost")
		}
		if other := p.begin(2); !appendNext(other) || !synced(other) {
			t.Error("a new log does not work")
		}
	})
}

func TestADamagedChangeIsNeverGiven(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := start(t, disk.NewMem(1), 1<<30)
		l := p.begin(1)
		for range 30 {
			appendNext(l)
		}
		synced(l)
		names, _ := p.disk.List()
		p.disk.FlipBit(names[0], 2<<20)
		if _, _, err := l.Read(cluster.Head{Seq: first}, 1<<30); !errors.Is(err, deputylog.ErrDamaged) {
			t.Errorf("the read gave %v", err)
		}
		next := start(t, p.disk.Crash(), 1<<30)
		found := next.Claim(l.Name()) // a shorter log must not pass for a whole one
		if end := next.readAll(found, first); len(names) < 2 || end >= first+30 || !found.InDoubt() {
			t.Errorf("after a restart, the log in %v ends at %d, and is in doubt: %v", names, end, found.InDoubt())
		}
	})
}

// smallLogs leaves two logs of three small changes each, interleaved in one file.
func smallLogs(t *testing.T) (p process, logs []*deputylog.Log, file string, data []byte) {
	p = start(t, disk.NewMem(1), 1<<30)
	logs = []*deputylog.Log{p.begin(1), p.begin(2)}
	for seq := uint64(first + 1); seq <= first+3; seq++ {
		for _, l := range logs {
			l.Append(markAt(seq), &wire.LoggedChange{Before: markAt(seq - 1), Apply: wire.Apply{Session: wire.Session{Unit: l.Name().Unit}}, Data: []byte("data")})
			synced(l)
		}
	}
	names, _ := p.disk.List()
	data, err := disk.ReadFile(p.disk, names[0])
	if err != nil {
		t.Fatal(err)
	}
	return p, logs, names[0], data
}

func (p process) restartWith(file string, data []byte) process {
	crashed := p.disk.Crash()
	if err := disk.WriteFile(crashed, file, data); err != nil {
		p.Fatal(err)
	}
	return start(p.T, crashed, 1<<30)
}

func TestNoRottenByteLetsAShorterLogPassForAWholeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, logs, file, data := smallLogs(t)
		whole := 0
		for at := range data {
			flipped, zeroed := slices.Clone(data), slices.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			clear(zeroed[at:])
			for _, rotten := range [][]byte{flipped, zeroed} {
				next := p.restartWith(file, rotten)
				for _, l := range logs {
					found := next.Claim(l.Name())
					if end, begun := found.End(); begun && !found.InDoubt() {
						if whole++; end != markAt(first+3) {
							t.Fatalf("with rot at byte %d, a log passes for whole at %v", at, end)
						}
					}
				}
			}
		}
		if whole == 0 {
			t.Error("damage to one log's change put the other in doubt")
		}
	})
}

// That is what a power cut leaves on a file system that extends a file only over data that it has written.
func TestAFileThatEndsWithinAnEntryLeavesNoDoubt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, logs, file, data := smallLogs(t)
		for size := range data {
			next := p.restartWith(file, data[:size])
			if slices.ContainsFunc(logs, func(l *deputylog.Log) bool { return next.Claim(l.Name()).InDoubt() }) {
				t.Fatalf("a file of %d bytes leaves a log in doubt", size)
			}
		}
	})
}

func TestAReliefIsRememberedThroughAPowerCut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, name := start(t, disk.NewMem(1), 1<<30), deputylog.Name{Unit: 1, Named: 5}
		if p.MayHaveRelieved(name) || p.NoteRelief(t.Context(), name) != nil {
			t.Fatal("a new disk knows of a relief, or cannot note one")
		}
		crashed, later := p.disk.Crash(), deputylog.Name{Unit: 1, Named: 6}
		if next := start(t, crashed, 1<<30); !next.MayHaveRelieved(name) || next.MayHaveRelieved(later) {
			t.Error("the next process remembers something else")
		}
		names, _ := crashed.List()
		crashed.FlipBit(names[0], 3)
		if !start(t, crashed, 1<<30).MayHaveRelieved(later) || slices.ContainsFunc(names, func(n string) bool { return !deputylog.Owns(n) }) {
			t.Errorf("a damaged file among %v ruled a relief out", names)
		}
	})
}
