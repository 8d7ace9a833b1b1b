package sim

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/store"
)

// EditState changes what a stopped server stores beside a unit's head.
func (s *Story) EditState(server string, id cluster.UnitID, edit func(*store.Store, *store.Op)) {
	st, err := store.Open(s.Disk(server), store.Options{})
	s.Must(err)
	op := store.Op{Kind: store.SetState, Unit: id}
	op.Head, _ = st.State(id)
	edit(st, &op)
	s.Must(st.Submit(op))
	time.Sleep(time.Second)
	s.Must(st.Close())
}
