package cluster

// Gap is the epochs between two that followed each other in a log. Only another history can have had one of them.
type Gap struct{ After, Before Epoch }

// Has reports whether an epoch lies in it.
func (g Gap) Has(e Epoch) bool { return g.After < e && e < g.Before }
