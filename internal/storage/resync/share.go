package resync

import (
	"encoding/binary"
	"math"
	"sync"
	"time"

	"causeway/internal/transport/fair"
)

// shareMeter measures the copies' share of a server's traffic in one direction.
type shareMeter struct {
	total func() uint64 // bytes since the server started

	mu     sync.Mutex
	since  time.Time
	before uint64 // total, then
	copied int
	share  float64
}

// add counts a piece, and returns the share in the last span.
func (m *shareMeter) add(now time.Time, size int) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.copied += size
	if now.Sub(m.since) >= fair.ShareSpan {
		total := m.total()
		m.share = float64(m.copied) / float64(max(total-m.before, uint64(m.copied), 1))
		m.since, m.before, m.copied = now, total, 0
	}
	return m.share
}

// load counts a piece that has crossed this server, and returns what it should heed.
func (p *Pacer) load(way *shareMeter, size int) fair.Load {
	load := p.clients()
	load.Share = way.add(time.Now(), size)
	return load
}

const arrivalSize = 11

// Arrival is a learner's answer to a piece that went ahead: the time on its own clock, and its server's load.
func (p *Pacer) Arrival(size int) []byte {
	load := p.load(&p.in, size)
	var serves byte
	if load.Serves {
		serves = 1
	}
	reply := binary.LittleEndian.AppendUint64(make([]byte, 0, arrivalSize), uint64(time.Since(p.born)))
	return append(reply, byte(math.Round(load.Share*math.MaxUint8)), byte(load.Need), serves)
}

func parseArrival(reply []byte) (at time.Duration, load fair.Load, ok bool) {
	if len(reply) != arrivalSize {
		return 0, load, false
	}
	load = fair.Load{Share: float64(reply[8]) / math.MaxUint8, Need: fair.Need(reply[9]), Serves: reply[10] != 0}
	return time.Duration(binary.LittleEndian.Uint64(reply)), load, true
}
