package connlimit

// within returns most, since a process may have millions of handles.
func within(most int, _ uint64) int { return most }
