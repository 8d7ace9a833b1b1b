// Package bays deals a test cluster's servers to racks and machines, the same way in every test bed.
package bays

import "strconv"

// Layout is a number of servers, of racks, and of servers on each machine. Zero disks means one.
type Layout struct{ Servers, Racks, Disks int }

// Place returns the rack and machine of a server, counted from 0. A server that is alone on its machine names none.
//
// Machines h1, h2... are dealt to racks in turn. So are servers, one row of machines after another:
// with three racks and two disks, h1 has s1 and s4, and h4 has s7 and s10.
func (l Layout) Place(server int) (rack, machine string) {
	if l.Disks <= 1 || server >= l.Servers {
		return "r" + strconv.Itoa(server%l.Racks+1), ""
	}
	perRow, machines := l.Racks*l.Disks, (l.Servers+l.Disks-1)/l.Disks
	first := server / perRow * l.Racks
	column := server % perRow % min(l.Racks, machines-first)
	return "r" + strconv.Itoa(column+1), "h" + strconv.Itoa(first+column+1)
}
