package load

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
)

const blockSize = cluster.BlockSize

// Op is a kind of request.
type Op = proto.Command

// The kinds of request that a workload may send.
const (
	Read  = proto.CmdRead
	Write = proto.CmdWrite
	Zero  = proto.CmdWriteZeroes
	Trim  = proto.CmdTrim
)

// Class is one ingredient of a workload.
type Class struct {
	Op     Op
	Weight float64 // its share of the requests, relative to the other classes
	// Size is a multiple of 4 KiB. With MaxSize, sizes are drawn evenly between
	// the two, and offsets are aligned to 4 KiB instead of to Size.
	Size, MaxSize int64
	// Zipf skews the offsets with this exponent, which must not be 1. Zero
	// spreads them evenly. Clients with the same span have the same hot blocks.
	Zipf float64
	// Sequential makes each request begin where the client's last such ended.
	Sequential bool
}

// Workload is what one client sends.
type Workload struct {
	Mix []Class
	// Span confines the client to the volume's first bytes. Zero means all.
	Span int64
	// From is where the sequential requests begin, a multiple of 4 KiB.
	From int64
	// Depth bounds the requests in flight.
	Depth int
	// Rate, in requests a second, makes the loop open: requests fall due at
	// random times, whether or not they can be sent, and their latency counts
	// from then. With zero, a request is due when an earlier one ends.
	Rate float64
	// Steady spaces the requests evenly instead, as a film's frames are.
	Steady bool
	// CheckAside checks answers on other goroutines than the one that receives them, which would limit a fast stream.
	// Each request then counts as ending later, so it is only for reads of a volume that nobody writes.
	CheckAside bool
}

// Small is a mix of 4 KiB requests, of which a share are reads.
func Small(reads, zipf float64) []Class {
	return []Class{
		{Op: Read, Weight: reads, Size: blockSize, Zipf: zipf},
		{Op: Write, Weight: 1 - reads, Size: blockSize, Zipf: zipf},
	}
}

// Editing is a workstation's mix: most requests are small and skewed, and most
// bytes are reads of video. A request moves about 110 KiB on average.
func Editing() []Class {
	return []Class{
		{Op: Read, Weight: 66, Size: blockSize, Zipf: 0.99},
		{Op: Write, Weight: 28, Size: blockSize, Zipf: 0.99},
		{Op: Read, Weight: 4.5, Size: 256 << 10, MaxSize: 4 << 20},
		{Op: Write, Weight: 1.5, Size: 256 << 10, MaxSize: 1 << 20},
	}
}

// Hostile is a mix for finding bugs: requests of every kind that overlap on a
// few hot blocks, and some that cross chunks.
func Hostile() []Class {
	return []Class{
		{Op: Read, Weight: 45, Size: blockSize, MaxSize: 4 * blockSize, Zipf: 1.1},
		{Op: Write, Weight: 45, Size: blockSize, MaxSize: 4 * blockSize, Zipf: 1.1},
		{Op: Read, Weight: 3, Size: blockSize, MaxSize: 256 << 10},
		{Op: Write, Weight: 3, Size: blockSize, MaxSize: 256 << 10},
		{Op: Zero, Weight: 3, Size: blockSize, MaxSize: 8 * blockSize, Zipf: 1.1},
		{Op: Trim, Weight: 0.5, Size: blockSize, MaxSize: 3 << 20},
	}
}

// Validate says what is wrong with a workload, as Start would.
func (w Workload) Validate() error {
	if w.Depth < 1 || !(w.Rate >= 0) || math.IsInf(w.Rate, 0) || w.Span < 0 {
		return errors.New("a workload needs a depth of at least 1, and no negative rate or span")
	}
	if w.From < 0 || w.From%blockSize != 0 {
		return fmt.Errorf("a workload cannot begin at offset %d: give a multiple of 4 KiB", w.From)
	}
	total := 0.0
	for _, c := range w.Mix {
		total += c.Weight
		switch {
		case c.Op != Read && c.Op != Write && c.Op != Zero && c.Op != Trim:
			return fmt.Errorf("a workload cannot send command %d", c.Op)
		case c.Size <= 0 || c.Size%blockSize != 0 || c.MaxSize%blockSize != 0 || max(c.Size, c.MaxSize) > nbd.MaxPayload:
			return fmt.Errorf("request sizes %d to %d are not multiples of 4 KiB up to 32 MiB", c.Size, c.MaxSize)
		case c.Weight < 0 || c.Zipf < 0 || c.Zipf == 1:
			return errors.New("a weight must not be negative, nor a zipf exponent negative or exactly 1")
		}
	}
	if total == 0 {
		return errors.New("a workload needs a class with some weight")
	}
	return nil
}

// MeanSize returns the bytes in an average request.
func (w Workload) MeanSize() float64 {
	var bytes, weight float64
	for _, c := range w.Mix {
		bytes, weight = bytes+c.Weight*float64(c.Size+max(c.Size, c.MaxSize))/2, weight+c.Weight
	}
	return bytes / weight
}

func (w Workload) writes() bool {
	return slices.ContainsFunc(w.Mix, func(c Class) bool { return c.Op != Read && c.Weight > 0 })
}

// span returns how many bytes of an export the workload uses.
func (w Workload) span(size int64) int64 {
	if w.Span > 0 {
		size = min(size, w.Span)
	}
	return size - size%blockSize
}

// generator draws requests.
type generator struct {
	mix    []Class
	span   int64
	total  float64
	rand   *rand.Rand
	cursor int64 // of sequential requests
}

func newGenerator(mix []Class, span int64, r *rand.Rand) *generator {
	g := &generator{mix: mix, span: span, rand: r}
	for _, c := range mix {
		g.total += c.Weight
	}
	return g
}

// zipf draws a rank below n by inverting the integral of x^-s from 1/2 to
// n+1/2. Unlike rand.Zipf, that allows the usual exponents just below 1.
func (g *generator) zipf(s float64, n int64) uint64 {
	low, high := math.Pow(0.5, 1-s), math.Pow(float64(n)+0.5, 1-s)
	x := math.Pow(low+g.rand.Float64()*(high-low), 1/(1-s))
	return uint64(min(max(int64(x-0.5), 0), n-1))
}

func (g *generator) next() (op Op, offset, length int64) {
	i := 0
	for x := g.rand.Float64() * g.total; i < len(g.mix)-1 && x >= g.mix[i].Weight; i++ {
		x -= g.mix[i].Weight
	}
	c := g.mix[i]
	length, align := c.Size, min(c.Size, g.span)
	if c.MaxSize > c.Size {
		length += blockSize * g.rand.Int64N((c.MaxSize-c.Size)/blockSize+1)
		align = blockSize
	}
	places := g.span / align
	switch {
	case c.Sequential:
		offset = g.cursor
		g.cursor = min(offset+length, g.span) % g.span
	case c.Zipf == 0:
		offset = align * g.rand.Int64N(places)
	default:
		// Multiplying by a prime scatters the hot places over the volume's units.
		const prime = 2654435761
		offset = align * int64(g.zipf(c.Zipf, places)*prime%uint64(places))
	}
	return c.Op, offset, min(length, g.span-offset)
}
