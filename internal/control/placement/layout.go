package placement

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"causeway/internal/cluster"
)

// A new volume's layout is chosen before its command is proposed. The entry carries it, and the log only
// checks it, so the defaults may change freely. journal/design/stripes.md has the figures behind them.

// DefaultStripe is that of a volume that asks for neither a stripe nor a unit size, and fills a group.
var DefaultStripe = cluster.Stripe{Run: 1 << 20, Width: 12}

// NoStripe is the Run that asks for units which are each one range of the volume.
const NoStripe = -1

const (
	// A default unit is between these sizes, and at most a server's capacity over unitsPerServer.
	smallestUnit, largestUnit = 16 << 20, 32 << 30
	unitsPerServer            = 32
	// Small servers give a volume no more than someUnits, and nothing gives it more than manyUnits that are below MaxUnitSize.
	someUnits, manyUnits = 128, 8192
	maxRun               = 1 << 30
)

// ChooseLayout fills in what an operator has left at zero, for a new volume of this size.
func (s *State) ChooseLayout(size int64, asked cluster.Layout) (cluster.Layout, error) {
	stripe, err := chooseStripe(size, asked)
	if err != nil {
		return cluster.Layout{}, err
	}
	unitSize, err := chooseUnitSize(size, cmp.Or(asked.UnitSize, s.defaultUnitSize(size, stripe)))
	if stripe.Run != 0 {
		unitSize = min(roundUp(unitSize, stripe.Run), cluster.MaxUnitSize/stripe.Run*stripe.Run)
	}
	return cluster.Layout{UnitSize: unitSize, Stripe: stripe}, err
}

// setLayout gives a volume the layout in an entry, if that is valid.
func (v *volume) setLayout(size, unitSize int64, stripe cluster.Stripe) error {
	unitSize, err := chooseUnitSize(size, unitSize)
	if err != nil {
		return err
	}
	if !(cluster.Layout{UnitSize: unitSize, Stripe: stripe}).Valid() {
		return fmt.Errorf("units of %d bytes cannot have a stripe of %d, %d wide", unitSize, stripe.Run, stripe.Width)
	}
	v.UnitSize, v.Stripe = unitSize, stripe
	return nil
}

func chooseStripe(size int64, asked cluster.Layout) (cluster.Stripe, error) {
	stripe := cluster.Stripe{Run: cmp.Or(asked.Run, DefaultStripe.Run), Width: cmp.Or(asked.Width, DefaultStripe.Width)}
	tiny := size < int64(stripe.Width)*smallestUnit // its units are short runs already, however it grows
	noneByDefault := asked.Stripe == cluster.Stripe{} && (asked.UnitSize != 0 || tiny)
	switch {
	case noneByDefault, asked.Stripe == cluster.Stripe{Run: NoStripe}:
		return cluster.Stripe{}, nil
	case stripe.Run == NoStripe:
		return stripe, fmt.Errorf("a volume without stripes cannot have a width of %d: leave that out", stripe.Width)
	case stripe.Run < 0 || stripe.Run > maxRun || stripe.Run%cluster.ChunkSize != 0:
		return stripe, fmt.Errorf("a stripe cannot have %d bytes: give a whole number of MiB up to 1GiB, such as 4MiB, or none", stripe.Run)
	case stripe.Width < 2 || stripe.Width > cluster.MaxStripeWidth:
		return stripe, fmt.Errorf("a stripe cannot be %d units wide: give a width from 2 to %d", stripe.Width, cluster.MaxStripeWidth)
	}
	return stripe, nil
}

// defaultUnitSize keeps units small beside the median server, so that they can be spread evenly and moved in minutes.
// A striped volume's are cut to fill whole groups, so that all are alike.
func (s *State) defaultUnitSize(size int64, stripe cluster.Stripe) int64 {
	size = max(size, 1)
	most := max(s.medianCapacity()/unitsPerServer, size/someUnits, smallestUnit)
	most = min(int64(1)<<(bits.Len64(uint64(most))-1), largestUnit)
	most = min(max(most, int64(1)<<bits.Len64(uint64(size-1)/manyUnits)), cluster.MaxUnitSize)
	if stripe.Run == 0 {
		return min(defaultUnitSize5(size), most)
	}
	width := int64(stripe.Width)
	units := ((size-1)/(most*width) + 1) * width
	return max((size-1)/units+1, smallestUnit)
}

// UsualLayouts returns the default for a volume of this size, and what that was before format 6.
func (s *State) UsualLayouts(size int64) (now, before cluster.Layout) {
	now, _ = s.ChooseLayout(size, cluster.Layout{}) // it refuses only what is asked for
	return now, cluster.Layout{UnitSize: defaultUnitSize5(size)}
}

// medianCapacity takes a server that has stated none for a large one.
func (s *State) medianCapacity() int64 {
	var capacities []int64
	for _, n := range s.p.Nodes {
		if n.Takes() && n.Capacity > 0 {
			capacities = append(capacities, n.Capacity)
		}
	}
	if len(capacities) == 0 {
		return largestUnit * unitsPerServer
	}
	slices.Sort(capacities)
	return capacities[len(capacities)/2]
}
