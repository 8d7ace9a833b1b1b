package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// usedDisk returns a disk as a kill leaves it, with some ops in the index and later ones in the journal.
func usedDisk(t *testing.T) (*disk.Mem, *modelUnit) {
	m, g := disk.NewMem(1), opSource{Rand: rand.New(rand.NewPCG(3, 3))}
	var want *modelUnit
	for life := range 2 {
		s := open(t, m, Options{})
		for n := 0; n < 12; {
			if op := g.next(1); (op.Kind == Write || op.Kind == Zero && op.Length < chunkSize) && len(op.Data.B) <= 8*blockSize {
				want, n = want.after(op), n+1
				do(t, s, op)
			}
		}
		if life == 0 {
			must(t, s.Close())
		}
	}
	return m.Clone(), want
}

func change(t *testing.T, m *disk.Mem, name string, f func(disk.File) error) {
	file, err := m.Open(name)
	must(t, err)
	must(t, f(file))
}

func overwrite(off int64, p []byte) func(disk.File) error {
	return func(f disk.File) error {
		_, err := f.WriteAt(p, off)
		return err
	}
}

// TestRotIsNeverOlderData flips a bit in every part of the manifest, the index and the journal.
func TestRotIsNeverOlderData(t *testing.T) {
	t.Parallel()
	used, want := usedDisk(t)
	for name, step := range map[string]int64{manifestName: 1, "index-1": 7, journalName(0): 997} {
		refused := 0
		for off := int64(0); off < 400<<10; off += step {
			m := used.Clone()
			if !m.FlipBit(name, off) {
				break
			}
			s, err := Open(m, Options{})
			if errors.Is(err, ErrDamaged) {
				refused++
				continue
			}
			must(t, err)
			if got, err := observe(s, 1); err != nil || !got.equal(want) {
				t.Fatalf("rot at byte %d of %s changed the unit (%v)", off, name, err)
			}
			must(t, s.Close())
		}
		if refused == 0 {
			t.Errorf("no rot in %s was refused", name)
		}
	}
}

func TestLostPartsAreRefused(t *testing.T) {
	used, _ := usedDisk(t)
	root, err := readManifest(used)
	must(t, err)
	refused := func(what string, spoil func(m *disk.Mem)) {
		m := used.Clone()
		spoil(m)
		if _, err := Open(m, Options{}); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: Open gave %v", what, err)
		}
	}
	for _, name := range append(fixedNames(), manifestName, root.indexName()) {
		if name != ballastName { // which holds nothing, and is made anew
			refused("no "+name, func(m *disk.Mem) { must(t, m.Remove(name)) })
		}
	}
	for _, name := range []string{manifestName, root.indexName(), journalName(0)} {
		refused("short "+name, func(m *disk.Mem) { change(t, m, name, func(f disk.File) error { return f.Truncate(10) }) })
	}
	refused("a lost batch", func(m *disk.Mem) { change(t, m, journalName(0), overwrite(root.replay.off, make([]byte, 4096))) })
	refused("a journal of garbage", func(m *disk.Mem) {
		change(t, m, journalName(0), overwrite(0, bytes.Repeat([]byte{0xa5}, minJournalSize)))
	})
}

func TestUnknownFormatIsRefused(t *testing.T) {
	m, _ := usedDisk(t)
	b := le.AppendUint32([]byte(manifestMagic), FormatVersion+1)
	must(t, disk.WriteFile(m, manifestName, le.AppendUint32(b, checksum(0, b))))
	if _, err := Open(m, Options{}); !errors.Is(err, ErrFormat) {
		t.Errorf("Open gave %v", err)
	}
}

