package replica

import "causeway/internal/cluster/wire"

// NoteWriters returns what the good answer to a read says of the generation that the read names. See gateway/informed.go.
func (r *Replica) NoteWriters(q *Request) (note wire.Note) {
	named, table := q.IO.Writer.Generation, &r.local.writers
	if named == 0 || q.IO.Op.Writes() {
		return 0
	}
	if table.Written == named {
		note |= wire.WroteLast
	}
	return note
}
