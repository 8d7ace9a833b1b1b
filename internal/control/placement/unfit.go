package placement

// drainUnfit drains the servers whose file systems cannot keep a store's promises, while fit ones work in two racks.
// With fewer, units would have nowhere to go, and a copy on such a disk is better than none.
//
// It acts only when that changes for a server, so an operator's undrain lasts. It ends only the drains that it began.
func (t *txn) drainUnfit(servers []*Node) {
	var fitRacks []string
	for _, n := range servers {
		works := !n.Down && !n.DiskLost
		if works && !n.Unfit && (!n.Draining || n.DrainedAsUnfit) {
			fitRacks = append(fitRacks, n.Rack)
		}
	}
	replaceable := len(distinct(fitRacks)) >= 2
	for _, n := range servers {
		wanted := n.Unfit && replaceable
		overridden := n.Unfit && n.DrainedAsUnfit && !n.Draining
		switch {
		case wanted && !n.DrainedAsUnfit && !n.Draining:
			t.touchNode(n)
			n.DrainedAsUnfit, n.Draining = true, true
		case !wanted && n.DrainedAsUnfit && !overridden:
			t.touchNode(n)
			n.Draining = n.Draining && (n.DrainedAgain || n.Straddles)
			n.DrainedAsUnfit, n.DrainedAgain = false, false
		}
	}
}
