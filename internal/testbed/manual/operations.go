package main

import (
	"cmp"
	"go/ast"
	"go/constant"
	"go/types"
	"slices"
	"strings"
)

// operation is one of package admin's variables of type op.
type operation struct {
	name, summary string
	question      bool
	args, result  types.Type
}

// findOperations returns the questions and then the commands, by name. Each has the comment of the first
// method of admin.Client that calls it.
func findOperations(code *source) []*operation {
	info := &code.admin.info
	byVariable := map[types.Object]*operation{}
	var all []*operation
	for _, init := range info.InitOrder {
		named, isNamed := init.Lhs[0].Type().(*types.Named)
		if !isNamed || named.Obj().Name() != "op" {
			continue
		}
		values := init.Rhs.(*ast.CompositeLit).Elts
		o := &operation{
			name:     constant.StringVal(info.Types[values[0]].Value),
			question: types.ExprString(values[1]) == "question",
			args:     named.TypeArgs().At(0),
			result:   named.TypeArgs().At(1),
		}
		byVariable[init.Lhs[0]] = o
		all = append(all, o)
	}
	names := map[string]string{}
	for _, method := range clientMethods(code) {
		for node := range ast.Preorder(method.Body) {
			id, _ := node.(*ast.Ident)
			if o := byVariable[info.Uses[id]]; o != nil && o.summary == "" {
				o.summary = sentence(firstParagraph(method.Doc.Text()), method.Name.Name)
				names[method.Name.Name] = o.name
			}
		}
	}
	for _, o := range all {
		o.summary = translate(o.summary, names)
	}
	slices.SortFunc(all, func(a, b *operation) int { return cmp.Or(cmp.Compare(b.kind(), a.kind()), cmp.Compare(a.name, b.name)) })
	return all
}

func (o *operation) kind() string {
	if o.question {
		return "question"
	}
	return "command"
}

func clientMethods(code *source) []*ast.FuncDecl {
	var methods []*ast.FuncDecl
	for _, file := range code.admin.files {
		for _, decl := range file.Decls {
			f, isFunc := decl.(*ast.FuncDecl)
			if isFunc && f.Recv != nil && types.ExprString(f.Recv.List[0].Type) == "*Client" {
				methods = append(methods, f)
			}
		}
	}
	return methods
}

func operationsTable(operations []*operation) string {
	byKind := map[string][]string{}
	for _, o := range operations {
		byKind[o.kind()] = append(byKind[o.kind()], literal(o.name))
	}
	t := newTable("kind", "operations")
	for _, kind := range []string{"question", "command"} {
		t.row(kind, strings.Join(byKind[kind], ", "))
	}
	return t.String()
}
