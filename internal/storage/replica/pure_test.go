package replica_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The core stays a state machine, and its rules stay written for a list of copies.
func TestCoreIsPure(t *testing.T) {
	allowed := []string{"cmp", "iter", "maps", "math", "slices", "time", "roaring", "buf", "fifo", "cluster", "wire", "writers", "store", "standing"}
	files, _ := filepath.Glob("*.go")
	for _, name := range slices.DeleteFunc(files, func(name string) bool { return strings.HasSuffix(name, "_test.go") }) {
		set := token.NewFileSet()
		file, err := parser.ParseFile(set, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		ast.Inspect(file, func(node ast.Node) bool {
			var bad bool
			switch node := node.(type) {
			case *ast.ImportSpec:
				path := strings.Trim(node.Path.Value, `"`)
				bad = !slices.Contains(allowed, filepath.Base(strings.TrimSuffix(path, "/v2")))
			case *ast.GoStmt, *ast.ChanType:
				bad = true
			case *ast.SelectorExpr:
				of, _ := node.X.(*ast.Ident)
				bad = of != nil && of.Name == "time" && !slices.Contains([]string{"Time", "Duration", "Millisecond", "Second"}, node.Sel.Name) ||
					name != "record.go" && (node.Sel.Name == "Secondary" || node.Sel.Name == "Degraded")
			}
			if bad {
				t.Errorf("%s: the core may not use this", set.Position(node.Pos()))
			}
			return true
		})
	}
}
