package iscsi

import (
	"bytes"

	"causeway/internal/base/buf"
	"causeway/internal/frontend"
	"causeway/internal/frontend/scsi"
)

var zeroSector [scsi.SectorSize]byte

// run carries out a task that has all its data. The task may end before this returns.
func (t *task) run() {
	t.phase = running
	switch {
	case t.Sense != 0:
		t.end(scsi.CheckCondition, t.Sense)
	case t.Action == scsi.Unmap:
		t.unmap()
	case t.Action == scsi.Answer, t.Length == 0:
		t.end(scsi.Good, 0, buf.Buf{B: t.Data})
	case t.Action == scsi.Read, t.Action == scsi.Verify:
		t.submit(frontend.OpRead, buf.Buf{})
	case t.Action == scsi.Map:
		t.submit(frontend.OpStatus, buf.Buf{})
	case t.Action == scsi.Write:
		t.submit(frontend.OpWrite, t.data.Slice(0, int(t.Length)))
	case t.Action == scsi.FillOrUnmap && bytes.HasPrefix(zeroSector[:], t.data.B):
		t.grant.Forgo() // any turn that it took was for data
		t.submit(frontend.OpZero, buf.Buf{})
	default:
		t.fill()
	}
}

func (t *task) submit(op frontend.Op, data buf.Buf) {
	t.request = frontend.Request{Op: op, Offset: t.Offset, Length: t.Length, Data: data, Allowed: t.grant.Allowed, Reply: t}
	t.grant.Spend()
	t.unfinished.Store(1)
	t.s.export.Submit(&t.request)
}

func (t *task) fill() {
	all := buf.Get(int(t.Length))
	clear(all.B)
	for at := 0; at < len(all.B); at += scsi.SectorSize {
		copy(all.B[at:], t.data.B)
	}
	t.data.Release()
	t.data = all
	t.submit(frontend.OpWrite, all)
}

func (t *task) unmap() {
	ranges, sense := t.s.disk.UnmapRanges(t.data.B)
	if sense != 0 {
		t.end(scsi.CheckCondition, sense)
		return
	}
	t.grant.Spend()
	t.unfinished.Store(int32(len(ranges)) + 1)
	for _, r := range ranges {
		t.s.export.Submit(&frontend.Request{Op: frontend.OpZero, Offset: r.Offset, Length: r.Length, Allowed: t.grant.Allowed, Reply: t})
	}
	t.Done(frontend.OK)
}

// Failed implements frontend.Reply.
func (t *task) Failed() bool { return t.failure.Load() != 0 || t.aborted.Load() }

// Done implements frontend.Reply.
func (t *task) Done(result frontend.Result) {
	t.failure.CompareAndSwap(0, uint32(result))
	if t.Action.Writes() && result != frontend.OK && result != frontend.Unsent {
		t.inDoubt.Store(true)
	}
	if t.unfinished.Add(-1) == 0 {
		t.end(scsi.Outcome(frontend.Result(t.failure.Load()), t.Action.Writes()))
	}
}

// DoneRead implements frontend.Reply.
func (t *task) DoneRead(parts ...buf.Buf) {
	switch {
	case t.Action == scsi.Read:
		t.end(scsi.Good, 0, parts...)
	case t.Takes > 0 && !equal(t.data.B, parts):
		t.end(scsi.CheckCondition, scsi.Miscompare)
	default:
		t.end(scsi.Good, 0)
	}
}

func equal(data []byte, parts []buf.Buf) (same bool) {
	for _, part := range parts {
		data, same = bytes.CutPrefix(data, part.B)
		if !same {
			return false
		}
	}
	return len(data) == 0
}

// DoneStatus implements frontend.Reply.
func (t *task) DoneStatus(extents []frontend.Extent) {
	data := t.Provisioning(extents)
	t.needed = int64(len(data))
	t.end(scsi.Good, 0, buf.Buf{B: data})
}
