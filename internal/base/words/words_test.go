package words

import (
	"strings"
	"testing"
)

func TestRanges(t *testing.T) {
	for in, want := range map[string]string{
		"":                            "",
		"s10 s2 s1 s9 s3":             "s1-3, s9-10",
		"edge s01 s02 7":              "7, edge, s01, s02",
		"s1 s3 s5 s7 s9 s11 s13 s14":  "s1, s3, s5, s7, s9, s11 and 2 more",
		"s99999999999999999999999 s0": "s0, s99999999999999999999999",
	} {
		if got := Ranges(strings.Fields(in)); got != want {
			t.Errorf("Ranges(%q) = %q, want %q", in, got, want)
		}
	}
}

func TestListsAreCutShort(t *testing.T) {
	names := strings.Fields("a b c d e f g")
	for _, c := range [][2]string{
		{And(nil), ""},
		{And(names[:1]), "a"},
		{And(names[:6]), "a, b, c, d, e and f"},
		{And(names), "a, b, c, d, e and 2 others"},
		{Some(names[:2], 2), "a, b"},
		{Some(names[:2], 9), "a, b and 7 more"},
		{Some(names, 7), "a, b, c, d, e, f and 1 more"},
	} {
		if c[0] != c[1] {
			t.Errorf("got %q, want %q", c[0], c[1])
		}
	}
}
