package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/base/disk"
)

// upgrading is a Machine whose commands are one byte: their format.
type upgrading struct {
	format   byte
	foreseen []byte
}

func (u *upgrading) Foresee(command []byte) { u.foreseen = append(u.foreseen, command...) }

func (u *upgrading) Apply(_ uint64, command []byte) (any, error) {
	u.format = command[0]
	return nil, nil
}

func (u *upgrading) Format() byte { return u.format }
func (u *upgrading) Freeze() func() []byte {
	state := []byte{u.format}
	return func() []byte { return state }
}
func (u *upgrading) Restore(uint64, []byte) error { return nil }

func entryAt(index uint64, command ...byte) *pb.Entry {
	return &pb.Entry{Term: new(uint64(1)), Index: &index, Data: append(make([]byte, ticketSize), command...)}
}

func TestAReleasesFirstCommandTakesASnapshot(t *testing.T) {
	a := &applier{machine: &upgrading{format: 4}}
	for i, format := range []byte{4, 5, 5} {
		p, err := a.apply([]*pb.Entry{entryAt(uint64(i+2), format)})
		if err != nil || (p.snapshot != nil) != (i == 1) {
			t.Errorf("command %d gave snapshot %v: %v", i, p.snapshot, err)
		}
	}
}

func TestTheMachineForeseesTheLogOnDisk(t *testing.T) {
	directory, machine := disk.NewMem(1), &upgrading{}
	m := &pb.Message{Snapshot: genesis(1, nil, nil), Entries: []*pb.Entry{entryAt(2, 2), entryAt(3), entryAt(4, 4)}}
	if err := disk.WriteFile(directory, logFile, encodeRecord(m, 0, 0)); err != nil {
		t.Fatal(err)
	}
	simulate(t, 1, 1, func(g *group) {
		n, err := Start(Config{Link: g.running["m1"].link, Self: address("m1"), FS: directory, Machine: machine, Log: g.running["m1"].cfg.Log})
		if err != nil {
			t.Fatal(err)
		}
		n.Close()
	})
	if !slices.Equal(machine.foreseen, []byte{2, 4}) {
		t.Errorf("foresaw %v", machine.foreseen)
	}
}
