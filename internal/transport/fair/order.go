package fair

import "slices"

// order tells whether a client goes through its volume as a player or a recorder does.
type order struct {
	// ends are where its last few runs have ended, the latest first. A film may have several tracks.
	ends [4]int64
	// onward is the share of its last orderBytes that went on from one of those.
	onward float64
}

const orderBytes = 4 << 20

// Follow takes a request's place in its volume.
func (o *order) Follow(offset, bytes int64) {
	run, onward := slices.Index(o.ends[:], offset), 1.0
	if run < 0 {
		run, onward = len(o.ends)-1, 0
	}
	o.onward += (onward - o.onward) * float64(bytes) / float64(bytes+orderBytes)
	if bytes > smallRequest || onward > 0 { // a file system's own blocks must not push the runs out
		copy(o.ends[1:run+1], o.ends[:run])
		o.ends[0] = offset + bytes
	}
}

func (o *order) sequential() bool { return o.onward > 0.25 }
