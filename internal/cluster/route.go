package cluster

import "slices"

// Route is all that a gateway needs of a Unit. Every gateway has every unit's, so the encoding is short.
// It has no field names, so a further field needs a new type.
type Route struct {
	_ struct{} `cbor:",toarray"`

	Unit           UnitID
	Epoch, Swapped Epoch
	// Copies has the primary first, and begins with so many Current ones.
	Copies  []NodeID
	Current int
}

// Route returns the unit's.
func (u *Unit) Route() Route {
	return Route{Unit: u.ID, Epoch: u.Epoch, Swapped: u.Swapped, Copies: u.Copies(), Current: u.CurrentCount()}
}

// ReplaceUnitsWithRoutes shortens a gateway's delta.
func (d *Delta) ReplaceUnitsWithRoutes() {
	d.Routes = slices.Grow(d.Routes, len(d.Units))
	for i := range d.Units {
		d.Routes = append(d.Routes, d.Units[i].Route())
	}
	d.Units = nil
}
