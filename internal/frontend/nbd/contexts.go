package nbd

import (
	"context"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

const allocationID, dirtyID = 1, 2

// contexts are the metadata contexts that a client has selected for an export. It gets at most one dirty bitmap.
type contexts struct {
	export     string
	allocation bool
	since      *frontend.Base
}

func (c contexts) count() (n int64) {
	if c.allocation {
		n++
	}
	if c.since != nil {
		n++
	}
	return n
}

func (h *handshake) metaContext(ctx context.Context, data []byte) {
	listing := h.option == proto.OptListMetaContext
	if !listing && !h.structured {
		h.refuse(proto.RepErrInvalid, "negotiate structured replies first")
		return
	}
	name, rest, ok := cutString(data)
	if !ok || len(rest) < 4 {
		h.refuse(proto.RepErrInvalid, "malformed export name")
		return
	}
	var queries []string
	n, rest := order.Uint32(rest), rest[4:]
	for ; ok && n > 0; n-- {
		var query string
		query, rest, ok = cutString(rest)
		queries = append(queries, query)
	}
	switch {
	case !ok || len(rest) > 0:
		h.refuse(proto.RepErrInvalid, "malformed queries")
		return
	case listing:
		h.listContexts(ctx, name, queries)
	default:
		h.selectContexts(ctx, name, queries)
	}
	h.reply(proto.RepAck, nil)
}

// listContexts takes a query that ends with a colon for all the contexts that begin with it.
func (h *handshake) listContexts(ctx context.Context, export string, queries []string) {
	names := []string{proto.AllocationContext}
	for _, base := range h.bases(ctx, export) {
		names = append(names, proto.DirtyContext+base.Name)
	}
	for _, name := range names {
		matches := func(q string) bool { return q == name || strings.HasSuffix(q, ":") && strings.HasPrefix(name, q) }
		if len(queries) == 0 || slices.ContainsFunc(queries, matches) {
			h.replyContext(0, name)
		}
	}
}

func (h *handshake) selectContexts(ctx context.Context, export string, queries []string) {
	h.contexts = contexts{export: export, allocation: slices.Contains(queries, proto.AllocationContext)}
	if h.contexts.allocation {
		h.replyContext(allocationID, proto.AllocationContext)
	}
	for _, base := range h.bases(ctx, export) {
		if slices.Contains(queries, proto.DirtyContext+base.Name) {
			h.contexts.since = &base
			h.replyContext(dirtyID, proto.DirtyContext+base.Name)
			return
		}
	}
}

func (h *handshake) replyContext(id uint32, name string) {
	h.reply(proto.RepMetaContext, append(order.AppendUint32(nil, id), name...))
}

// bases opens only a snapshot, since opening a volume may register a writer. If that fails, so will the client's choice of it.
func (h *handshake) bases(ctx context.Context, export string) []frontend.Base {
	if !h.isSnapshot(export) {
		return nil
	}
	_, err := h.open(ctx, export)
	if versioned, ok := h.export.(frontend.Versioned); ok && err == nil {
		return versioned.Bases()
	}
	return nil
}

// isSnapshot takes the default export for the one that the backend lists.
func (h *handshake) isSnapshot(export string) bool {
	names := []string{export}
	if export == "" {
		names = h.server.Backend.List(h.session.Info)
	}
	if len(names) != 1 {
		return false
	}
	_, snapshot, _ := cluster.SplitExport(names[0])
	return snapshot != ""
}

// appendStatus makes a chunk for each context. So a reply may not begin with the sixth byte
// that Prove sends ahead. But that is only for writers, and no export with a dirty bitmap has one.
func (r *request) appendStatus(b []byte, extents []frontend.Extent) []byte {
	selected := r.conn.contexts
	chunk := func(id uint32, flags uint16, state uint32, has func(frontend.Extent) bool) {
		var descriptors []uint32 // each length is followed by its state
		for i, e := range extents {
			switch {
			case i > 0 && has(e) == has(extents[i-1]):
				descriptors[len(descriptors)-2] += uint32(e.Length)
			case has(e):
				descriptors = append(descriptors, uint32(e.Length), state)
			default:
				descriptors = append(descriptors, uint32(e.Length), 0)
			}
		}
		b = order.AppendUint32(r.appendChunkWith(b, flags, proto.ChunkBlockStatus, 4+4*len(descriptors)), id)
		for _, word := range descriptors {
			b = order.AppendUint32(b, word)
		}
	}
	var flags uint16
	if selected.since == nil {
		flags = proto.ChunkDone
	}
	if selected.allocation {
		chunk(allocationID, flags, proto.StateHole|proto.StateZero, func(e frontend.Extent) bool { return e.Hole })
	}
	if selected.since != nil {
		chunk(dirtyID, proto.ChunkDone, proto.StateDirty, func(e frontend.Extent) bool { return e.Dirty })
	}
	return b
}
