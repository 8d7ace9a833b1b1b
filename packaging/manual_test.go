package packaging

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	codeBlock    = regexp.MustCompile("(?s)```.*?```")
	heading      = regexp.MustCompile(`(?m)^#+ (.*)$`)
	notInAnchor  = regexp.MustCompile(`[^\p{L}\p{N} _-]`)
	markdownLink = regexp.MustCompile(`\]\(([^):]+)\)`)
	// Messages, comments, alerts and units name pages from the repository's root.
	namedPage = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md(?:#[\w-]+)?`)
	namedTest = regexp.MustCompile("`(Test\\w+)`")
)

var repository = os.DirFS("..")

// sources returns the text of the files that may point to the manual, by path.
func sources(t *testing.T) map[string]string {
	t.Helper()
	files := map[string]string{}
	err := fs.WalkDir(repository, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if d.IsDir() && name != "." && strings.HasPrefix(d.Name(), ".") {
			return fs.SkipDir
		}
		if !slices.Contains([]string{".md", ".go", ".yml", ".service", ".sh"}, path.Ext(name)) {
			return nil
		}
		text, err := fs.ReadFile(repository, name)
		files[name] = string(text)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func hasSection(page, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(codeBlock.ReplaceAllString(page, ""), -1), func(h []string) bool {
		return strings.ReplaceAll(notInAnchor.ReplaceAllString(strings.ToLower(h[1]), ""), " ", "-") == anchor
	})
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	files := sources(t)
	for name, text := range files {
		targets := namedPage.FindAllString(text, -1)
		if path.Ext(name) == ".md" {
			for _, link := range markdownLink.FindAllStringSubmatch(codeBlock.ReplaceAllString(text, ""), -1) {
				if strings.HasPrefix(link[1], "#") {
					targets = append(targets, name+link[1])
				} else {
					targets = append(targets, path.Join(path.Dir(name), link[1]))
				}
			}
		}
		for _, target := range targets {
			file, anchor, _ := strings.Cut(target, "#")
			if _, err := fs.Stat(repository, file); err != nil || anchor != "" && !hasSection(files[file], anchor) {
				t.Errorf("%s points to %s, which does not exist", name, target)
			}
		}
	}
}

func TestThePromisesNameTestsThatExist(t *testing.T) {
	files := sources(t)
	var tests strings.Builder
	for name, text := range files {
		if strings.HasSuffix(name, "_test.go") {
			tests.WriteString(text)
		}
	}
	for _, page := range []string{"internal/testbed/README.md", "docs/guarantees.md", "docs/known-issues.md"} {
		named := namedTest.FindAllStringSubmatch(files[page], -1)
		if len(named) == 0 {
			t.Errorf("%s names no test", page)
		}
		for _, test := range named {
			if !strings.Contains(tests.String(), "func "+test[1]+"(") {
				t.Errorf("%s names %s, which does not exist", page, test[1])
			}
		}
	}
}

// `disk-lost` quarantines only copies too, and no command can warn somebody who empties a disk.
func TestNoPageAdvisesEmptyingADiskThatWasDeclaredLost(t *testing.T) {
	files, advice := sources(t), regexp.MustCompile(`(?i)start (it|the server) on an empty disk`)
	for _, page := range []string{"docs/runbook.md", "docs/operations.md", "CHANGELOG.md", "docs/releases/b302a5a5.md", "docs/releases/ca46262b.md", "docs/releases/dae66154.md"} {
		if found := advice.FindString(files[page]); found != "" || files[page] == "" {
			t.Errorf("%s is missing, or says %q", page, found)
		}
	}
}
