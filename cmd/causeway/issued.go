package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

// The log does not know what an authority has issued, so it takes any serial number, and a mistyped one revokes nothing.
// The directory that issues credentials therefore lists their numbers, one to a line with the holder's name.

func (a *app) credentialsDir() string { return filepath.Dir(config.CredentialPath(a.dir, "any")) }

func (a *app) issuedPath() string { return filepath.Join(a.credentialsDir(), "issued.txt") }

// recordIssued lists new credentials, and those that they replace, whose files are about to go.
func (a *app) recordIssued(infos []credentialInfo) error {
	var lines []byte
	for _, c := range infos {
		if c.Replaces != "" {
			lines = fmt.Appendln(lines, c.Replaces, c.Name)
		}
		lines = fmt.Appendln(lines, c.Serial, c.Name)
	}
	if err := os.MkdirAll(a.credentialsDir(), 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(a.issuedPath(), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(lines)
	return errors.Join(err, f.Close())
}

// chapSerial stands in the list for a name's CHAP secrets.
const chapSerial = "chap"

// hasIssued reports whether this directory has given a name a certificate or CHAP secrets.
func (a *app) hasIssued(name string) bool {
	if _, err := os.Stat(config.CredentialPath(a.dir, name)); err == nil {
		return true
	}
	issued, _ := os.ReadFile(a.issuedPath()) // without it, there is only a warning too many
	return strings.Contains(string(issued), " "+name+"\n")
}

// hasIssuedSerial reports whether this directory has issued, or holds, a certificate of that number.
func (a *app) hasIssuedSerial(serial string) bool {
	issued, _ := os.ReadFile(a.issuedPath()) // without it, the number is revoked as a name too
	return strings.Contains("\n"+string(issued), "\n"+serial+" ") || len(a.heldCredentials([]string{serial})) > 0
}

// unknownSerials returns the numbers that this directory has neither issued nor holds, and that are not revoked already.
// Whatever cannot be read leaves more of them unknown, and so only costs a question.
func (a *app) unknownSerials(ctx context.Context, c *admin.Client, serials []string) []string {
	if len(serials) == 0 {
		return nil
	}
	known, _ := c.Revoked(ctx)
	issued, _ := os.ReadFile(a.issuedPath())
	known = append(known, strings.Fields(string(issued))...)
	for _, held := range a.heldCredentials(serials) {
		known = append(known, held.Serial)
	}
	return slices.DeleteFunc(slices.Clone(serials), func(serial string) bool { return slices.Contains(known, serial) })
}

// checkTyped refuses a serial number that fails its check digits. Those of earlier releases have none, so it also
// refuses one that shares an end with another that this directory knows: one typing error spares an end, and chance gives none.
func (a *app) checkTyped(serial string) error {
	const end = 14
	if err := cluster.CheckSerial(serial); err != nil || a.hasIssuedSerial(serial) {
		return err
	}
	issued, _ := os.ReadFile(a.issuedPath()) // without it, there is still a question
	var known []string
	for line := range strings.Lines(string(issued)) {
		number, _, _ := strings.Cut(line, " ")
		known = append(known, number)
	}
	for _, held := range a.allCredentials() {
		known = append(known, held.Serial)
	}
	for _, other := range known {
		if strings.HasPrefix(other, serial[:end]) || strings.HasSuffix(other, serial[len(serial)-end:]) {
			return fmt.Errorf("the serial number %s looks like a mistyped %s, so nothing was revoked: check its digits", serial, other)
		}
	}
	return nil
}

// heldCredentials returns those of the directory's files that have one of the serial numbers.
func (a *app) heldCredentials(serials []string) []cluster.Credential {
	if len(serials) == 0 {
		return nil
	}
	return slices.DeleteFunc(a.allCredentials(), func(c cluster.Credential) bool { return !slices.Contains(serials, c.Serial) })
}

func (a *app) allCredentials() (held []cluster.Credential) {
	entries, _ := os.ReadDir(a.credentialsDir()) // not every directory has any
	for _, e := range entries {
		creds, err := pki.Load(filepath.Join(a.credentialsDir(), e.Name()))
		if err == nil {
			held = append(held, claims(creds))
		}
	}
	return held
}
