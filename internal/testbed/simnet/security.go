package simnet

import (
	"encoding/binary"
	"fmt"
	"io"
	"net"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// Security is a link.Security that takes each end at its word and encrypts
// nothing. Its handshake takes one round trip, as TLS 1.3 does.
type Security struct {
	cluster.Identity
	// Serial stands for the certificate's serial number. It defaults to the name.
	Serial string
}

// Client implements link.Security.
func (s Security) Client(conn net.Conn, want cluster.Identity) (net.Conn, link.Proof, error) {
	if err := s.introduce(conn); err != nil {
		return nil, link.Proof{}, err
	}
	p, err := readProof(conn)
	if err == nil && (p.Role != want.Role || want.Name != "" && p.Name != want.Name) {
		err = fmt.Errorf("simnet: reached %v instead of %v", p.Identity, want)
	}
	return conn, p, err
}

// Server implements link.Security.
func (s Security) Server(conn net.Conn) (net.Conn, link.Proof, error) {
	p, err := readProof(conn)
	if err != nil {
		return nil, link.Proof{}, err
	}
	return conn, p, s.introduce(conn)
}

func (s Security) introduce(w io.Writer) error {
	p := link.Proof{Identity: s.Identity, Serial: s.Serial}
	if p.Serial == "" {
		p.Serial = s.Name
	}
	b := wire.Marshal(p)
	_, err := w.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(b))), b...))
	return err
}

func readProof(r io.Reader) (p link.Proof, err error) {
	var size [2]byte
	if _, err := io.ReadFull(r, size[:]); err != nil {
		return p, err
	}
	b := make([]byte, binary.BigEndian.Uint16(size[:]))
	if _, err := io.ReadFull(r, b); err != nil {
		return p, err
	}
	err = wire.Unmarshal(b, &p)
	return p, err
}
