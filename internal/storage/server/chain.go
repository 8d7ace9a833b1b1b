package server

import (
	"encoding/binary"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// chain sends a write's data from the primary to one secondary, and from that to the other. The sessions are as with fan-out.
// This is a prototype for measurements: it takes any server's word for the primary's.
type chain struct {
	// On the primary, middle is the secondary that was sent the write with this version. On that secondary, data is the write's.
	middle  *partner
	version uint64
	data    buf.Buf
}

// through returns the secondary that has a change's data already, or nil.
func (c *chain) through(st *stream, change *replica.Send) *partner {
	if change.Bulk || change.Msg.Op != wire.ApplyWrite || len(change.Data.B) == 0 || !st.u.replica.Serving() {
		return nil
	}
	if c.version == change.Msg.Version && c.middle != st.peer && st.u.replica.Record().CanSpareOne() {
		return c.middle
	}
	c.middle, c.version = st.peer, change.Msg.Version
	return nil
}

func (c *chain) keep(change *replica.Change) {
	c.data.Release()
	*c = chain{version: change.Version, data: change.Data.Retain()}
}

func appendServer(b []byte, id cluster.NodeID) []byte {
	return binary.LittleEndian.AppendUint32(b, uint32(id))
}

func cutServer(b []byte) (cluster.NodeID, []byte) {
	return cluster.NodeID(binary.LittleEndian.Uint32(b)), b[4:]
}

func (s *Server) handlePassOn(call *link.Request) {
	to, header := cutServer(call.Header)
	var msg wire.Apply
	_ = msg.Parse(header)
	u := s.unit(msg.Session.Unit)
	if u == nil {
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	u.mu.Lock()
	kept := u.chain
	u.chain = chain{}
	u.mu.Unlock()
	defer kept.data.Release()
	if kept.version != msg.Version || len(kept.data.B) == 0 {
		call.Reply(wire.NoSession, nil, buf.Buf{})
		return
	}
	header = append(appendServer(nil, s.member.View().Named(call.From.Name).ID), header...)
	s.partner(to).main.Call(wire.KindPassedOn, header, kept.data, func(code wire.Code, reply []byte, _ buf.Buf) {
		call.Reply(code, reply, buf.Buf{})
	})
}

func (s *Server) handlePassedOn(call *link.Request) {
	primary, header := cutServer(call.Header)
	s.applyChange(call, s.member.View().Node(primary).Name, header)
}
