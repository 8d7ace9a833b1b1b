package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
)

// listFile gives the log a socket's file, whose processes have all cached another volume.
func (f *fixture) listFile(c wire.FileCopy, connecting cluster.Nonce, names ...cluster.Nonce) wire.Refusal {
	file := wire.TokenFile{FileCopy: c}
	for _, name := range names {
		file.Processes = append(file.Processes, wire.HostProcess{Name: name, Token: name})
	}
	q := &wire.Register{Volume: 1, Writer: f.client("a").Writer, Lists: wire.ListProcesses, Process: connecting, File: file}
	return f.must(Command{Register: q}).Registered.Refusal
}

func TestOnlyALaterCopyOfItsSocketsFileForgetsAProcess(t *testing.T) {
	f := withVolume(t, false, 1)
	first := func(number uint64) wire.FileCopy { return wire.FileCopy{Place: 1, Attach: 1, Number: number} }
	second := wire.FileCopy{Place: 2, Attach: 2, Number: 9}
	f.expect("the first socket", f.listFile(first(2), 'p', 'p', 'q'), 0)
	f.expect("a late copy", f.listFile(first(1), 'q', 'q'), 0)
	f.expect("another process of the second socket", f.listFile(second, 'r', 'p', 'r'), 0)
	f.expect("the second socket", f.listFile(second, 'p', 'p'), wire.Outdated)
	f.expect("a copy after its exit", f.listFile(first(3), 'q', 'q'), 0)
	if n := len(f.p.HostProcesses["v"]); n != 2 {
		t.Errorf("the log has %d processes, and two run", n)
	}
}

func TestAnIdleReleaseMakesRoomForProcesses(t *testing.T) {
	f := withVolume(t, false, 1)
	var many []cluster.Nonce
	for name := range cluster.Nonce(owners.MaxProcesses) {
		many = append(many, name+1000)
	}
	f.expect("a full list", f.listFile(wire.FileCopy{Place: 1}, 0, many...), 0)
	f.expect("one more", f.listFile(wire.FileCopy{Place: 2}, 'p', 'p'), wire.Crowded)
	f.must(Command{Release: &owners.Release{Name: "v", NoBar: true}})
	f.expect("the same after a release", f.listFile(wire.FileCopy{Place: 2}, 'p', 'p'), 0)
}