func TestBadBlocksAreNamedAndRepaired(t *testing.T) {
	const victim = 5
	chunks := []Op{write(1, 0, ChunkBlocks, 1000), write(2, 0, ChunkBlocks, 2000)}
	copyBytes := func(m *disk.Mem, from string, fromOff int64, to string, toOff int64, n int) {
		b, err := disk.ReadFile(m, from)
		must(t, err)
		change(t, m, to, overwrite(toOff, b[fromOff:][:n]))
	}
	for name, spoil := range map[string]func(m *disk.Mem){
		"rotten block":    func(m *disk.Mem) { m.FlipBit(dataName(0), victim*blockSize+77) },
		"rotten checksum": func(m *disk.Mem) { m.FlipBit(sumsName, victim*sumSize) },
		"both zeroed": func(m *disk.Mem) {
			change(t, m, dataName(0), overwrite(victim*blockSize, make([]byte, blockSize)))
			change(t, m, sumsName, overwrite(victim*sumSize, make([]byte, sumSize)))
		},
		"both from the next block": func(m *disk.Mem) {
			copyBytes(m, dataName(0), (victim+1)*blockSize, dataName(0), victim*blockSize, blockSize)
			copyBytes(m, sumsName, (victim+1)*sumSize, sumsName, victim*sumSize, sumSize)
		},
		"both from another unit": func(m *disk.Mem) {
			copyBytes(m, dataName(1), victim*blockSize, dataName(0), victim*blockSize, blockSize)
			copyBytes(m, sumsName, sumsSize+victim*sumSize, sumsName, victim*sumSize, sumSize)
		},
	} {
		m := disk.NewMem(1)
		s := reopened(t, m, chunks...) // so that the checksums come from the file
		spoil(m)
		got, want := make([]byte, chunkSize), bytes.Clone(chunks[0].Data.B)
		clear(want[victim*blockSize:][:blockSize])
		var corrupt *CorruptError
		if s.TryRead(1, 0, got) || !errors.As(s.Read(1, 0, got), &corrupt) || corrupt.Blocks != Span(victim, 1) || !bytes.Equal(got, want) {
			t.Fatalf("%s: Read reported %v, or lost the good blocks", name, corrupt)
		}
		do(t, s, Op{Kind: Repair, Unit: 1, Offset: victim * blockSize, Data: tagged(1, 1000+victim)})
		holds(t, s, chunks[0])

		m.FailReads(syscall.EIO)
		if err := s.Read(1, 0, got); !errors.As(err, &corrupt) || corrupt.Blocks != fullMask {
			t.Fatalf("an unreadable chunk gave %v", err)
		}
	}
}

// FuzzJournal gives the parsers arbitrary bytes: as sectors, as the records of
// a sound batch, and as items of the index.
func FuzzJournal(f *testing.F) {
	g, x, at := opSource{Rand: rand.New(rand.NewPCG(1, 1))}, newIndex(), position{seq: 1}
	for range 60 {
		r := record{Op: g.next(cluster.UnitID(1))}
		if must(f, r.prepare()); r.Blocks.Count() < 2 {
			batch := r.appendTo(nil)
			framed := make([]byte, framedSize(len(batch)))
			frame(framed, batch, at)
			f.Add(batch)
			f.Add(framed)
			x.apply(&r, func(slot) {})
			f.Add(encodeSnapshot(x.snapshot(false)))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		clearly := func(err error) {
			if err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatal(err)
			}
		}
		read := func(file []byte) func(int) ([]byte, error) {
			return func(n int) ([]byte, error) { return file[:min(n, len(file))], nil }
		}
		_, err := unframe(nil, at, read(data))
		clearly(err)

		framed := make([]byte, framedSize(len(data)))
		frame(framed, data, at)
		if got, err := unframe(nil, at, read(framed)); err != nil || !bytes.Equal(got, data) {
			t.Fatalf("a batch did not survive framing: %v", err)
		}

		x, twin := newIndex(), newIndex()
		clearly(x.load(data))
		clearly(eachRecord(data, func(r *record) error {
			x.apply(r, func(slot) {})
			return nil
		}))
		whole := encodeSnapshot(x.snapshot(true))
		if err := twin.load(whole); err != nil || !bytes.Equal(whole, encodeSnapshot(twin.snapshot(true))) {
			t.Fatalf("the index did not survive a snapshot: %v", err)
		}
	})
}

func encodeSnapshot(s snapshot) (b []byte) {
	for item := range s.items() {
		b = append(b, item...)
	}
	return b
}
