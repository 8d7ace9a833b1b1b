package overload

import (
	"context"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
)

// Streams that meet at one server can exceed its port with no flood, and no scheduler could then keep them on time.
// So they start at places from which, at perfect ports, they need only a short queue.
const (
	fairQueue = 50 * time.Millisecond
	maxDraws  = 200
)

// staggerStreams draws starting places until they fit, or else takes the best.
func (r *flooded) staggerStreams(ctx context.Context) error {
	volumes := make([]streamVolume, len(r.streams))
	for i, c := range r.streams {
		units, err := r.Admin().Placement(ctx, c.Group)
		if err != nil {
			return err
		}
		volumes[i] = streamVolume{units, r.unit}
	}
	var best []int64
	var least time.Duration
	for draw := 0; draw == 0 || draw < maxDraws && least > fairQueue; draw++ {
		from := make([]int64, len(r.streams))
		for i, c := range r.streams {
			size := c.Mix[0].Size
			from[i] = size * r.rand.Int64N(volumes[i].size()/size)
		}
		if queue := r.idealQueue(volumes, from); draw == 0 || queue < least {
			best, least = from, queue
		}
	}
	for i := range r.streams {
		r.streams[i].From = best[i]
	}
	return nil
}

type streamVolume struct {
	units    []admin.Unit
	unitSize int64
}

func (v streamVolume) size() int64 { return v.unitSize * int64(len(v.units)) }

// idealQueue is the longest queue that the streams alone make at a port that carries 95% of its rate as data.
func (r *flooded) idealQueue(volumes []streamVolume, from []int64) (longest time.Duration) {
	const step = 50 * time.Millisecond
	type port struct {
		server string
		in     bool
	}
	queues := map[port]time.Duration{}
	for at := time.Duration(0); at < r.lasting+3*leadIn; at += step {
		for i, c := range r.streams {
			v, rate := volumes[i], c.Rate*float64(c.Mix[0].Size)
			copies := v.units[(from[i]+int64(rate*at.Seconds()))%v.size()/v.unitSize].Copies
			takes := time.Duration(rate / (0.95 * float64(r.port)) * float64(step))
			queues[port{copies[0], false}] += takes
			for _, server := range copies {
				if c.Mix[0].Op == load.Write {
					queues[port{server, true}] += takes
				}
			}
		}
		for p := range queues {
			queues[p] = max(queues[p]-step, 0)
			longest = max(longest, queues[p])
		}
	}
	return longest
}
