package admin

import (
	"fmt"
	"strings"
)

// Text draws the matrix for a terminal, one letter a link. Unless all is set,
// a large matrix gives one line to a rack's servers whose rows are the same.
func (m Matrix) Text(all bool) string {
	if len(m.Servers) == 0 || len(m.Gateways) == 0 {
		return "The matrix is empty: it needs a server and a gateway.\n"
	}
	const roomyRows, roomyColumns = 30, 16
	lines := m.lines(!all && len(m.Servers) > roomyRows)
	rackWidth, nameWidth, gatewayWidth := 0, 0, 0
	for _, l := range lines {
		rackWidth, nameWidth = max(rackWidth, len(l.rack)), max(nameWidth, len(l.label()))
	}
	for _, g := range m.Gateways {
		gatewayWidth = max(gatewayWidth, len(g.Name))
	}

	var b strings.Builder
	write := func(rack, name string, cell func(column int) string) {
		line := fmt.Sprintf("%-*s  %-*s ", rackWidth, rack, nameWidth, name)
		for i := range m.Gateways {
			if len(m.Gateways) <= roomyColumns {
				line += fmt.Sprintf(" %-*s", gatewayWidth, cell(i))
			} else {
				line += cell(i)
			}
		}
		b.WriteString(strings.TrimRight(line, " ") + "\n")
	}
	if len(m.Gateways) <= roomyColumns {
		write("", "", func(i int) string { return m.Gateways[i].Name })
	} else {
		// The names read downwards.
		for at := range gatewayWidth {
			write("", "", func(i int) string { return fmt.Sprintf("%*s", gatewayWidth, m.Gateways[i].Name)[at : at+1] })
		}
	}
	for i, l := range lines {
		rack := l.rack
		if i > 0 && rack == lines[i-1].rack {
			rack = ""
		}
		write(rack, l.label(), func(i int) string { return l.cells[i : i+1] })
	}
	cells := strings.Join(m.Rows, "")
	fmt.Fprintf(&b, "\n. up (%d)   X cut (%d)   ~ impaired (%d)   ? unknown (%d)\n",
		strings.Count(cells, "."), strings.Count(cells, "X"), strings.Count(cells, "~"), strings.Count(cells, "?"))
	return b.String()
}

// line is the servers of one rack that have the same row.
type line struct {
	rack, cells string
	servers     []string
}

func (l line) label() string {
	if len(l.servers) == 1 {
		return l.servers[0]
	}
	return fmt.Sprintf("%s +%d", l.servers[0], len(l.servers)-1)
}

func (m Matrix) lines(fold bool) []line {
	var lines []line
	index := map[[2]string]int{}
	for i, s := range m.Servers {
		key := [2]string{s.Rack, m.Rows[i]}
		at, seen := index[key]
		if !seen || !fold {
			at, index[key] = len(lines), len(lines)
			lines = append(lines, line{rack: s.Rack, cells: m.Rows[i]})
		}
		lines[at].servers = append(lines[at].servers, s.Name)
	}
	return lines
}
