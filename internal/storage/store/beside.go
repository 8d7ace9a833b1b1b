package store

// CountBeside has Usage count so many bytes of the directory's other files as used.
func (s *Store) CountBeside(bytes int64) { s.beside.Store(bytes) }
