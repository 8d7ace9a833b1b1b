package connlimit

// limit is fixed, since a process may have millions of handles.
func (s *Set) limit() int { return s.most }
