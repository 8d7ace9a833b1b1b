// Package lab drives a Causeway lab through the documented commands.
package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

// Lab is a binary and the folder of its lab.
type Lab struct{ Binary, Dir string }

// Node is a row of `lab nodes`.
type Node struct {
	Name, Role, Rack, Machine, Dir, Settings, NBD, ISCSI, Health string
	PID                                                          int
}

// Use is part of a row of `node list`.
type Use struct {
	Name string
	Used int64 `json:"used_bytes"`
}

// Unit is a row of `placement`.
type Unit struct {
	Volume   string
	Index    int
	Copies   []string
	Degraded bool
}

// Verdict is one that stands.
type Verdict struct {
	Kind    string
	Servers []string
}

// Status is part of `status`.
type Status struct {
	Leader     string
	AnsweredBy string `json:"answered_by"`
	Verdicts   []Verdict
	Units      struct {
		Degraded, Moving, Unavailable int
		TwoOfThree                    int `json:"two_of_three"`
	}
	Waits    []struct{ Reason, Command string }
	Notes    []string
	Moved    int64 `json:"bytes_moved"`
	Resynced int64 `json:"bytes_resynced"`
}

// Run runs a command, and returns all that it printed.
func (l Lab) Run(args ...string) (string, error) {
	stdout, stderr, err := l.run(args)
	return stdout + stderr, err
}

// Ask runs a command with --json.
func (l Lab) Ask(answer any, args ...string) error {
	stdout, _, err := l.run(append([]string{"--json"}, args...))
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(stdout), answer)
}

func (l Lab) run(args []string) (string, string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
	defer cancel()
	var stdout, stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, l.Binary, append([]string{"--dir", l.Dir}, args...)...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &stdout, &stderr, time.Second
	err := cmd.Run()
	if err != nil {
		err = fmt.Errorf("causeway %s: %w: %s", strings.Join(args, " "), err, strings.TrimSpace(stderr.String()))
	}
	return stdout.String(), stderr.String(), err
}

// CopyDirectory replaces one folder with a copy of another.
func CopyDirectory(from, to string) error {
	if err := errors.Join(os.RemoveAll(to), os.MkdirAll(filepath.Dir(to), 0o700)); err != nil {
		return err
	}
	if out, err := exec.Command("cp", "-a", "--sparse=always", from, to).CombinedOutput(); err != nil {
		return fmt.Errorf("cp: %w: %s", err, out)
	}
	return nil
}
