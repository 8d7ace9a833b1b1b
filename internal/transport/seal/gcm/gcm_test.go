package gcm

import (
	"bytes"
	"crypto/cipher"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"causeway/internal/base/vector"
)

// eachWidth names a subtest after each path that this processor has.
func eachWidth(t *testing.T, test func(*testing.T, vector.Width)) {
	for _, width := range vector.Usable() {
		t.Run(width.String(), func(t *testing.T) {
			t.Parallel()
			test(t, width)
		})
	}
}

type source struct{ *rand.ChaCha8 }

func newSource() source { return source{rand.NewChaCha8([32]byte{})} }

func (s source) bytes(n int) []byte {
	p := make([]byte, n)
	_, _ = s.Read(p)
	return p
}

func (s source) sample(plain, additional int) sample {
	return sample{(*[KeySize]byte)(s.bytes(KeySize)), s.bytes(nonceSize), s.bytes(plain), s.bytes(additional)}
}

type sample struct {
	key                      *[KeySize]byte
	nonce, plain, additional []byte
}

// agree compares a path with the standard library, in place and not, and then flips one bit.
// The input and the output start at the given offsets of their allocations.
func (s sample) agree(t *testing.T, width vector.Width, inSkew, outSkew int, bit uint) {
	n := len(s.plain)
	fail := func(what string) {
		t.Helper()
		t.Fatalf("%v, %d bytes and %d additional, skews %d and %d: %s", width, n, len(s.additional), inSkew, outSkew, what)
	}
	aead, want := newCipher(width, s.key), standard(s.key).Seal(nil, s.nonce, s.plain, s.additional)
	in, out := make([]byte, inSkew+len(want))[inSkew:], make([]byte, outSkew+len(want))[outSkew:]
	for _, dst := range [][]byte{out, in} {
		copy(in, s.plain)
		aead.Seal(dst[:0], s.nonce, in[:n], s.additional)
		if !bytes.Equal(dst, want) {
			fail("sealed differently")
		}
	}
	for _, dst := range [][]byte{out, in} {
		got, err := aead.Open(dst[:0], s.nonce, in, s.additional)
		if err != nil || !bytes.Equal(got, s.plain) || !bytes.Equal(dst[n:], want[n:]) {
			fail("opened differently, or wrote beyond the text")
		}
	}
	want[bit/8%uint(len(want))] ^= 1 << (bit % 8)
	for _, dst := range [][]byte{out, in} {
		copy(in, want)
		got, err := aead.Open(dst[:0], s.nonce, in, s.additional)
		if err == nil || got != nil || bytes.Count(dst[:n], []byte{0}) != n {
			fail("a flipped bit opened, or left some text")
		}
	}
}

func TestEveryLengthAgreesWithTheStandardLibrary(t *testing.T) {
	eachWidth(t, func(t *testing.T, width vector.Width) {
		s := newSource()
		random := rand.New(s)
		for n := range 17 << 10 {
			s.sample(n, n%3*(n%601)).agree(t, width, random.IntN(64), random.IntN(64), random.Uint())
		}
		for _, n := range []int{1 << 20, 2<<20 + 1} {
			s.sample(n, 0).agree(t, width, 0, 0, random.Uint())
		}
	})
}

func TestEveryAlignmentAgreesWithTheStandardLibrary(t *testing.T) {
	eachWidth(t, func(t *testing.T, width vector.Width) {
		s := newSource()
		for n := range 1600 { // three of the longest strides, and a tail
			sample := s.sample(n, 0)
			for skew := range 64 {
				sample.agree(t, width, skew, (skew+n)%64, uint(s.Uint64()))
			}
		}
	})
}

// The counter carries into its highest byte after 256 MiB.
func TestTheCounterCarries(t *testing.T) {
	s, buffer := newSource().sample(0, 0), make([]byte, 257<<20+tagSize)
	for _, width := range vector.Usable()[1:] {
		sealed := newCipher(width, s.key).Seal(buffer[:0], s.nonce, buffer[:len(buffer)-tagSize], nil)
		plain, err := standard(s.key).Open(sealed[:0], s.nonce, sealed, nil)
		if err != nil || bytes.Count(plain, []byte{0}) != len(plain) {
			t.Fatalf("%v: the standard library does not open it to the same bytes: %v", width, err)
		}
	}
}

