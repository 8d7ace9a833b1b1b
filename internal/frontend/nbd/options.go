package nbd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// answer queues the replies to an option. An error ends the session.
func (h *handshake) answer(ctx context.Context, data []byte) error {
	needsTLS := h.server.TLS != nil && !h.secure
	takesNoData := h.option == proto.OptList || h.option == proto.OptStartTLS || h.option == proto.OptStructuredReply
	if h.option == proto.OptSetMetaContext {
		h.contexts = contexts{} // even if the option fails
	}
	if h.option != proto.OptGo {
		h.withdraw()
	}
	switch {
	case h.option == proto.OptAbort:
		h.reply(proto.RepAck, nil)
		_ = h.flush() // the client need not wait for it
		return io.EOF
	case h.option == proto.OptExportName:
		// This option has no way to refuse but to hang up.
		if needsTLS {
			return errors.New("the client chose an export without TLS")
		}
		if data == nil || !validString(string(data)) {
			return errors.New("malformed export name")
		}
		return h.exportName(ctx, string(data))
	case needsTLS && h.option != proto.OptStartTLS:
		h.refuse(proto.RepErrTLSRequired, "this server requires TLS; connect with nbds:// and a client certificate")
	case data == nil && h.option <= proto.OptSetMetaContext: // an unknown one is unsupported, however long
		h.refuse(proto.RepErrTooBig, "the option is too long")
	case takesNoData && len(data) > 0:
		h.refuse(proto.RepErrInvalid, "this option takes no data")
	case h.option == proto.OptStartTLS:
		return h.startTLS(ctx)
	case h.option == proto.OptList:
		for _, name := range h.server.Backend.List(h.session.Info) {
			h.reply(proto.RepServer, proto.AppendString(nil, name))
		}
		h.reply(proto.RepAck, nil)
		return ctx.Err() // a backend that hung up has not listed its exports
	case h.option == proto.OptStructuredReply:
		h.structured = true
		h.reply(proto.RepAck, nil)
	case h.option == proto.OptInfo, h.option == proto.OptGo:
		h.infoOrGo(ctx, data)
	case h.option == proto.OptListMetaContext, h.option == proto.OptSetMetaContext:
		h.metaContext(ctx, data)
	default:
		h.refuse(proto.RepErrUnsupported, "unsupported option")
	}
	return nil
}

// startTLS need not forget what was negotiated before, as the specification
// demands, because a server with TLS negotiates nothing before it.
func (h *handshake) startTLS(ctx context.Context) error {
	switch {
	case h.server.TLS == nil:
		h.refuse(proto.RepErrPolicy, "this server has no TLS; connect with nbd://")
		return nil
	case h.secure:
		h.refuse(proto.RepErrInvalid, "TLS is already running")
		return nil
	}
	h.reply(proto.RepAck, nil)
	if err := h.flush(); err != nil {
		return err
	}
	conn := stream.TLSServer(h.conn, h.server.TLS)
	if err := conn.HandshakeContext(ctx); err != nil {
		return fmt.Errorf("TLS: %w", err)
	}
	h.conn, h.secure = conn, true
	if chains := conn.ConnectionState().VerifiedChains; len(chains) > 0 {
		h.session.Info.Certificate = chains[0][0]
	}
	return nil
}

// open also serves an option that only asks about an export. The specification wants a
// choice that follows such a question to succeed with the same flags, so the export is kept until the next option.
func (h *handshake) open(ctx context.Context, name string) (frontend.Info, error) {
	if h.export == nil || h.name != name {
		h.withdraw()
		ctx, cancel := context.WithTimeout(ctx, core.HandshakeTimeout)
		defer cancel()
		if err := h.session.Count(); err != nil {
			return frontend.Info{}, fmt.Errorf("%w: %w", frontend.ErrDenied, err)
		}
		began := time.Now()
		export, err := h.server.Backend.Open(ctx, name, h.session.Info)
		_ = h.extend(time.Since(began)) // it fails only on a closed socket
		if err != nil {
			return frontend.Info{}, err
		}
		h.name, h.export = name, export
	}
	h.chosen = h.option == proto.OptGo || h.option == proto.OptExportName
	return h.export.Info(), nil
}

func (h *handshake) withdraw() {
	if h.export != nil {
		h.export.Withdraw()
		h.export = nil
	}
}

func (h *handshake) exportName(ctx context.Context, name string) error {
	info, err := h.open(ctx, name)
	if err != nil {
		return fmt.Errorf("open export %q: %w", name, err)
	}
	h.out = h.appendExport(h.out, info)
	if !h.noZeroes {
		h.out = append(h.out, make([]byte, 124)...)
	}
	return nil
}

func (h *handshake) infoOrGo(ctx context.Context, data []byte) {
	name, rest, ok := cutString(data)
	if !ok || len(rest) < 2 || len(rest) != 2+2*int(order.Uint16(rest)) {
		h.refuse(proto.RepErrInvalid, "malformed export name or information requests")
		return
	}
	info, err := h.open(ctx, name)
	switch {
	case errors.Is(err, frontend.ErrDenied):
		h.refuse(proto.RepErrPolicy, err.Error())
	case err != nil:
		h.refuse(proto.RepErrUnknown, err.Error())
	default:
		h.reply(proto.RepInfo, h.appendExport(order.AppendUint16(nil, proto.InfoExport), info))
		// These are the protocol's default limits, so they may be sent unasked.
		sizes := order.AppendUint16(nil, proto.InfoBlockSize)
		for _, size := range []uint32{1, preferredBlock, MaxPayload} {
			sizes = order.AppendUint32(sizes, size)
		}
		h.reply(proto.RepInfo, sizes)
		h.reply(proto.RepAck, nil)
	}
}

func (h *handshake) appendExport(b []byte, info frontend.Info) []byte {
	flags := uint16(proto.HasFlags | proto.SendFlush)
	if info.MultiConn {
		flags |= proto.CanMultiConn
	}
	if info.ReadOnly {
		flags |= proto.ReadOnly
	} else {
		flags |= proto.SendFUA | proto.SendTrim | proto.SendWriteZeroes | proto.SendFastZero
	}
	if h.structured {
		flags |= proto.SendDF
	}
	return order.AppendUint16(order.AppendUint64(b, uint64(info.Size)), flags)
}
