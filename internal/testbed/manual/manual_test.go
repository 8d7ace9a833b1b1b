package main

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/pmezard/go-difflib/difflib"

	"causeway/internal/control/admin"
)

func TestTheReferencesAgreeWithTheCode(t *testing.T) {
	t.Chdir("../../..")
	want, err := references(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	for path, text := range want {
		stored, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		diff, err := difflib.GetUnifiedDiffString(difflib.UnifiedDiff{A: difflib.SplitLines(string(stored)), B: difflib.SplitLines(text)})
		if err != nil || diff != "" {
			t.Errorf("%s is stale: run `go run ./internal/testbed/manual`\n%s", path, diff)
		}
	}
}

// The schemas come from the source and not from encoding/json, so compare the two.
func TestTheSchemasFitWhatIsEncoded(t *testing.T) {
	doc, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.json")
	if err != nil {
		t.Fatal(err)
	}
	volume := admin.Volume{Name: "a", Size: 1 << 40}
	for name, value := range map[string]any{
		"Backup":        admin.Backup{Epoch: 7, Data: []byte{0, 255}},
		"Risk":          admin.Risk{Epoch: 7},
		"Status":        admin.Status{},
		"TrashedVolume": admin.TrashedVolume{Volume: volume, Deleted: time.Now()},
	} {
		var encoded map[string]any
		text, _ := json.Marshal(value)
		if err := json.Unmarshal(text, &encoded); err != nil {
			t.Fatal(err)
		}
		for key, field := range encoded {
			property := doc.Components.Schemas[name].Value.Properties[key]
			if property == nil {
				t.Errorf("the schema of %s lacks %s", name, key)
				continue
			}
			unfilledList := field == nil && property.Value.Type.Is(openapi3.TypeArray) // the service sends []
			if err := property.Value.VisitJSON(field); err != nil && !unfilledList {
				t.Errorf("%s of %s: %v", key, name, err)
			}
		}
	}
}
