//go:build !linux

package link

import (
	"errors"
	"net"
	"syscall"
)

// Only attach runs on other systems. There a link reads and writes through package net, as on a simulated
// network, and TCP tells it nothing. So it judges a gateway by its answers alone: see journal/design/attach-on-windows-and-macos.md.

// tcpInfo has the fields of Linux's that links read. All stay zero.
type tcpInfo struct {
	State, Probes                                    uint8
	Bytes_acked, Bytes_received                      uint64
	Bytes_sent, Bytes_retrans                        uint64
	Unacked, Sacked, Notsent_bytes, Snd_wnd, Snd_mss uint32
	Data_segs_in, Data_segs_out                      uint32
	Total_retrans, Dsack_dups, Rcv_ooopack           uint32
	Last_ack_recv, Last_data_recv, Rtt, Rttvar       uint32
}

func (*socket) useDescriptor(*net.TCPConn) {}
func (*socket) tcpInfo() tcpInfo           { return tcpInfo{} }
func (*socket) hasUnread() bool            { return false }
func (*socket) abandoned() bool            { return false }

func (*socket) outstanding() (bytes uint64, known bool) { return 0, false }

func deferPort(syscall.RawConn) error    { return nil }
func getTCPOption(_, _ int) (int, error) { return 0, errors.ErrUnsupported }
func setTCPOption(_, _, _ int) error     { return errors.ErrUnsupported }

func (s *socket) writeSmall(uintptr) bool { return true }
