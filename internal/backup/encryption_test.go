package backup

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"filippo.io/age"
)

// keyPair is a secret key, and the options that encrypt to it.
type keyPair struct {
	secret  Identities
	options Options
}

func newKeyPair(t *testing.T) keyPair {
	key, err := age.GenerateHybridIdentity()
	if err != nil {
		t.Fatal(err)
	}
	recipients, err := ParseRecipients("# a comment\n" + key.Recipient().String())
	if err != nil {
		t.Fatal(err)
	}
	return keyPair{Identities{key}, Options{Recipients: recipients}}
}

// opening returns the same place as a command sees it that has some secret keys.
func (r rig) opening(keys Identities) rig {
	opened := rigAt(r.T, r.place)
	opened.Keys = keys
	return opened
}

func TestOnlyARestoreNeedsTheSecretKey(t *testing.T) {
	r, v, key := newRig(t), newVolume("a", 1), newKeyPair(t)
	r.createWith(v.write(0, perPack+9).write(perSegment, 3), key.options)
	r.createWith(v.write(5, 2).trim(100, 7), key.options)
	last := r.createWith(v.write(0, perPack*7/8), key.options) // so that the first pack's rest is copied again
	if last.Base == "" || last.Added > packSize+maxSealing {
		t.Errorf("the last backup is no incremental: %+v", last)
	}
	r.opening(key.secret).check(v)
	for name, object := range r.objects {
		for _, word := range []uint64{v.live.words[0], v.live.words[perSegment]} {
			if bytes.Contains(object, binary.BigEndian.AppendUint64(nil, word)) {
				t.Fatalf("%s has the volume's data in the clear", name)
			}
		}
	}
	r.must(r.prune(1))
	for _, as := range []rig{r, r.opening(key.secret)} {
		if checked, err := as.Verify(t.Context(), r.all()); err != nil || len(checked) != 1 || checked[0].State != Whole {
			t.Fatalf("got %+v, %v", checked, err)
		}
	}
	r.opening(key.secret).check(v)

	wrong := r.opening(newKeyPair(t).secret)
	_, err := wrong.Verify(t.Context(), r.all())
	r.refused(err, "encrypted to none of those keys")
	r.refused(r.Keys.CheckOpen(last), "give --identity")
	for _, as := range []rig{r, wrong} {
		to := newImage()
		if err := as.Restore(t.Context(), last, to); err == nil || isDamage(err) || len(to.words) > 0 {
			t.Errorf("without the key, a restore wrote %d blocks, and gave %v", len(to.words), err)
		}
	}
}

func TestEachRecipientOpensABackup(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	var keys []keyPair
	var text string
	for range maxRecipients {
		keys = append(keys, newKeyPair(t))
		text += keys[len(keys)-1].options.Recipients.names[0] + "\n"
	}
	all, err := ParseRecipients(text + text)
	r.must(err)
	b := r.createWith(v.write(0, perPack), Options{Recipients: all})
	for _, key := range []keyPair{keys[0], keys[maxRecipients-1]} {
		r.must(key.secret.CheckOpen(b))
		r.opening(key.secret).check(v)
	}
	_, err = ParseRecipients(text + newKeyPair(t).options.Recipients.names[0])
	r.refused(err, "may have 16 recipients")
}

func TestABackupSharesNothingThatOtherKeysOpen(t *testing.T) {
	r, v, first, second := newRig(t), newVolume("a", 1), newKeyPair(t), newKeyPair(t)
	r.create(v.write(0, 8))
	for _, key := range []keyPair{first, second} {
		b := r.createWith(v.write(20, 1), key.options)
		if b.Base != "" {
			t.Fatalf("%+v shares with a backup that other keys open", b)
		}
		r.opening(key.secret).restores(b, v.live)
	}
	_, err := r.Create(t.Context(), v, Options{})
	r.refused(err, "or else --plain")
	plain := r.createWith(v, Options{Plain: true})
	r.restores(plain, v.live)
	if next := r.create(v.write(0, 1)); plain.record.Version != plainVersion || next.Base != plain.ID {
		t.Errorf("the plain backups are %+v and %+v", plain, next)
	}
}

// Whatever step a run stops at, and whichever keys the next has, no pack is stored for other keys than that run was given.
func TestAnInterruptedBackupGoesOnOnlyWithItsOwnKeys(t *testing.T) {
	key := newKeyPair(t)
	for name, first := range map[string]Options{"plain": {}, "other keys": newKeyPair(t).options, "the same": key.options} {
		for n := int64(1); ; n++ {
			r, v := newRig(t), newVolume("a", 1).write(0, 4).write(perSegment, 4)
			stopping, reached := r.stoppingAt(n)
			if _, _ = stopping.Create(t.Context(), v, first); !reached() {
				break
			}
			before := r.keys(packSuffix)
			b := r.createWith(v.write(1, 1), key.options)
			r.opening(key.secret).restores(b, v.live)
			for _, stored := range r.keys(packSuffix) {
				_, err := age.Decrypt(bytes.NewReader(r.objects[stored]), key.secret...)
				if err != nil && !strings.Contains(fmt.Sprint(before), stored) {
					t.Fatalf("%s, step %d: %s was stored for other keys: %v", name, n, stored, err)
				}
			}
		}
	}
}

// The checksums are no secret, so whoever can write to the place can make them fit.
func TestAnAlteredCiphertextIsNotRestored(t *testing.T) {
	for name, alter := range map[string]func([]byte) []byte{
		"a flipped bit": func(b []byte) []byte { b[len(b)-20] ^= 1; return b },
		"a lost end":    func(b []byte) []byte { return b[:len(b)-(64<<10+16)] },
		"a longer end":  func(b []byte) []byte { return append(b, 0) },
	} {
		r, v, key := newRig(t), newVolume("a", 1), newKeyPair(t)
		b := r.createWith(v.write(0, 64), key.options)
		x, err := r.readIndex(t.Context(), 0, b.record.Indexes[0])
		r.must(err)
		altered := alter(r.objects[r.objectKey(0, x[0].Name)])
		x[0].Name, x[0].Size = packName(b.ID, 0, altered), int64(len(altered))
		index, _ := json.Marshal(x)
		b.record.Indexes[0] = indexName(b.ID, index)
		r.objects[r.objectKey(0, x[0].Name)], r.objects[r.objectKey(0, b.record.Indexes[0])] = altered, index

		to := newImage()
		if err := r.opening(key.secret).Restore(t.Context(), b, to); !isDamage(err) || len(to.words) > 0 {
			t.Errorf("%s: the restore wrote %d blocks, and gave %v", name, len(to.words), err)
		}
	}
}

func TestBadKeysAreRefusedAndNeverQuoted(t *testing.T) {
	secret := fmt.Sprint(newKeyPair(t).secret[0])
	classic, _ := age.GenerateX25519Identity() //nolint:staticcheck // as Debian's age-keygen makes them
	mixed := classic.Recipient().String() + "\n" + newKeyPair(t).options.Recipients.names[0]
	for _, text := range []string{"", "# nothing\n", "age1nonsense", secret, strings.ToLower(secret), mixed} {
		if _, err := ParseRecipients(text); err == nil || strings.Contains(strings.ToUpper(err.Error()), secret[20:40]) {
			t.Errorf("%.20q gives %v", text, err)
		}
	}
	for _, text := range []string{"", secret[:len(secret)-1], "x" + secret} {
		if _, err := ParseIdentities(text); err == nil || strings.Contains(err.Error(), secret[20:40]) {
			t.Errorf("%.20q gives %v", text, err)
		}
	}
}
