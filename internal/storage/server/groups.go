package server

// groups has a set for each key. None is empty.
type groups[K, V comparable] map[K]map[V]bool

func (g groups[K, V]) set(key K, value V, member bool) {
	if member {
		if g[key] == nil {
			g[key] = map[V]bool{}
		}
		g[key][value] = true
		return
	}
	delete(g[key], value)
	if len(g[key]) == 0 {
		delete(g, key)
	}
}