func TestNoChangedMessageOpens(t *testing.T) {
	eachWidth(t, func(t *testing.T, width vector.Width) {
		s := newSource().sample(1111, 99)
		aead := newCipher(width, s.key)
		sealed := aead.Seal(nil, s.nonce, s.plain, s.additional)
		opens := func(sealed, additional []byte) bool {
			_, err := aead.Open(nil, s.nonce, sealed, additional)
			return err == nil
		}
		for name, part := range map[string][]byte{"nonce": s.nonce, "message": sealed, "additional data": s.additional} {
			for bit := range 8 * len(part) {
				part[bit/8] ^= 1 << (bit % 8)
				if opens(sealed, s.additional) {
					t.Fatalf("it opens with bit %d of the %s flipped", bit, name)
				}
				part[bit/8] ^= 1 << (bit % 8)
			}
		}
		for n := range sealed {
			if opens(sealed[:n], s.additional) {
				t.Fatalf("its first %d bytes open", n)
			}
		}
		if opens(sealed, append(s.additional, 0)) || !opens(sealed, s.additional) {
			t.Fatal("it opens with padded additional data, or does not open unchanged")
		}
	})
}

func TestPublishedVectors(t *testing.T) {
	file, err := os.ReadFile("testdata/vectors.txt")
	if err != nil {
		t.Fatal(err)
	}
	eachWidth(t, func(t *testing.T, width vector.Width) {
		verdicts := map[string]int{}
		for line := range strings.Lines(string(file)) {
			if strings.HasPrefix(line, "#") {
				continue
			}
			fields := strings.Split(strings.TrimSpace(line), ",")
			field := func(i int) []byte {
				b, err := hex.DecodeString(fields[i])
				if err != nil {
					t.Fatal(err)
				}
				return b
			}
			name, valid := fields[0], fields[1] == "valid"
			aead := newCipher(width, (*[KeySize]byte)(field(2)))
			nonce, additional, plain, sealed := field(3), field(4), field(5), field(6)
			opened, err := aead.Open(nil, nonce, sealed, additional)
			if valid != (err == nil) {
				t.Errorf("%s is %s, but opening it gives %v", name, fields[1], err)
			}
			same := bytes.Equal(opened, plain) && bytes.Equal(aead.Seal(nil, nonce, plain, additional), sealed)
			if valid && !same {
				t.Errorf("%s gives other bytes", name)
			}
			verdicts[fields[1]]++
		}
		if verdicts["valid"] == 0 || verdicts["invalid"] == 0 {
			t.Fatalf("the file has only %v", verdicts)
		}
	})
}

