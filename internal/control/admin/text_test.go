package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestSmallMatrixNamesEveryNode(t *testing.T) {
	m := Matrix{
		Servers:  []MatrixNode{{Name: "s1", Rack: "r1"}, {Name: "s3", Rack: "r1"}, {Name: "s2", Rack: "r2"}},
		Gateways: []MatrixNode{{Name: "g1"}, {Name: "g2"}},
		Rows:     []string{"..", "X~", ".?"},
	}
	want := `        g1 g2
r1  s1  .  .
    s3  X  ~
r2  s2  .  ?

. up (3)   X cut (1)   ~ impaired (1)   ? unknown (1)
`
	if got := m.Text(false); got != want {
		t.Errorf("got\n%s\nwant\n%s", got, want)
	}
}

func TestFleetMatrixFitsAScreenAndShowsOneBadLink(t *testing.T) {
	var m Matrix
	for g := range 120 {
		m.Gateways = append(m.Gateways, MatrixNode{Name: fmt.Sprint("g", g+1)})
	}
	for s := range 400 {
		m.Servers = append(m.Servers, MatrixNode{Name: fmt.Sprint("s", s+1), Rack: fmt.Sprint("r", s/20+1)})
		m.Rows = append(m.Rows, strings.Repeat(".", 120))
	}
	m.Rows[216] = strings.Repeat(".", 106) + "X" + strings.Repeat(".", 13)
	lines := strings.Split(m.Text(false), "\n")
	bad := lines[slices.IndexFunc(lines, func(l string) bool { return strings.Contains(l, "X") })]
	at := strings.Index(bad, "X")
	gateway := string([]byte{lines[0][at], lines[1][at], lines[2][at], lines[3][at]})
	if len(lines) > 30 || len(bad) > 140 || strings.Fields(bad)[0] != "s217" || gateway != "g107" {
		t.Errorf("the cut between s217 and g107 is not plain in\n%s", m.Text(false))
	}
	if n := strings.Count(m.Text(true), "\n"); n < 400 {
		t.Errorf("all rows gave %d lines", n)
	}
}

func TestNamesSortByTheirNumbers(t *testing.T) {
	want := []string{"a", "s1", "s2", "s10", "store-1"}
	got := []string{"s10", "store-1", "s2", "a", "s1"}
	if slices.SortFunc(got, compareNames); !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}
