package iqn

import (
	"regexp"
	"strings"
	"testing"
)

func TestEveryVolumeHasALegalNameOfItsOwn(t *testing.T) {
	legal := regexp.MustCompile(`^iqn\.[a-z0-9.:-]{1,219}$`)
	for _, volume := range []string{"a", "A", "a-b", "a_b", "a.b", "Reel_7-x", "0", strings.Repeat("Z", 128)} {
		for _, want := range []Target{{volume, false}, {volume, true}} {
			name := want.String()
			if got, ok := Parse(strings.ToUpper(name)); !legal.MatchString(name) || !ok || got != want {
				t.Errorf("%+v is called %s, which names %+v", want, name, got)
			}
		}
	}
	for _, name := range []string{"", "a", writable, writable + "a:0", writable + "a:2", writable + "a:-1", writable + "a_b", writable + "a/tag"} {
		if got, ok := Parse(name); ok {
			t.Errorf("%q names %+v", name, got)
		}
	}
}

func TestASnapshotHasOnlyAReadOnlyName(t *testing.T) {
	const name = readOnly + "a.b.mon:18"
	want := Target{"a.b@Mon", true}
	if got, ok := Parse(name); !ok || got != want || (Target{Volume: want.Volume}).String() != name {
		t.Errorf("%s names %+v, which is called %s", name, got, want)
	}
	if got, ok := Parse(writable + "a.b.mon:18"); ok {
		t.Errorf("a writable name gives %+v", got)
	}
}
