package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"filippo.io/age"

	"causeway/internal/base/buf"
	"causeway/internal/base/words"
)

// Each pack of an encrypted backup is an age file, and is named by the checksum of that ciphertext. So only a restore needs a secret
// key, and nothing in the place says anything of the data but its offsets. Records and indexes stay readable.
//
// Recipients come only from the operator. Those in a record decide what may be shared, and never whom a pack is encrypted to:
// whoever can write to the place could otherwise add a key of their own.

const (
	maxRecipients = 16
	// maxSealing bounds what age adds to a pack: a stanza of under 2 KiB for each recipient, and 16 bytes for each 64 KiB.
	maxSealing = 64 << 10
)

// Recipients are the public keys that a backup is encrypted to. The zero value encrypts nothing.
type Recipients struct {
	keys []age.Recipient
	// names has the same keys as text, sorted.
	names []string
}

// ParseRecipients reads age's public keys, one on each line. It refuses text that has none.
func ParseRecipients(text string) (r Recipients, _ error) {
	if strings.Contains(strings.ToUpper(text), "AGE-SECRET-KEY-") {
		return r, errors.New("that is a secret key, which a backup does not need: give its public key, which `age-keygen -y FILE` prints")
	}
	keys, err := age.ParseRecipients(strings.NewReader(text)) //nolint:staticcheck // Debian's age-keygen makes only X25519 keys
	if err != nil {
		return r, fmt.Errorf("%w: give public keys that begin with age1, as `age-keygen` makes them", err)
	}
	for _, key := range keys {
		if name := fmt.Sprint(key); !slices.Contains(r.names, name) {
			r.keys, r.names = append(r.keys, key), append(r.names, name)
		}
	}
	slices.Sort(r.names)
	if len(r.keys) > maxRecipients {
		return Recipients{}, fmt.Errorf("a backup may have %d recipients, and these are %d", maxRecipients, len(r.keys))
	}
	if _, err := age.Encrypt(io.Discard, r.keys...); err != nil {
		return Recipients{}, fmt.Errorf("%w: give either post-quantum keys or others, but not both", err)
	}
	return r, nil
}

// withSealed lends f a pack's data as it is to be stored.
func (r Recipients) withSealed(data []byte, f func(stored []byte) error) error {
	if len(r.keys) == 0 {
		return f(data)
	}
	memory := buf.Get(len(data) + maxSealing)
	defer memory.Release()
	sealed := bytes.NewBuffer(memory.B[:0])
	w, err := age.Encrypt(sealed, r.keys...)
	if err != nil {
		return err
	}
	if _, err := w.Write(data); err != nil {
		return err
	}
	if err := w.Close(); err != nil {
		return err
	}
	return f(sealed.Bytes())
}

// Identities are the secret keys that may open encrypted backups.
type Identities []age.Identity

// ParseIdentities reads a file that age-keygen wrote. Its error quotes none of the file.
func ParseIdentities(text string) (Identities, error) {
	keys, err := age.ParseIdentities(strings.NewReader(text))
	if err != nil {
		return nil, errors.New("it has something other than secret keys, which begin with AGE-SECRET-KEY-: name a file that `age-keygen` wrote")
	}
	return keys, nil
}

// CheckOpen fails unless a backup is plain, or is encrypted to one of the keys.
func (keys Identities) CheckOpen(b Backup) error {
	opens := func(key age.Identity) bool { return slices.Contains(b.Recipients, publicKey(key)) }
	if len(b.Recipients) == 0 || slices.ContainsFunc(keys, opens) {
		return nil
	}
	var wanted []string
	for _, name := range b.Recipients {
		wanted = append(wanted, fmt.Sprintf("%.20s…", name))
	}
	problem := "is encrypted"
	if len(keys) > 0 {
		problem = "is encrypted to none of those keys"
	}
	return fmt.Errorf("%s %s: give --identity the file with the secret key of one of %s", b.Ref(), problem, words.And(wanted))
}

func publicKey(key age.Identity) string {
	switch key := key.(type) {
	case *age.HybridIdentity:
		return key.Recipient().String()
	case *age.X25519Identity: //nolint:staticcheck // as in ParseRecipients
		return key.Recipient().String()
	}
	return ""
}

// withOpened lends f the data of a stored pack. It has authenticated all of that before f sees any.
func (keys Identities) withOpened(p pack, stored []byte, f func(data []byte) error) error {
	if !p.sealed() {
		return f(stored)
	}
	r, err := age.Decrypt(bytes.NewReader(stored), keys...)
	if _, wrongKey := errors.AsType[*age.NoIdentityMatchError](err); wrongKey || len(keys) == 0 {
		return errNoKey
	}
	memory := buf.Get(int(p.Plain))
	defer memory.Release()
	if err == nil {
		_, err = io.ReadFull(r, memory.B)
	}
	if err == nil {
		if n, end := r.Read(make([]byte, 1)); n > 0 || !errors.Is(end, io.EOF) {
			err = errors.New("it does not end where its index says")
		}
	}
	if err != nil {
		return fmt.Errorf("%w: %v", errUndecryptable, err)
	}
	return f(memory.B)
}

var (
	errNoKey         = errors.New("none of the keys in --identity opens it")
	errUndecryptable = errors.New("it does not decrypt")
)

// checkNotPlainByMistake refuses to follow an encrypted backup with a plain one, as a lost setting would.
func (c *creation) checkNotPlainByMistake(o Options) error {
	var latest Backup
	for _, b := range c.backups {
		if !b.unknown() && b.ID > latest.ID {
			latest = b
		}
	}
	if len(latest.Recipients) == 0 || len(o.Recipients.keys) > 0 || o.Plain {
		return nil
	}
	return fmt.Errorf("the last backup, %s, is encrypted, and this one would not be: give --recipient or --recipients-file, or else --plain", latest.Ref())
}

// suits reports whether a backup is encrypted as the new one is to be, so that it may be finished or shared.
func (o Options) suits(b Backup) bool { return slices.Equal(b.Recipients, o.Recipients.names) }
