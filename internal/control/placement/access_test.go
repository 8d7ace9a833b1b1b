package placement

import (
	"fmt"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

// lists reads "WRITERS;READERS".
func lists(text string) *cluster.Volume {
	writers, readers, _ := strings.Cut(text, ";")
	return &cluster.Volume{Writers: strings.Fields(writers), Readers: strings.Fields(readers)}
}

func TestWhichChangesMayShutAWriterOut(t *testing.T) {
	for _, c := range []struct {
		identity, before, after string
		want                    bool
	}{
		{"edit1", "", ";viewer", true},
		{"edit1", "", "edit1;viewer", false},
		{"edit1", "edit1", ";edit1", true},
		{"edit1", "edit1", "", false},
		{"edit1", "edit1 10.0.0.0/8", "10.0.0.0/8", true},
		{"edit1", "10.1.0.0/16", "10.0.0.0/8;viewer", false},
		{"edit1", "10.0.0.0/8", "10.0.0.0/16", true},
		{"edit1", "edit2", "edit3", false}, // it is shut out already
		{"edit1/guest", "edit1 edit2", "edit1", false},
		{"edit1/guest", "edit1 edit2", "edit2", true},
		{"/guest", "10.1.0.0/16 10.2.0.0/16", "10.1.0.0/16", true},
		{"10.1.0.1", "10.1.0.0/16 10.2.0.0/16", "10.1.0.0/16", false},
		{"10.1.0.1", "", "10.2.0.0/16;10.1.0.0/16", true},
		{"fd00::1", "", "0.0.0.0/0", true},
	} {
		if got := mayShutOut(c.identity, lists(c.before), lists(c.after)); got != c.want {
			t.Errorf("%s, from %q to %q: got %v", c.identity, c.before, c.after, got)
		}
	}
}

func TestEditingOneEntryKeepsTheOthers(t *testing.T) {
	for _, c := range []struct {
		edit AccessEdit
		want string
	}{
		{AccessEdit{AddReaders: []string{"c"}}, "[a] [b c]"},
		{AccessEdit{AddWriters: []string{"b"}}, "[a b] []"},
		{AccessEdit{AddWriters: []string{"a"}}, "[a] [b]"},
		{AccessEdit{Remove: []string{"a"}}, "[] [b]"},
		{AccessEdit{Remove: []string{"a", "b"}}, "--open"},
		{AccessEdit{Remove: []string{"c"}}, "neither list"},
		{AccessEdit{AddReaders: []string{"c"}, AddWriters: []string{"c"}}, "only once"},
		{AccessEdit{AddReaders: []string{"10.0.0.1"}}, "/32"},
		{AccessEdit{}, "at least one"},
	} {
		before := lists("a;b")
		after, err := c.edit.apply(*before)
		got := fmt.Sprint(after.Writers, after.Readers)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, c.want) || before.Writers[0] != "a" || before.Readers[0] != "b" {
			t.Errorf("%+v gave %q and left %+v, want %q", c.edit, got, before, c.want)
		}
	}
}
