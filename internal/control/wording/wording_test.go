package wording

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"causeway/internal/control/fact"
)

func TestEveryKindIsWordedAndNamesStayText(t *testing.T) {
	source, err := os.ReadFile("../fact/fact.go")
	if err != nil {
		t.Fatal(err)
	}
	kinds := regexp.MustCompile(`Kind = "(.*)"`).FindAllSubmatch(source, -1)
	if len(kinds) != len(sentences) {
		t.Errorf("%d kinds have %d sentences", len(kinds), len(sentences))
	}
	const name = "{{.Count}} <b> %s"
	for _, match := range kinds {
		kind := fact.Kind(match[1])
		got := Sentence(fact.Fact{Kind: kind, Name: name, Names: []string{"a"}, Count: 2, Cause: &fact.Fact{Kind: fact.CopyEmpty, Name: name}})
		if got == string(kind) || strings.Contains(sentences[kind], ".Name}}") && !strings.Contains(got, name) {
			t.Errorf("%s is worded %q", kind, got)
		}
	}
}
