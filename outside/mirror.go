package main

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"causeway/outside/history"
	"causeway/outside/nbd"
)

// stripe is the part of a mirror that one worker has to itself.
const stripe = 8 * mib

// mirror is a volume of one unit, and the bytes that it must hold. Unlike a history, it can judge trims and parts of blocks.
type mirror struct {
	*client
	want []byte
	// written counts bytes, and failures the requests that had to be sent again.
	written, failures atomic.Int64
}

func (t *trial) mirror(name string, size int64) *mirror {
	v := t.create(name, 1, size)
	t.volumes = slices.DeleteFunc(t.volumes, func(o *volume) bool { return o == v }) // it keeps no history
	return &mirror{client: v.connect(alice, "g1"), want: make([]byte, size)}
}

// request tries again after EIO, which says nothing of what the volume holds.
func (m *mirror) request(cmd nbd.Command, offset int64, length int, data []byte) (r nbd.Reply) {
	for range 3 {
		if r = m.unrecorded(cmd, offset, length, data); !errors.Is(r.Err, syscall.EIO) {
			break
		}
		m.failures.Add(1)
	}
	return r
}

// scribble writes random bytes.
func (m *mirror) scribble(random *rand.Rand, offset int64, length int) error {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte(content(0, history.Value(random.Uint64())))).Read(data)
	err := m.request(nbd.Write, offset, length, data).Err
	if err == nil {
		copy(m.want[offset:], data)
		m.written.Add(int64(length))
	}
	return err
}

func (m *mirror) trim(offset int64, length int) error {
	err := m.request(nbd.Trim, offset, length, nil).Err
	if err == nil {
		clear(m.want[offset:][:length])
	}
	return err
}

func (m *mirror) compare(offset int64, length int) error {
	r := m.request(nbd.Read, offset, length, nil)
	for at := 0; at < len(r.Data); at += blockSize {
		if got := r.Data[at:min(at+blockSize, length)]; !bytes.HasPrefix(m.want[offset+int64(at):], got) {
			m.v.t.fault("volume %s has wrong bytes in the 4 KiB from %d", m.v.name, offset+int64(at))
			break
		}
	}
	return r.Err
}

// fill writes the volume's first bytes.
func (m *mirror) fill(size int64) {
	for at := int64(0); at < size; at += mib {
		m.v.t.must(m.scribble(m.v.t.random, at, mib))
	}
}

func (m *mirror) audit() {
	var err error
	for at := int64(0); at < m.Size && err == nil; at += mib {
		err = m.compare(at, mib)
	}
	m.v.t.expect(err == nil, "volume %s could not be read: %v", m.v.name, err)
}

// churn writes, trims and reads every stripe as fast as the volume answers, until stop is called.
func (m *mirror) churn() (stop func()) {
	var stopping atomic.Bool
	var workers sync.WaitGroup
	for start := int64(0); start < m.Size; start += stripe {
		random := rand.New(rand.NewPCG(m.v.t.random.Uint64(), 0))
		workers.Go(func() {
			var err error
			for err == nil && !stopping.Load() {
				err = m.step(random, start)
			}
			m.v.t.expect(err == nil, "a request to %s failed for good: %v", m.v.name, err)
		})
	}
	stop = func() { stopping.Store(true); workers.Wait() }
	m.v.t.atEnd(stop)
	return stop
}

func (m *mirror) step(random *rand.Rand, start int64) error {
	grain := []int{512, blockSize, blockSize, 64 << 10, mib}[random.IntN(5)]
	length := grain * (1 + random.IntN(3))
	offset := start + int64(grain*random.IntN((stripe-length)/grain+1))
	switch random.IntN(6) {
	case 0:
		return m.trim(offset, length)
	case 1:
		return m.compare(offset, length)
	}
	return m.scribble(random, offset, min(length, mib/2))
}
