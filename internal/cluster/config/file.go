// Package config reads the files that operators write (a node's settings and
// the cluster file in --dir) and the sizes, rates and durations that they type.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"causeway/internal/cluster/pki"
)

const (
	// formatVersion is the newest value of a file's optional version setting.
	formatVersion = 1
	maxFileSize   = 4 << 20
)

// file is a TOML file being checked. It keeps the first fault found.
type file struct {
	path string
	// lines gives each setting's line by its dotted name. Entries of a list of
	// tables are numbered from 0: "managers.1.address".
	lines map[string]int
	err   error
}

// goTypes matches the part of the decoder's messages that names Go types.
var goTypes = regexp.MustCompile(`cannot (?:decode|store) (?:TOML |an? )?(.*?) (?:into|in) .*?(\S+)$`)

// decode reads a TOML file into v and refuses settings that v lacks.
func decode(path string, v any) (*file, error) {
	in, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = in.Close() }()
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(in, maxFileSize), unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	if err != nil {
		return nil, err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return nil, fmt.Errorf("%s:%d: unknown setting %q: check its spelling and section against docs/settings.md",
			path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := bad.Position()
		cause := strings.TrimPrefix(bad.Error(), "toml: ")
		if m := goTypes.FindStringSubmatch(cause); m != nil {
			cause = "expected " + describeType(m[2]) + ", found " + m[1]
		}
		if strings.HasSuffix(cause, "at start of value") {
			cause = "text must be in quotes"
		}
		source := strings.Split(string(text), "\n")[line-1]
		return nil, fmt.Errorf("%s:%d: %s: correct %.80q", path, line, cause, strings.TrimSpace(source))
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file{path: path, lines: findLines(text)}, nil
}

func describeType(goType string) string {
	switch goType {
	case "string":
		return "text in quotes"
	case "[]string":
		return `a list like ["a", "b"]`
	case "int":
		return "a whole number"
	case "bool":
		return "true or false"
	}
	return "a section or a list of them"
}

// findLines maps the settings of a valid TOML text to their lines.
func findLines(text []byte) map[string]int {
	lines, entries := map[string]int{}, map[string]int{}
	var parser unstable.Parser
	parser.Reset(text)
	note := func(prefix string, n *unstable.Node) string {
		for key := n.Key(); key.Next(); {
			prefix = strings.TrimPrefix(prefix+"."+strings.ToLower(string(key.Node().Data)), ".")
			lines[prefix] = parser.Shape(key.Node().Raw).Start.Line
		}
		return prefix
	}
	var walk func(name string, n *unstable.Node)
	walk = func(name string, n *unstable.Node) {
		if n.Kind == unstable.KeyValue {
			walk(note(name, n), n.Value())
			return
		}
		if n.Raw.Length > 0 {
			lines[name] = parser.Shape(n.Raw).Start.Line
		}
		for i, child := 0, n.Children(); child.Next(); i++ {
			if n.Kind == unstable.Array {
				walk(name+"."+strconv.Itoa(i), child.Node())
			} else {
				walk(name, child.Node())
			}
		}
	}
	for table := ""; parser.NextExpression(); {
		switch n := parser.Expression(); n.Kind {
		case unstable.Table:
			table = note("", n)
		case unstable.ArrayTable:
			list := note("", n)
			table = list + "." + strconv.Itoa(entries[list])
			lines[table] = lines[list]
			entries[list]++
		case unstable.KeyValue:
			walk(table, n)
		}
	}
	return lines
}

var entryNumber = regexp.MustCompile(`\.\d+`)

// blame names a setting and its line, or the line of the section that lacks it.
func (f *file) blame(key string, err error) error {
	place := f.path
	for k := key; k != ""; k = k[:max(0, strings.LastIndex(k, "."))] {
		if line, ok := f.lines[k]; ok {
			place += ":" + strconv.Itoa(line)
			break
		}
	}
	return fmt.Errorf("%s: %s: %w", place, entryNumber.ReplaceAllString(key, ""), err)
}

func (f *file) check(key string, err error) {
	if err != nil && f.err == nil {
		f.err = f.blame(key, err)
	}
}

func (f *file) require(ok bool, key, format string, args ...any) {
	if !ok {
		f.check(key, fmt.Errorf(format, args...))
	}
}

func (f *file) has(key string) bool { return f.lines[key] != 0 }

func (f *file) checkVersion(version int) {
	f.require(version >= 0 && version <= formatVersion, "version", "this program reads version %d, not %d: upgrade it", formatVersion, version)
}

// resolve takes a path as relative to the file's own directory.
func (f *file) resolve(path string) string {
	if filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(filepath.Dir(f.path), path)
}

// Endpoint is a named node's host:port.
type Endpoint struct {
	Name    string `toml:"name"`
	Address string `toml:"address"`
}

func (f *file) checkEndpoints(key string, list []Endpoint) {
	names, addresses := map[string]bool{}, map[string]bool{}
	for i, e := range list {
		at := key + "." + strconv.Itoa(i)
		f.check(at+".name", pki.CheckName(e.Name))
		f.check(at+".address", checkReachable(e.Address))
		f.require(!names[e.Name], at+".name", "%s is listed twice: remove or rename one", e.Name)
		f.require(!addresses[e.Address], at+".address", "%s is listed twice: give each node its own", e.Address)
		names[e.Name], addresses[e.Address] = true, true
	}
}

// splitAddress checks a host:port and returns the host, which may be empty.
func splitAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if n, bad := strconv.ParseUint(port, 10, 16); err != nil || bad != nil || n == 0 {
		return "", fmt.Errorf(`%q is not a host and port: write it like "10.0.0.1:7400" or "[fd00::1]:7400"`, address)
	}
	if host == "" {
		return "", nil
	}
	return host, pki.CheckHost(host)
}

// checkReachable accepts an address that another machine could dial.
func checkReachable(address string) error {
	host, err := splitAddress(address)
	if ip, _ := netip.ParseAddr(host); err == nil && (host == "" || ip.IsUnspecified()) {
		return fmt.Errorf("others cannot dial %q: give the machine's own name or IP address", address)
	}
	return err
}

// IsLoopback reports whether a host:port is open to this machine alone.
func IsLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, _ := netip.ParseAddr(host)
	return host == "localhost" || ip.IsLoopback()
}

// save writes v as a TOML file under a comment.
func save(path, comment string, v any) error {
	text, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return pki.WritePrivate(path, append([]byte("# "+comment+"\n"), text...))
}
