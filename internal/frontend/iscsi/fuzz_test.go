package iscsi_test

import (
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/chap"
	"causeway/internal/frontend"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/testbed/iscsiclient"
)

func loginPDU(flags byte, keys ...string) []byte {
	return pdu.Digests{}.Append(nil, new(pdu.New(pdu.Login|pdu.Immediate, flags, 0)), []byte(strings.Join(keys, "\x00")))
}

func requestPDU(op pdu.Opcode, flags byte, tag, word20 uint32, tail, data []byte) []byte {
	h := pdu.New(op, flags, tag)
	h.Set(20, word20)
	copy(h[32:], tail)
	return pdu.Digests{}.Append(nil, &h, data)
}

// feed sends a stream. Nothing may panic, hang or leak, and the export must get only requests that it allows.
func feed(t *testing.T, stream []byte, prepare func(*rig)) {
	withRig(t, func(r *rig) {
		r.disk.Size = 1 << 20
		prepare(r)
		r.disk.Intercept = func(q *frontend.Request) {
			forbidden := q.Op.Writes() && r.disk.ReadOnly || q.Op == frontend.OpWrite && int64(len(q.Data.B)) != q.Length
			if forbidden || q.Length <= 0 || q.Offset < 0 || q.Offset+q.Length > r.disk.Size {
				r.Errorf("the export got operation %d on %d bytes at %d", q.Op, q.Length, q.Offset)
			}
			time.AfterFunc(time.Duration(q.Offset%1024)*time.Millisecond, func() { r.disk.Serve(q) })
		}
		conn := r.dial()
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		_, _ = conn.Write(stream) // the target may hang up
		time.Sleep(2 * time.Minute)
	})
}

func FuzzLogin(f *testing.F) {
	name := "InitiatorName=" + initiator
	f.Add(loginPDU(0x87, name, "TargetName="+target, "HeaderDigest=CRC32C", "MaxBurstLength=0x200", "X-odd=1"), false)
	f.Add(slices.Concat(loginPDU(0x44, name+"\x00"), loginPDU(0x87, "SessionType=Discovery"),
		requestPDU(pdu.Text, pdu.Final, 1, pdu.NoTag, nil, []byte("SendTargets=All"))), false)
	f.Add(slices.Concat(loginPDU(0x81, name, "TargetName="+target, "AuthMethod=CHAP"), loginPDU(0, "CHAP_A=5"),
		loginPDU(0x81, "CHAP_N=a+1-2-3:4", "CHAP_R=0x123", "CHAP_I=1", "CHAP_C=0bAQID"), loginPDU(0x87)), true)
	f.Fuzz(func(t *testing.T, stream []byte, needsCHAP bool) {
		var used *rig
		feed(t, stream, func(r *rig) {
			used = r
			if needsCHAP {
				r.server.CHAP = chap.NewKey()
			}
		})
		if needsCHAP && len(used.clients) > 0 {
			t.Error("an export was opened without the secret")
		}
	})
}

func FuzzSession(f *testing.F) {
	const command, reads, writes = pdu.Command | pdu.Immediate, pdu.Final | pdu.Reads, pdu.Final | pdu.Writes
	for _, code := range []byte{0x03, 0x08, 0x12, 0x1a, 0x25, 0x28, 0x5a, 0x88, 0x8f, 0x9e, 0xa0, 0xa3} {
		f.Add(requestPDU(command, reads, 1, 4096, iscsiclient.CDB(code, 0, 512, 4096), nil), false)
	}
	write := requestPDU(command, writes, 1, 1024, iscsiclient.CDB(0x8a, 0, 512, 1024), make([]byte, 512))
	ordered := requestPDU(pdu.Command, writes|2, 2, 512, iscsiclient.CDB(0x93, 8, 0, 4096), make([]byte, 512))
	data := requestPDU(pdu.DataOut, pdu.Final, 1, 1, []byte{10: 2, 11: 0}, make([]byte, 512))
	abort := requestPDU(pdu.TaskManagement|pdu.Immediate, pdu.Final|1, 3, 1, nil, nil)
	unmap := requestPDU(command, writes, 4, 24, []byte{0: 0x42, 8: 24}, []byte{1: 22, 3: 16, 19: 9, 23: 0})
	ping := requestPDU(pdu.NopOut|pdu.Immediate, pdu.Final, 5, pdu.NoTag, nil, []byte("x"))
	text := requestPDU(pdu.Text|pdu.Immediate, pdu.Final, 6, pdu.NoTag, nil, []byte("SendTargets="))
	f.Add(slices.Concat(write, ordered, data, abort, unmap), false)
	f.Add(slices.Concat(write, ordered, abort, data, ping, text, requestPDU(pdu.Logout|pdu.Immediate, pdu.Final, 7, 0, nil, nil)), false)
	f.Add(slices.Concat(write, unmap), true)
	f.Fuzz(func(t *testing.T, stream []byte, readOnly bool) {
		login := loginPDU(0x87, "InitiatorName="+initiator, "TargetName="+target)
		feed(t, append(login, stream...), func(r *rig) { r.disk.ReadOnly = readOnly })
	})
}
