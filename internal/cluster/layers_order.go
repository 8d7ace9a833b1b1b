package cluster

import "slices"

// WithBottom returns the layers with layer 0 before them.
func (ls Layers) WithBottom() Layers { return slices.Concat(Layers{{}}, ls) }

// Around returns the layers below one, from layer 0, and those above it. One that is not listed counts as the highest.
func (ls Layers) Around(n LayerNumber) (below, above Layers) {
	all := ls.WithBottom()
	i := slices.IndexFunc(all, func(l Layer) bool { return l.Number == n })
	if i < 0 {
		return all, nil
	}
	return all[:i], all[i+1:]
}
