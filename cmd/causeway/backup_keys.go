package main

import (
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"causeway/internal/backup"
	"causeway/internal/base/words"
)

// recipientFlags name the public keys that a new backup is encrypted to.
type recipientFlags struct{ keys, files []string }

func (f *recipientFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.keys, "recipient", nil, "encrypt the data to this public `key` of age; give two, and keep one's secret offline")
	cmd.Flags().StringArrayVar(&f.files, "recipients-file", nil, "the same for each key in this `file`")
}

// read refuses a flag that gives no key, as a script's unset variable would. That must not come to mean a plain backup.
func (f *recipientFlags) read() (all backup.Recipients, _ error) {
	texts := f.keys
	for _, key := range f.keys {
		if _, err := backup.ParseRecipients(key); err != nil {
			return all, fmt.Errorf("--recipient: %w", err)
		}
	}
	for _, file := range f.files {
		text, err := os.ReadFile(file)
		if err == nil {
			_, err = backup.ParseRecipients(string(text))
		}
		if err != nil {
			return all, fmt.Errorf("--recipients-file %s: %w", file, err)
		}
		texts = append(texts, string(text))
	}
	if len(texts) == 0 {
		return all, nil
	}
	return backup.ParseRecipients(strings.Join(texts, "\n"))
}

func identityFlag(cmd *cobra.Command, help string) { cmd.Flags().StringArray("identity", nil, help) }

// readIdentities returns the secret keys of a command's --identity, if it has that flag.
func readIdentities(cmd *cobra.Command) (all backup.Identities, _ error) {
	files, _ := cmd.Flags().GetStringArray("identity")
	for _, file := range files {
		if strings.HasPrefix(strings.ToUpper(file), "AGE-SECRET-KEY-") {
			return nil, fmt.Errorf("--identity takes the name of a file, and not the key itself, which others could see")
		}
		text, err := os.ReadFile(file)
		if err != nil {
			return nil, fmt.Errorf("--identity: %w", err)
		}
		keys, err := backup.ParseIdentities(string(text))
		if err != nil {
			return nil, fmt.Errorf("--identity %s: %w", file, err)
		}
		all = append(all, keys...)
	}
	return all, nil
}

func describeEncryption(b backup.Backup) string {
	switch {
	case len(b.Recipients) > 0:
		return "to " + words.Count(len(b.Recipients), "key")
	case b.Snapshot.Size == 0: // no record of it could be read
		return "-"
	}
	return "no"
}