// fencedPage returns memory with none that can be read on either side.
func fencedPage(t *testing.T) []byte {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	if err := unix.Mprotect(memory[page:2*page], unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	return memory[page : 2*page : 2*page]
}

func TestNothingIsTouchedBeyondEitherEnd(t *testing.T) {
	eachWidth(t, func(t *testing.T, width vector.Width) {
		if width == vector.None {
			return // that is the standard library's business
		}
		s, plain, sealed := newSource().sample(0, 0), fencedPage(t), fencedPage(t)
		aead, page := newCipher(width, s.key), len(plain)
		for n := range page - tagSize {
			for _, at := range [][2]int{{0, 0}, {page - n, page - n - tagSize}} {
				p := plain[at[0]:][:n]
				_, err := aead.Open(p[:0], s.nonce, aead.Seal(sealed[at[1]:][:0], s.nonce, p, nil), nil)
				if err != nil {
					t.Fatal(n, err)
				}
				aead.Seal(nil, s.nonce, nil, p)
			}
		}
	})
}

func TestItKeepsTheContractOfAnAEAD(t *testing.T) {
	eachWidth(t, func(t *testing.T, width vector.Width) {
		s := newSource().sample(2000, 0)
		aead, prefix := newCipher(width, s.key), []byte("prefix")
		sealed := aead.Seal(prefix, s.nonce, s.plain, nil)
		opened, err := aead.Open(prefix, s.nonce, sealed[len(prefix):], nil)
		if err != nil || !bytes.HasPrefix(sealed, prefix) || string(opened) != "prefix"+string(s.plain) {
			t.Errorf("it does not append: %v", err)
		}
		for name, misuse := range map[string]func(){
			"a short nonce":             func() { aead.Seal(nil, s.nonce[1:], nil, nil) },
			"a long nonce":              func() { _, _ = aead.Open(nil, sealed[:13], sealed, nil) },
			"sealing to a later place":  func() { aead.Seal(sealed[:1], s.nonce, sealed[:100], nil) },
			"opening to an earlier one": func() { _, _ = aead.Open(sealed[:0], s.nonce, sealed[1:], nil) },
		} {
			if !panics(misuse) {
				t.Errorf("%s is accepted", name)
			}
		}
	})
}

func panics(f func()) (did bool) {
	defer func() { did = recover() != nil }()
	f()
	return false
}

// credulous opens anything, to the right bytes if it can.
type credulous struct{ cipher.AEAD }

func (c credulous) Open(dst, nonce, sealed, additional []byte) ([]byte, error) {
	plain, _ := c.AEAD.Open(dst, nonce, sealed, additional)
	return plain, nil
}

func TestCheckFindsAWrongCipher(t *testing.T) {
	if err := Check(); err != nil {
		t.Fatal(err)
	}
	if check(func(*[KeySize]byte) cipher.AEAD { return New(new([KeySize]byte)) }) == nil {
		t.Error("a cipher that ignores its key passes")
	}
	if check(func(key *[KeySize]byte) cipher.AEAD { return credulous{New(key)} }) == nil {
		t.Error("a cipher that ignores the tag passes")
	}
}

func FuzzAgreement(f *testing.F) {
	f.Add([]byte("a key, and then a nonce"), make([]byte, 2000), []byte("additional"), uint8(0), uint8(1), uint(5))
	f.Add([]byte{}, bytes.Repeat([]byte{0xff}, 1024), bytes.Repeat([]byte{0xff}, 600), uint8(63), uint8(0), uint(0))
	f.Fuzz(func(t *testing.T, secrets, plain, additional []byte, inSkew, outSkew uint8, bit uint) {
		var both [KeySize + nonceSize]byte
		copy(both[:], secrets)
		s := sample{(*[KeySize]byte)(both[:]), both[KeySize:], plain, additional}
		for _, width := range vector.Usable() {
			s.agree(t, width, int(inSkew), int(outSkew), bit)
		}
	})
}

func BenchmarkKey(b *testing.B) {
	for _, width := range vector.Usable() {
		b.Run(width.String(), func(b *testing.B) {
			key := new([KeySize]byte)
			for b.Loop() {
				newCipher(width, key)
			}
		})
	}
}

// A record is sealed under a key that is already made.
func BenchmarkRecord(b *testing.B) {
	for _, n := range []int{100, 1000, 4200} {
		for _, width := range vector.Usable() {
			b.Run(fmt.Sprintf("%d/%v", n, width), func(b *testing.B) {
				s, out := newSource().sample(n, 0), make([]byte, 0, n+tagSize)
				aead := newCipher(width, s.key)
				for b.Loop() {
					aead.Seal(out, s.nonce, s.plain, nil)
				}
			})
		}
	}
}

// A body is 1 MiB under a new key, in segments of 16 KiB. Its plain text is in the processor's cache, or not.
func BenchmarkBody(b *testing.B) {
	const body, segment = 1 << 20, 16 << 10
	s, memory := newSource().sample(segment, 0), bytes.Repeat([]byte{1}, 1<<30)
	sealed, out := standard(s.key).Seal(nil, s.nonce, s.plain, nil), make([]byte, 0, segment+tagSize)
	run := func(name string, span int, do func(aead cipher.AEAD, plain []byte)) {
		for _, width := range vector.Usable() {
			b.Run(fmt.Sprintf("%s/%v", name, width), func(b *testing.B) {
				b.SetBytes(body)
				at := 0
				for b.Loop() {
					aead := newCipher(width, s.key)
					for range body / segment {
						do(aead, memory[at:at+segment])
						at = (at + segment) % span
					}
				}
			})
		}
	}
	seal := func(aead cipher.AEAD, plain []byte) { aead.Seal(out, s.nonce, plain, nil) }
	open := func(aead cipher.AEAD, plain []byte) {
		_, err := aead.Open(plain[:0], s.nonce, sealed, nil)
		if err != nil {
			b.Fatal(err)
		}
	}
	run("seal/hot", 256<<10, seal)
	run("seal/cold", len(memory), seal)
	run("open/hot", 256<<10, open)
	run("open/cold", len(memory), open)
}
