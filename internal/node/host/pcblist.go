package host

import (
	"encoding/binary"
	"errors"
	"net"
)

// macOS lists its TCP sockets as records that start with their lengths: an xinpgen, an xtcpcb64 for each,
// and another xinpgen. These are offsets in an xtcpcb64, from the SDK's tcp_var.h, in_pcb.h and socketvar.h.
const (
	pcbRemotePort, pcbLocalPort = 20, 22
	pcbFamilies, pcbIPv4        = 96, 1 // inp_vflag, and its bit
	pcbRemoteAddr, pcbLocalAddr = 112, 128
	pcbSocket, pcbSocketSize    = 148, 108 // an xsocket64, which starts with its size and ends with its user
)

// ownerInPCBList returns the user of an IPv4 socket. It builds everywhere so that it can be tested.
func ownerInPCBList(list []byte, local, remote *net.TCPAddr) (uint32, error) {
	const end = pcbSocket + pcbSocketSize
	for len(list) >= end {
		size := int(binary.NativeEndian.Uint32(list))
		if size == 0 || size > len(list) {
			break
		}
		has := func(addr, port int, want *net.TCPAddr) bool {
			return want.IP.Equal(list[addr:addr+4]) && want.Port == int(binary.BigEndian.Uint16(list[port:]))
		}
		// One that has lost its socket is all zeros there, and would pass for root's.
		whole := size >= end && binary.NativeEndian.Uint32(list[pcbSocket:]) == pcbSocketSize
		same := has(pcbLocalAddr, pcbLocalPort, local) && has(pcbRemoteAddr, pcbRemotePort, remote)
		if whole && same && list[pcbFamilies]&pcbIPv4 != 0 {
			return binary.NativeEndian.Uint32(list[end-4:]), nil
		}
		list = list[size:]
	}
	return 0, errors.New("the kernel does not list its socket")
}
