package store

import (
	"slices"

	"causeway/internal/cluster"
)

// stack is a unit's layer table, and the owner of each block as the unit is now. With that, a read
// looks into one layer however many there are. The owners follow from the chunks, and are never saved.
type stack struct {
	table cluster.LayerTable
	// height is each layer's place in the table, from 1. It is zero for layer 0, and for one that is not listed.
	height [cluster.LayerNumbers]uint8
	// regions goes by the regions of the unit. Nil stands for layer 0.
	regions map[int64]*[RegionChunks]*owners
}

// owners has the owner of each block of a chunk.
type owners [ChunkBlocks]cluster.LayerNumber

// soleOwners are shared by all the chunks that one layer owns whole, which is most of them. They never change.
var soleOwners = func() (all [cluster.LayerNumbers]owners) {
	for layer := range all {
		for i := range all[layer] {
			all[layer][i] = cluster.LayerNumber(layer)
		}
	}
	return all
}()

func (o *owners) shared() bool { return o == &soleOwners[o[0]] }

func (o *owners) give(blocks Mask, to cluster.LayerNumber) {
	for first, n := range blocks.Runs() {
		copy(o[first:first+n], soleOwners[to][:])
	}
}

// ownedBy returns those of some blocks that a layer owns.
func (o *owners) ownedBy(layer cluster.LayerNumber, blocks Mask) (owned Mask) {
	switch {
	case o == &soleOwners[layer]:
		return blocks
	case o.shared():
		return Mask{}
	}
	for i := blocks.next(0); i < ChunkBlocks; i = blocks.next(i + 1) {
		if o[i] == layer {
			owned.Set(i)
		}
	}
	return owned
}

// owners is given a chunk's number in any layer.
func (st *stack) owners(number int64) *owners {
	if r := st.regions[number%layerChunks/RegionChunks]; r != nil && r[number%RegionChunks] != nil {
		return r[number%RegionChunks]
	}
	return &soleOwners[0]
}

func (st *stack) setOwners(number int64, o *owners) {
	if sole := &soleOwners[o[0]]; *o == *sole {
		o = sole
	}
	n := number % layerChunks / RegionChunks
	if st.regions[n] == nil {
		st.regions[n] = new([RegionChunks]*owners)
	}
	st.regions[n][number%RegionChunks] = o
}

// findOwners looks through some layers, from the top, until it has found the wanted blocks. It says nothing of the others.
func (u *unit) findOwners(layers cluster.Layers, number int64, wanted Mask) *owners {
	o := new(owners)
	for i := len(layers) - 1; i >= 0 && !wanted.Empty(); i-- {
		c := u.get(InLayer(layers[i].Number, number))
		o.give(wanted.And(c.covered()), layers[i].Number)
		wanted = wanted.Without(c.covered())
	}
	return o
}

// restack follows a change in the blocks that a chunk above layer 0 covers.
func (u *unit) restack(number int64, had, has Mask) {
	st, layer := u.stack, LayerOf(number)
	if st == nil || st.height[layer] == 0 || had == has {
		return
	}
	if has == fullMask && layer == st.table.Layers.Top() {
		st.setOwners(number, &soleOwners[layer])
		return
	}
	lost, gained := had.Without(has), has.Without(had)
	if !lost.Empty() {
		var room [fewLayers]layerRegion
		st.uncover(number, lost, u.below(room[:0], number/RegionChunks))
	}
	if gained.Empty() {
		return
	}
	o := st.owners(number)
	if o.shared() {
		o = new(*o)
	}
	for i := gained.next(0); i < ChunkBlocks; i = gained.next(i + 1) {
		if st.height[o[i]] < st.height[layer] {
			o[i] = layer
		}
	}
	st.setOwners(number, o)
}

// fewLayers is how many regions a caller of below keeps space for without allocating.
const fewLayers = 8

// layerRegion is a region, and the layer that has it.
type layerRegion struct {
	layer cluster.LayerNumber
	*region
}

// below appends the regions that lie under region n, from the top down to layer 0. A layer that the table lacks has none.
func (u *unit) below(regions []layerRegion, n int64) []layerRegion {
	if u.stack == nil {
		return regions
	}
	base := n * RegionChunks
	for height := int(u.stack.height[LayerOf(base)]) - 1; height >= 0; height-- {
		layer := u.stack.table.Layers[:height].Top()
		if r := u.regions[InLayer(layer, base)/RegionChunks]; r != nil {
			regions = append(regions, layerRegion{layer, r})
		}
	}
	return regions
}

// uncover follows a chunk's ceasing to cover some blocks. Only those that it owned change hands, and only to a layer below.
// So emptying layers from the oldest up, as a rollback does, looks into none of the others that it empties.
func (st *stack) uncover(number int64, blocks Mask, below []layerRegion) {
	o := st.owners(number)
	wanted := o.ownedBy(LayerOf(number), blocks)
	if wanted.Empty() {
		return
	}
	if o.shared() {
		o = new(*o)
	}
	for ; len(below) > 0 && below[0].layer != 0 && !wanted.Empty(); below = below[1:] {
		c := below[0].get(uint16(number % RegionChunks))
		o.give(wanted.And(c.covered()), below[0].layer)
		wanted = wanted.Without(c.covered())
	}
	o.give(wanted, 0)
	st.setOwners(number, o)
}

// unstack follows the removal of r, which was region n.
func (u *unit) unstack(n int64, r *region) {
	base := n * RegionChunks
	if u.stack == nil || u.stack.height[LayerOf(base)] == 0 {
		return
	}
	below := u.below(nil, n)
	for e := range r.each(0, RegionChunks) {
		c := r.expand(e)
		u.stack.uncover(base+int64(e.index), c.covered(), below)
	}
}

// setLayers replaces the table. A layer is empty when it begins and when it ends, so as a rule no owner changes.
// They do on a stale copy that is given its primary's table.
func (u *unit) setLayers(table cluster.LayerTable) {
	if u.stack == nil && table.IsZero() {
		return
	}
	var occupied [cluster.LayerNumbers]bool
	for n := range u.regions {
		occupied[LayerOf(n*RegionChunks)] = true
	}
	order := func(layers cluster.Layers) (numbers []cluster.LayerNumber) {
		for _, l := range layers {
			if occupied[l.Number] {
				numbers = append(numbers, l.Number)
			}
		}
		return numbers
	}
	was := u.stack
	u.stack = &stack{table: table, regions: map[int64]*[RegionChunks]*owners{}}
	for i, l := range table.Layers {
		u.stack.height[l.Number] = uint8(i + 1)
	}
	if was != nil && len(table.Layers) > 0 && slices.Equal(order(was.table.Layers), order(table.Layers)) {
		u.stack.regions = was.regions
		return
	}
	for n, r := range u.regions {
		if u.stack.height[LayerOf(n*RegionChunks)] == 0 {
			continue
		}
		for e := range r.each(0, RegionChunks) {
			c := r.expand(e)
			u.restack(n*RegionChunks+int64(e.index), Mask{}, c.covered())
		}
	}
}
