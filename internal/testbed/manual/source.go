package main

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
)

// source is the code that the references describe. It is read and not imported, because its comments are their text.
type source struct {
	admin, config *checked
	// comments holds the first paragraph of each field's comment, by where its name is declared.
	comments map[token.Pos]string
}

// checked is a package with its types worked out.
type checked struct {
	*types.Package
	files []*ast.File
	info  types.Info
}

func loadSource() (s *source, err error) {
	build.Default.CgoEnabled = false // as in the product; the importer would otherwise need a C compiler
	positions := token.NewFileSet()
	checker := &types.Config{Importer: importer.ForCompiler(positions, "source", nil)}
	s = &source{comments: map[token.Pos]string{}}
	if s.admin, err = s.load(positions, checker, "internal/control/admin"); err != nil {
		return nil, err
	}
	s.config, err = s.load(positions, checker, "internal/cluster/config")
	return s, err
}

func (s *source) load(positions *token.FileSet, checker *types.Config, dir string) (*checked, error) {
	found, err := build.ImportDir(dir, 0)
	if err != nil {
		return nil, err
	}
	p := &checked{info: types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}}
	for _, name := range found.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(dir, name), nil, parser.ParseComments)
		if err != nil {
			return nil, err
		}
		s.readComments(file)
		p.files = append(p.files, file)
	}
	p.Package, err = checker.Check(dir, positions, p.files, &p.info)
	return p, err
}

func (s *source) readComments(file *ast.File) {
	for node := range ast.Preorder(file) {
		if f, ok := node.(*ast.Field); ok {
			for _, name := range f.Names {
				s.comments[name.Pos()] = firstParagraph(f.Doc.Text() + f.Comment.Text())
			}
		}
	}
}

func firstParagraph(text string) string {
	text, _, _ = strings.Cut(text, "\n\n")
	return strings.Join(strings.Fields(text), " ")
}

// field is a struct's field as an encoding sees it.
type field struct {
	key, goName, comment string
	typ                  types.Type
}

// fields lists what the encoding of that tag makes of a struct. Embedded structs are flattened.
func (s *source) fields(st *types.Struct, tag string) []field {
	var all []field
	for i := range st.NumFields() {
		v := st.Field(i)
		key, _, _ := strings.Cut(reflect.StructTag(st.Tag(i)).Get(tag), ",")
		inner, isStruct := v.Type().Underlying().(*types.Struct)
		switch {
		case v.Embedded() && isStruct && key == "":
			all = append(all, s.fields(inner, tag)...)
		case !v.Exported() || key == "-":
		case key == "":
			all = append(all, field{v.Name(), v.Name(), s.comments[v.Pos()], v.Type()})
		default:
			all = append(all, field{key, v.Name(), s.comments[v.Pos()], v.Type()})
		}
	}
	return all
}

var goIdentifier = regexp.MustCompile(`\b[A-Z]\w*`)

// translate replaces the Go names in a comment with those that users know.
func translate(comment string, names map[string]string) string {
	return goIdentifier.ReplaceAllStringFunc(comment, func(word string) string {
		if name, known := names[word]; known {
			return literal(name)
		}
		return word
	})
}

// sentence drops the name that a Go comment begins with: "Dir is the folder." becomes "The folder."
func sentence(comment, goName string) string {
	rest, named := strings.CutPrefix(comment, goName+" ")
	if !named {
		return comment
	}
	rest = strings.TrimPrefix(strings.TrimPrefix(rest, "is "), "are ")
	return capital(rest)
}

func capital(text string) string {
	return strings.ToUpper(text[:min(1, len(text))]) + text[min(1, len(text)):]
}
