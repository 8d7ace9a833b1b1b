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
		all[layer].give(fullMask, cluster.LayerNumber(layer))
	}
	return all
}()

func (o *owners) shared() bool { return o == &soleOwners[o[0]] }

func (o *owners) give(blocks Mask, to cluster.LayerNumber) {
	for i := blocks.next(0); i < ChunkBlocks; i = blocks.next(i + 1) {
		o[i] = to
	}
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
	if !had.Without(has).Empty() {
		st.setOwners(number, u.findOwners(st.table.Layers, number, fullMask))
		return
	}
	o, gained := st.owners(number), has.Without(had)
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
		for _, e := range r.entries {
			c := r.expand(e)
			u.restack(n*RegionChunks+int64(e.index), Mask{}, c.covered())
		}
	}
}
