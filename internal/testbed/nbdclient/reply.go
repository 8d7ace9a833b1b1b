package nbdclient

import (
	"fmt"
	"io"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/frontend/stream"
)

// maxChunk bounds a chunk that is not a read's data.
const maxChunk = 1 << 20

// replyReader parses replies, and is strict so that it tests the server too.
type replyReader struct {
	client  *Client
	in      *stream.Reader
	scratch [16]byte
}

func (p *replyReader) fill(b []byte) error {
	_, err := io.ReadFull(p.in, b)
	return err
}

// next reads one reply and finishes its request. An error ends the connection.
func (p *replyReader) next() error {
	head, c := p.scratch[:], p.client
	if err := p.fill(head); err != nil {
		return err
	}
	magic, cookie := order.Uint32(head), order.Uint64(head[8:])
	c.mu.Lock()
	r := c.inFlight[cookie]
	c.mu.Unlock()

	var errno nbd.Errno
	var err error
	switch {
	case r == nil:
		err = fmt.Errorf("%w: no request has cookie %d", ErrProtocol, cookie)
	case magic == proto.MagicSimple:
		if errno = nbd.Errno(order.Uint32(head[4:])); errno == nbd.OK && r.Command == proto.CmdRead {
			err = p.fill(r.Data)
		}
	case magic == proto.MagicChunk && order.Uint16(head[4:]) == proto.ChunkDone:
		errno, err = p.chunk(r, order.Uint16(head[6:]))
	default:
		err = fmt.Errorf("%w: a reply begins with %x", ErrProtocol, head)
	}
	if err != nil {
		return err
	}

	c.mu.Lock()
	delete(c.inFlight, cookie)
	c.mu.Unlock()
	if errno == nbd.OK {
		r.Done(nil)
	} else {
		r.Done(errno)
	}
	return nil
}

func (p *replyReader) chunk(r *Request, kind uint16) (nbd.Errno, error) {
	if err := p.fill(p.scratch[:4]); err != nil {
		return 0, err
	}
	length := int64(order.Uint32(p.scratch[:]))
	if kind == proto.ChunkData && r.Command == proto.CmdRead && length == 8+r.Length {
		if err := p.fill(p.scratch[:8]); err != nil {
			return 0, err
		}
		if offset := int64(order.Uint64(p.scratch[:])); offset != r.Offset {
			return 0, fmt.Errorf("%w: data from offset %d answers a read at %d", ErrProtocol, offset, r.Offset)
		}
		return nbd.OK, p.fill(r.Data)
	}
	if length <= maxChunk {
		body := make([]byte, length)
		if err := p.fill(body); err != nil {
			return 0, err
		}
		switch {
		case kind == proto.ChunkNone && length == 0 && (r.Command != proto.CmdRead || r.Length == 0):
			return nbd.OK, nil
		case kind == proto.ChunkError && length >= 6 && order.Uint32(body) != 0:
			return nbd.Errno(order.Uint32(body)), nil
		case kind == proto.ChunkBlockStatus && r.Command == proto.CmdBlockStatus && length >= 12 && length%8 == 4:
			r.Extents = nil
			for b := body[4:]; len(b) > 0; b = b[8:] {
				r.Extents = append(r.Extents, frontend.Extent{Length: int64(order.Uint32(b)), Hole: order.Uint32(b[4:])&proto.StateHole != 0})
			}
			return nbd.OK, nil
		}
	}
	return 0, fmt.Errorf("%w: a chunk of type %d and length %d answers command %d", ErrProtocol, kind, length, r.Command)
}
