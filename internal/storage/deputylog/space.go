package deputylog

// All logs share their files, so dropping one frees nothing by itself. A file goes once it has no live entry, and is packed
// (pack.go) once at most half of it is live. So the files take at most twice what the logs hold, and packing
// copies no more bytes than it frees.

// overdraft is the share of their limit by which the files may pass it, while space that is due is being freed.
const overdraft = 4

// crampedShare is the share of their limit that the files must have left, or else other servers are better deputies.
const crampedShare = 8

// SetYields says whether a log that takes no more changes may be dropped when another needs its space.
func (l *Log) SetYields(yields bool) {
	l.files.mu.Lock()
	defer l.files.mu.Unlock()
	l.setYields(yields && len(l.places) > 0)
}

func (l *Log) setYields(yields bool) {
	switch all := &l.files.yielding; {
	case yields && l.yielding == nil:
		l.yielding = all.PushBack(l)
	case !yields && l.yielding != nil:
		all.Remove(l.yielding)
		l.yielding = nil
	}
}

// room is Config.Room for all the files. Closed logs are kept for as long as their units have one copy, so they may take as much
// again as live ones. Otherwise one busy unit's log, once it had filled the space and been closed, would cost every other unit its deputy.
func (f *Files) room(more int64) (limit int64, onDisk bool) {
	limit, onDisk = f.cfg.Room(more)
	return limit + min(limit, f.closedBytes), onDisk
}

// Cramped reports whether a new log would soon be refused.
func (f *Files) Cramped() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	limit, _ := f.room(0)
	return f.bytes-f.reclaimable > limit-limit/crampedShare
}

// makeRoom reports whether the files may grow by so many bytes. It never waits, since a refusal costs a unit its deputy.
func (f *Files) makeRoom(more int64) bool {
	limit, onDisk := f.room(more)
	if onDisk && f.bytes+more <= limit {
		return true
	}
	f.hurry()
	if !onDisk || f.bytes+more > limit+limit/overdraft {
		return false
	}
	fits := func() bool { return f.bytes-f.reclaimable+more <= limit }
	for !fits() && f.yielding.Len() > 0 {
		f.yielding.Front().Value.(*Log).drop()
	}
	return fits()
}

// release has a file removed if its last user is going.
func (f *Files) release(s *segment) {
	if s.users--; s.users == 0 {
		if s == f.last {
			f.last = nil
		}
		f.next.unused = append(f.next.unused, s)
		f.signal()
	}
	f.review(s)
}

// review counts what a file's removal or packing will free, and has it packed if that is now due.
func (f *Files) review(s *segment) {
	was := s.reclaimable
	switch finished := s != f.last && s.stored == s.size; {
	case s.users == 0:
		s.reclaimable = s.size
	case finished && !s.keptWhole && 2*s.live <= s.size:
		if s.reclaimable = s.size - s.live; was == 0 && s.reclaimable > 0 {
			f.packSoon(s)
		}
	default:
		s.reclaimable = 0
	}
	f.reclaimable += s.reclaimable - was
}

// shrink notes that a file has been packed or removed.
func (f *Files) shrink(s *segment, size int64) {
	f.resize(size - s.size)
	f.reclaimable -= s.reclaimable
	s.size, s.stored, s.reclaimable = size, size, 0
}
