package nbd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strings"
	"time"
	"unicode/utf8"

	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
)

const (
	maxString = 4096 // the specification's limit
	// An option longer than maxOption is skipped and refused. One longer than
	// MaxPayload is not even skipped.
	maxOption      = 16 << 10
	preferredBlock = frontend.BlockSize
)

var order = proto.Order

// handshake is the state of one client's negotiation. It reads without a
// buffer, so that no plain text sent behind STARTTLS can pass for encrypted.
type handshake struct {
	server  *Server
	conn    net.Conn
	session *session
	// deadline is put off by the time that exports take to open, which is not the client's doing.
	deadline time.Time

	noZeroes   bool
	secure     bool
	structured bool
	contexts   contexts

	option proto.Option // the one being answered
	out    []byte

	// The export that the client has last asked about, or chosen.
	name   string
	export frontend.Export
	chosen bool
}

// run negotiates until an export is open or the session is over.
func (h *handshake) run(ctx context.Context) error {
	h.deadline = time.Now()
	if err := h.extend(core.HandshakeTimeout); err != nil {
		return err
	}
	if err := h.greet(); err != nil {
		return err
	}
	for !h.chosen {
		data, err := h.readOption()
		if err != nil {
			return err
		}
		if err := h.answer(ctx, data); err != nil {
			return err
		}
		if err := h.flush(); err != nil {
			return err
		}
	}
	return h.conn.SetDeadline(time.Time{})
}

func (h *handshake) extend(by time.Duration) error {
	h.deadline = h.deadline.Add(by)
	return h.conn.SetDeadline(h.deadline)
}

func (h *handshake) greet() error {
	const flags = proto.FixedNewstyle | proto.NoZeroes
	h.out = order.AppendUint64(h.out, proto.MagicInit)
	h.out = order.AppendUint64(h.out, proto.MagicOption)
	h.out = order.AppendUint16(h.out, flags)
	if err := h.flush(); err != nil {
		return err
	}
	var b [4]byte
	if _, err := io.ReadFull(h.conn, b[:]); err != nil {
		return err
	}
	theirs := order.Uint32(b[:])
	if theirs&^flags != 0 {
		return fmt.Errorf("unknown client flags %#x", theirs)
	}
	if h.server.TLS != nil && theirs&proto.FixedNewstyle == 0 {
		return errors.New("this server requires TLS, which needs the fixed newstyle handshake")
	}
	h.noZeroes = theirs&proto.NoZeroes != 0
	return nil
}

// readOption sets h.option and returns its data, or nil if that was too long.
func (h *handshake) readOption() ([]byte, error) {
	var b [16]byte
	if _, err := io.ReadFull(h.conn, b[:]); err != nil {
		return nil, err
	}
	h.option = proto.Option(order.Uint32(b[8:]))
	switch length := order.Uint32(b[12:]); {
	case order.Uint64(b[:]) != proto.MagicOption:
		return nil, errors.New("an option has the wrong magic number")
	case length > MaxPayload:
		return nil, fmt.Errorf("an option is %d bytes long", length)
	case length > maxOption:
		_, err := io.CopyN(io.Discard, h.conn, int64(length))
		return nil, err
	default:
		data := make([]byte, length)
		_, err := io.ReadFull(h.conn, data)
		return data, err
	}
}

func (h *handshake) reply(reply proto.Reply, data []byte) {
	h.out = order.AppendUint64(h.out, proto.MagicOptionReply)
	h.out = order.AppendUint32(h.out, uint32(h.option))
	h.out = order.AppendUint32(h.out, uint32(reply))
	h.out = proto.AppendString(h.out, string(data))
}

func (h *handshake) refuse(reply proto.Reply, why string) {
	h.reply(reply, []byte(strings.ToValidUTF8(why[:min(len(why), maxString)], "")))
}

func (h *handshake) flush() error {
	if len(h.out) == 0 {
		return nil
	}
	if h.session.Muted() {
		return net.ErrClosed
	}
	_, err := h.conn.Write(h.out)
	h.out = nil
	return err
}

// cutString takes a length and that many bytes of text off the front of b.
func cutString(b []byte) (s string, rest []byte, ok bool) {
	if len(b) < 4 || uint64(order.Uint32(b)) > uint64(len(b)-4) {
		return "", nil, false
	}
	end := 4 + int(order.Uint32(b))
	s = string(b[4:end])
	return s, b[end:], validString(s)
}

func validString(s string) bool {
	return len(s) <= maxString && utf8.ValidString(s) && !strings.Contains(s, "\x00")
}
