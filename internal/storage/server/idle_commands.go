package server

import (
	"maps"
	"reflect"
	"sync"
	"time"

	"causeway/internal/cluster"
)

// A command that changes a volume, or revokes a credential, returns only once no server can serve as before. It would
// wait for an absent server for as long as an idle unit counts its copy. So such a change wakes the units that it
// concerns: for a while they ask the log without waiting for the absence to last.

const (
	// wokenFor outlasts a command's wait, in which a partner may yet be found silent.
	wokenFor = 10 * time.Second
	// everyVolume stands for all of them.
	everyVolume cluster.VolumeID = 0
)

// wokenVolumes has when each volume was woken, if that was lately.
type wokenVolumes struct {
	mu sync.Mutex
	at map[cluster.VolumeID]time.Time
}

func (w *wokenVolumes) add(ids []cluster.VolumeID) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.at == nil {
		w.at = map[cluster.VolumeID]time.Time{}
	}
	maps.DeleteFunc(w.at, func(_ cluster.VolumeID, at time.Time) bool { return time.Since(at) >= wokenFor })
	for _, id := range ids {
		w.at[id] = time.Now()
	}
}

func (w *wokenVolumes) has(id cluster.VolumeID) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.at[id]) < wokenFor || time.Since(w.at[everyVolume]) < wokenFor
}

// wakeForCommands leaves out a full delta, which shows no change.
func (s *Server) wakeForCommands(d *cluster.Delta) {
	switch {
	case d.Full:
	case d.Revoked != nil:
		s.wakeVolumes(everyVolume)
	default:
		if ids := s.changedVolumes(d); len(ids) > 0 {
			s.wakeVolumes(ids...)
		}
	}
}

// changedVolumes comes before the catalog takes note of the delta. That describes the volume of each unit that has changed,
// and one unit's failover must not wake the thousand others of its volume.
func (s *Server) changedVolumes(d *cluster.Delta) (ids []cluster.VolumeID) {
	forUnits := map[cluster.VolumeID]bool{}
	for i := range d.Units {
		forUnits[d.Units[i].ID.Volume()] = true
	}
	s.catalog.mu.Lock()
	defer s.catalog.mu.Unlock()
	for _, v := range d.Described {
		_, fenced := d.Fences[v.ID]
		if fenced || !forUnits[v.ID] || !reflect.DeepEqual(s.catalog.volumes[v.ID].Description, v) {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

func (s *Server) wakeVolumes(ids ...cluster.VolumeID) {
	s.woken.add(ids)
	s.idle.review()
}
