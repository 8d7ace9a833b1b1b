package deputylog_test

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"testing/synctest"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/deputylog"
)

// dae66154 wrote the file, with the calls of smallLogs. So each of the two releases reads what the other writes.
func TestTheFilesAreThoseOfTheLastRelease(t *testing.T) {
	released, err := os.ReadFile("testdata/written-by-dae66154")
	if err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		p, logs, file, data := smallLogs(t)
		if !bytes.Equal(data, released) {
			t.Error("this release writes other bytes")
		}
		next := p.restartWith(file, released)
		for _, l := range logs {
			found := next.Claim(l.Name())
			if changes, end, err := found.Read(cluster.Head{}, 1<<20); bytes.Count(changes, []byte("data")) != 3 || end != markAt(first+3) || found.InDoubt() {
				t.Errorf("the log ends at %v, and is in doubt: %v (%v)", end, found.InDoubt(), err)
			}
		}
	})
}

func (p process) addSmall(l *deputylog.Log, data []byte) {
	p.add(l, wire.Apply{Session: wire.Session{Unit: l.Name().Unit}, Op: wire.ApplyWrite}, data)
	synced(l)
}

func TestDamageToOneLogsEntryCostsAnotherNothing(t *testing.T) {
	for name, damage := range map[string]func(d *disk.Mem, file string, entry int64){
		"a length":     func(d *disk.Mem, file string, entry int64) { d.FlipBit(file, entry+10) },
		"a bad sector": func(d *disk.Mem, file string, entry int64) { d.BreakSector(file, entry, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := start(t, disk.NewMem(1), 1<<30)
				hurt, other := p.begin(1), p.begin(2)
				p.addSmall(hurt, make([]byte, 4*block))
				entry := p.Bytes()
				p.addSmall(hurt, make([]byte, 4*block))
				p.addSmall(other, make([]byte, block))
				p.addSmall(hurt, make([]byte, block))
				crashed := p.disk.Crash()
				names, _ := crashed.List()
				damage(crashed, names[0], entry)

				next := start(t, crashed, 1<<30)
				if found := next.Claim(other.Name()); found.InDoubt() || endOf(found) != first+1 {
					t.Errorf("the other log ends at %d, and is in doubt: %v", endOf(found), found.InDoubt())
				}
				if found := next.Claim(hurt.Name()); !found.InDoubt() || endOf(found) > first+1 {
					t.Errorf("the damaged log ends at %d, and is in doubt: %v", endOf(found), found.InDoubt())
				}
			})
		})
	}
}

func endOf(l *deputylog.Log) uint64 {
	end, _ := l.End()
	return end.Head.Seq
}

// A volume may hold the disk of another cluster's deputy, with the same units and epochs. Only the salts differ.
func TestAClientsDataBehindDamageIsNotTakenForAnEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := start(t, disk.NewMem(1), 1<<30)
		twin, otherSalt := inner.Claim(deputylog.Name{Unit: 2, Named: 5}), markAt(first)
		otherSalt.Tag++
		twin.Append(otherSalt, nil)
		inner.addSmall(twin, make([]byte, block))
		names, _ := inner.disk.List()
		lookalike, _ := disk.ReadFile(inner.disk, names[0])

		p := start(t, disk.NewMem(1), 1<<30)
		hurt, other := p.begin(1), p.begin(2)
		entry := p.Bytes()
		p.addSmall(hurt, lookalike)
		data, _ := disk.ReadFile(p.disk, names[0])
		clear(data[entry:][:16])
		if found := p.restartWith(names[0], slices.Clone(data)).Claim(other.Name()); endOf(found) != first || !found.InDoubt() {
			t.Errorf("the log ends at %d, and is in doubt: %v", endOf(found), found.InDoubt())
		}
	})
}
