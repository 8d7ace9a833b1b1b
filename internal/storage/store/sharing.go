package store

import "time"

// sharingRest is the pause between two looks for shared blocks.
const sharingRest = time.Second

// watchSharing keeps space.copyOnWrite set while the data files share blocks with another file. XFS makes a
// copy that way, and an overwrite of such a block then takes new space.
//
// A copy shares all of a file, so a look at any part finds it. The looks go round the files, a few
// hundred extents at a time. Overwrites end the sharing bit by bit, so only a whole lap shows
// that none is left. That goes for the first look too, since a copy may be older than this process.
func (s *Store) watchSharing(rest time.Duration) {
	var at extentCursor
	for lapped := false; ; {
		was := s.space.copyOnWrite.Load()
		shared, err := at.findShared(s, was || !lapped)
		lapped = lapped || err == nil
		switch {
		case err != nil: // the last finding stands, and a disk that is bad fails its reads too
		case shared && !was:
			s.space.copyOnWrite.Store(true)
			s.log.Warn("the data files share blocks with a copy on the same disk, so overwrites take new space and end when the disk is full: move that copy to another disk")
		case !shared:
			s.space.copyOnWrite.Store(false)
		}
		select {
		case <-time.After(rest):
		case <-s.quit:
			return
		}
	}
}

// extentCursor is a place in the data files.
type extentCursor struct {
	stripe int
	offset int64
}

// findShared stops at the first shared extents. Unless it is to make a whole lap, it stops after the first of any kind.
func (c *extentCursor) findShared(s *Store, lap bool) (bool, error) {
	for ends := 0; ends <= stripes && !s.closing(); {
		shared, next, err := s.blocks.data[c.stripe].Shares(c.offset)
		if shared || err != nil {
			return shared, err
		}
		if next <= c.offset {
			c.stripe, c.offset, ends = (c.stripe+1)%stripes, 0, ends+1
		} else if c.offset = next; !lap {
			break
		}
	}
	return false, nil
}
