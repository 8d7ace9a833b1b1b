package host

import (
	"encoding/binary"
	"net"
	"slices"
	"testing"
)

// xtcpcb64 follows the SDK's declarations field by field, where the product has only offsets.
type xtcpcb64 struct {
	Len                    uint32
	_                      [2]uint64 // xi_len, xi_inpp
	ForeignPort, LocalPort [2]byte
	_                      [8]uint64 // inp_list to inp_gencnt
	_                      [2]uint32 // inp_flags, inp_flow
	Vflag                  uint8
	_                      [3]byte
	Foreign, Local         [16]byte
	_                      [4 + 12]byte // inp_depend4, inp_depend6
	SocketLen              uint32
	_                      [52]byte    // xso_so to so_oobmark
	_                      [2][24]byte // so_rcv, so_snd
	UID                    uint32
	_                      [200]byte
}

func TestAMacsListOfSocketsGivesOnlyTheClientsOwner(t *testing.T) {
	client, server := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 0x0102}, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 0x0304}
	xinpgen := append(binary.NativeEndian.AppendUint32(nil, 24), make([]byte, 20)...)
	record := func(change func(*xtcpcb64)) []byte {
		r := xtcpcb64{LocalPort: [2]byte{1, 2}, ForeignPort: [2]byte{3, 4}, Vflag: 1, SocketLen: 108,
			Local: [16]byte(client.IP), Foreign: [16]byte(server.IP)}
		r.Len = uint32(binary.Size(r))
		change(&r)
		encoded, _ := binary.Append(nil, binary.NativeEndian, r)
		return encoded
	}
	others := slices.Concat(xinpgen,
		record(func(r *xtcpcb64) { r.LocalPort, r.ForeignPort = r.ForeignPort, r.LocalPort }),
		record(func(r *xtcpcb64) { r.Local[15] = 2 }),
		record(func(r *xtcpcb64) { r.Vflag = 2 }),
		record(func(r *xtcpcb64) { r.SocketLen = 0 }))
	list := slices.Concat(others, record(func(r *xtcpcb64) { r.UID = 501 }))
	if user, err := ownerInPCBList(slices.Concat(list, xinpgen), client, server); user != 501 || err != nil {
		t.Errorf("the owner is %d (%v)", user, err)
	}
	for length := range len(list) {
		if user, err := ownerInPCBList(list[:length], client, server); err == nil {
			t.Fatalf("the first %d bytes gave user %d", length, user)
		}
	}
}
