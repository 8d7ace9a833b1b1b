package nbdclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

const maxOptionReply = 64 << 10

var order = proto.Order

// Options change how a client negotiates. The zero value suits most uses.
type Options struct {
	// TLS, if set, makes the client use STARTTLS.
	TLS *tls.Config
	// Simple makes it do without structured replies, and so without block status.
	Simple bool
	// Context, if set, is asked for in place of base:allocation. An Extent's Hole is then the lowest bit of its state.
	Context string
}

// RefusedError is a server's refusal during the handshake.
type RefusedError struct {
	Reply   proto.Reply
	Message string
}

func (e *RefusedError) Error() string {
	return fmt.Sprintf("the NBD server refused (error %d): %s", e.Reply&^proto.RepError, e.Message)
}

// Dial connects to a "tcp" or "unix" address and opens an export.
func Dial(ctx context.Context, network, addr, export string) (*Client, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return Connect(ctx, conn, export, Options{})
}

// Connect opens an export over conn. It takes conn over, even if it fails.
// The context bounds only the handshake.
func Connect(ctx context.Context, conn net.Conn, export string, o Options) (*Client, error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	h := handshake{conn: conn}
	err := h.run(export, o)
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		_ = conn.Close()
		return nil, fmt.Errorf("open NBD export %q: %w", export, err)
	}
	return newClient(conn, h.conn, h.info), nil
}

// AskSize asks about an export with NBD_OPT_INFO, and closes conn without opening it.
func AskSize(conn net.Conn, export string) (int64, error) {
	h := handshake{conn: conn, onlyAsks: true}
	err := errors.Join(h.run(export, Options{Simple: true}), conn.Close())
	return h.info.Size, err
}

type handshake struct {
	conn     net.Conn
	info     frontend.Info
	onlyAsks bool
}

func (h *handshake) run(export string, o Options) error {
	var greeting [18]byte
	if _, err := io.ReadFull(h.conn, greeting[:]); err != nil {
		return err
	}
	if order.Uint64(greeting[:]) != proto.MagicInit || order.Uint64(greeting[8:]) != proto.MagicOption ||
		order.Uint16(greeting[16:])&proto.FixedNewstyle == 0 {
		return errors.New("the server does not speak fixed newstyle NBD")
	}
	if _, err := h.conn.Write(order.AppendUint32(nil, proto.FixedNewstyle)); err != nil {
		return err
	}
	if o.TLS != nil {
		if err := h.ask(proto.OptStartTLS, nil); err != nil {
			return err
		}
		h.conn = tls.Client(h.conn, o.TLS)
	}
	if !o.Simple {
		if err := h.ask(proto.OptStructuredReply, nil); err != nil {
			return err
		}
		query := proto.AppendString(order.AppendUint32(proto.AppendString(nil, export), 1), cmp.Or(o.Context, proto.AllocationContext))
		if err := h.ask(proto.OptSetMetaContext, query); err != nil {
			return err
		}
	}
	last := proto.OptGo
	if h.onlyAsks {
		last = proto.OptInfo
	}
	return h.ask(last, order.AppendUint16(proto.AppendString(nil, export), 0))
}

// ask sends an option and reads replies up to the last.
func (h *handshake) ask(option proto.Option, data []byte) error {
	if _, err := h.conn.Write(proto.AppendOption(nil, option, data)); err != nil {
		return err
	}
	for {
		var head [20]byte
		if _, err := io.ReadFull(h.conn, head[:]); err != nil {
			return err
		}
		reply, length := proto.Reply(order.Uint32(head[12:])), order.Uint32(head[16:])
		if order.Uint64(head[:]) != proto.MagicOptionReply || proto.Option(order.Uint32(head[8:])) != option || length > maxOptionReply {
			return fmt.Errorf("%w: the reply to option %d is malformed", ErrProtocol, option)
		}
		body := make([]byte, length)
		if _, err := io.ReadFull(h.conn, body); err != nil {
			return err
		}
		switch {
		case reply == proto.RepAck:
			return nil
		case reply&proto.RepError != 0:
			return &RefusedError{Reply: reply, Message: string(body)}
		case reply == proto.RepInfo && length == 12 && order.Uint16(body) == proto.InfoExport:
			flags := order.Uint16(body[10:])
			h.info = frontend.Info{Size: int64(order.Uint64(body[2:])), ReadOnly: flags&proto.ReadOnly != 0, MultiConn: flags&proto.CanMultiConn != 0}
		}
	}
}
