package sim

import (
	"bytes"
	"strings"

	"causeway/internal/cluster"
)

// ReplaceBlocks changes every block of one byte on a server's disk into another, as a dropped write does.
func (s *Story) ReplaceBlocks(server string, from, to byte) {
	d, page, found := s.Disk(server), make([]byte, cluster.BlockSize), false
	names, err := d.List()
	s.Must(err)
	for _, name := range names {
		if !strings.HasPrefix(name, "data") {
			continue
		}
		f, err := d.Open(name)
		s.Must(err)
		for _, at := range d.Written(name) {
			_, err := f.ReadAt(page, at)
			s.Must(err)
			if bytes.Equal(page, BlockOf(from)) {
				_, err = f.WriteAt(BlockOf(to), at)
				s.Must(err)
				found = true
			}
		}
		s.Must(f.Sync())
	}
	if !found {
		s.Fatalf("%s has no such block", server)
	}
}
