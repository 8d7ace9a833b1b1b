package aegis

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"causeway/internal/transport/seal/gcm"
)

// needKernels ends a test that this processor cannot run. It does not skip, since that would fail a run of all tests.
func needKernels(tb testing.TB) bool {
	if !Usable() {
		tb.Log("This processor or build has no AEGIS.")
	}
	return Usable()
}

func unhex(s string) []byte {
	b, err := hex.DecodeString(s)
	if err != nil {
		panic(err)
	}
	return b
}

func TestTheVectorsOfTheRFC(t *testing.T) {
	if !needKernels(t) {
		return
	}
	key, nonce := Key(unhex("000102030405060708090a0b0c0d0e0f")), Nonce(unhex("101112131415161718191a1b1c1d1e1f"))
	for _, v := range []struct{ additional, plain, sealed string }{
		{"", "", "63117dc57756e402819a82e13eca8379"},
		{"0102030401020304", strings.Repeat("04050607", 30),
			"5795544301997f93621b278809d6331b3bfa6f18e90db12c4aa35965b5e98c5fc6fb4e54bcb6111842c20637252eff74" +
				"7cb3a8f85b37de80919a589fe0f24872bc926360696739e05520647e390989e1eb5fd42f99678a0276a498f8c454761c" +
				"9d6aacb647ad56be62b29c22cd4b5761b38f43d5a5ee062f" + "1aebc200804f405cab637f2adebb6d77"},
	} {
		additional, plain, want := unhex(v.additional), unhex(v.plain), unhex(v.sealed)
		sealed, opened := make([]byte, len(want)), make([]byte, len(plain))
		if key.Seal(sealed, &nonce, plain, additional); !bytes.Equal(sealed, want) {
			t.Errorf("sealed %x, want %x", sealed, want)
		}
		if !key.Open(opened, &nonce, want, additional) || !bytes.Equal(opened, plain) {
			t.Errorf("opened %x, want %x", opened, plain)
		}
	}
}

func TestTheCheckPasses(t *testing.T) {
	if err := Check(); err != nil {
		t.Fatal(err)
	}
}

// Each sealed text is the source of the next key, nonce and text. The answer is from the RFC's reference code.
func TestEveryLengthAgreesWithAnotherImplementation(t *testing.T) {
	if !needKernels(t) {
		return
	}
	var last [sha256.Size]byte
	for n := range 600 {
		text := bytes.Repeat(last[:31], n/31+1)
		sealed := make([]byte, n+TagSize)
		(*Key)(last[:]).Seal(sealed, (*Nonce)(last[16:]), text[:n], text[:min(n, n*7%200)])
		last = sha256.Sum256(sealed)
	}
	if got, want := hex.EncodeToString(last[:]), "fbdafc917c42eb3e9804af9561b3e2fa503ad745f443e0690b6b2a567940a1ab"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestOnlyTheTextThatWasSealedOpens(t *testing.T) {
	if !needKernels(t) {
		return
	}
	source := rand.NewChaCha8([32]byte{1})
	random := func(n int) []byte {
		p := make([]byte, n)
		_, _ = source.Read(p)
		return p
	}
	for n := range 4 * rate {
		key, nonce, plain, around := Key(random(16)), Nonce(random(16)), random(n), random(n+TagSize+2*rate)
		before, sealed := slices.Clone(around), around[n%rate+1:][:n+TagSize]
		copy(sealed, plain)
		key.Seal(sealed, &nonce, sealed[:n], nil)
		if copy(before[n%rate+1:], sealed); !bytes.Equal(before, around) {
			t.Fatalf("sealing %d bytes wrote beyond them", n)
		}
		for _, part := range [][]byte{key[:], nonce[:], sealed} {
			for i := range part {
				part[i] ^= 1 << (i % 8)
				if opened := random(n); key.Open(opened, &nonce, sealed, nil) || !bytes.Equal(opened, make([]byte, n)) {
					t.Fatalf("%d bytes opened, or left some text, with byte %d of %d changed", n, i, len(part))
				}
				part[i] ^= 1 << (i % 8)
			}
		}
		if key.Open(make([]byte, n), &nonce, append(slices.Clone(sealed), 0), nil) {
			t.Fatalf("%d bytes opened with one more", n)
		}
		if !key.Open(sealed[:n], &nonce, sealed, nil) || !bytes.Equal(sealed[:n], plain) {
			t.Fatalf("%d bytes did not open in place", n)
		}
		if copy(before[n%rate+1:], plain); !bytes.Equal(before, around) {
			t.Fatalf("opening %d bytes wrote beyond them", n)
		}
	}
}

func TestStreamingSealsTheSameAtEveryAddress(t *testing.T) {
	if !needKernels(t) {
		return
	}
	source := rand.NewChaCha8([32]byte{2})
	for n := range 4 * rate {
		for offset := range rate + 1 {
			input, want := make([]byte, 32+n), make([]byte, n+TagSize+2*rate)
			_, _ = source.Read(input)
			_, _ = source.Read(want)
			key, nonce, plain, got := (*Key)(input), (*Nonce)(input[16:]), input[32:], slices.Clone(want)
			key.Seal(want[offset:][:n+TagSize], nonce, plain, nil)
			if key.Stream(got[offset:][:n+TagSize], nonce, plain); !bytes.Equal(got, want) {
				t.Fatalf("%d bytes at %d: got %x, want %x", n, offset, got, want)
			}
		}
	}
}

// BenchmarkMiB seals from memory of some size, or opens into it, in segments as a link does.
func BenchmarkMiB(b *testing.B) {
	if !needKernels(b) {
		return
	}
	const segment = 16 << 10
	var key Key
	var nonce Nonce
	other := gcm.New((*[gcm.KeySize]byte)(&key))
	ours, theirs := make([]byte, segment+TagSize), other.Seal(nil, nonce[:12], make([]byte, segment), nil)
	key.Seal(ours, &nonce, make([]byte, segment), nil)
	spare := slices.Clone(ours)
	for _, memory := range []int{128 << 10, 256 << 20} {
		all := bytes.Repeat([]byte{1}, memory)
		for _, way := range []struct {
			name string
			run  func(text []byte)
		}{
			{"seal/aegis", func(text []byte) { key.Seal(spare, &nonce, text, nil) }},
			{"seal/gcm", func(text []byte) { other.Seal(spare[:0], nonce[:12], text, nil) }},
			{"open/aegis", func(text []byte) { key.Open(text, &nonce, ours, nil) }},
			{"open/gcm", func(text []byte) { _, _ = other.Open(text[:0], nonce[:12], theirs, nil) }},
		} {
			b.Run(fmt.Sprintf("%s/%dKiB", way.name, memory>>10), func(b *testing.B) {
				for at := 0; b.Loop(); {
					for range (1 << 20) / segment {
						way.run(all[at:][:segment])
						at = (at + segment) % memory
					}
				}
			})
		}
	}
}
