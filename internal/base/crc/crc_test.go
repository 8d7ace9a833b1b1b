package crc

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"causeway/internal/base/vector"
)

func agree(t *testing.T, seed uint32, block []byte) {
	t.Helper()
	want := crc32.Update(seed, castagnoli, block[:BlockSize])
	for _, width := range vector.Usable() {
		got := sum(width, seed, block)
		if got != want {
			t.Fatalf("%v: got %08x, want %08x", width, got, want)
		}
	}
}

// A CRC is linear, so single bits cover every block and every seed.
func TestEveryBitAgreesWithTheStandardLibrary(t *testing.T) {
	block := make([]byte, BlockSize)
	for bit := range 33 {
		agree(t, 1<<bit, block)
	}
	for bit := range 8 * BlockSize {
		block[bit/8] = 1 << (bit % 8)
		agree(t, 0, block)
		block[bit/8] = 0
	}
}

func TestEveryAlignmentAgreesWithTheStandardLibrary(t *testing.T) {
	source, space := rand.NewChaCha8([32]byte{}), make([]byte, 2*BlockSize)
	for skew := range BlockSize {
		_, _ = source.Read(space)
		agree(t, uint32(source.Uint64()), space[skew:])
	}
}

// These are from RFC 3720, appendix B.4. Each ends a block of zeros, which leave a register of zero as it is.
// The register's usual start, all ones, is then the same as inverting the first four bytes.
func TestPublishedVectors(t *testing.T) {
	for want, byteAt := range map[uint32]func(i byte) byte{
		0x8a9136aa: func(byte) byte { return 0 },
		0x62a8ab43: func(byte) byte { return 0xff },
		0x46dd794e: func(i byte) byte { return i },
		0x113fdb5c: func(i byte) byte { return 31 - i },
	} {
		var block [BlockSize]byte
		message := block[BlockSize-32:]
		for i := range message {
			message[i] = byteAt(byte(i))
		}
		for i := range 4 {
			message[i] ^= 0xff
		}
		for _, width := range vector.Usable() {
			t.Run(fmt.Sprintf("%v/%08x", width, want), func(t *testing.T) {
				got := sum(width, ^uint32(0), block[:])
				if got != want {
					t.Errorf("got %08x", got)
				}
			})
		}
	}
}

func TestNothingIsReadBeyondEitherEnd(t *testing.T) {
	page := os.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 3*page, unix.PROT_NONE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	if err := unix.Mprotect(memory[page:2*page], unix.PROT_READ); err != nil {
		t.Fatal(err)
	}
	agree(t, 1, memory[page:])
	agree(t, 1, memory[2*page-BlockSize:])
}

func TestCheckFindsAWrongChecksum(t *testing.T) {
	if err := Check(); err != nil {
		t.Fatal(err)
	}
	if check(func(_ uint32, block []byte) uint32 { return Block(0, block) }) == nil {
		t.Error("a checksum that ignores its seed passes")
	}
}

func FuzzAgreement(f *testing.F) {
	f.Add(uint32(1), []byte("a pattern that fills the block"), uint8(3))
	f.Fuzz(func(t *testing.T, seed uint32, pattern []byte, skew uint8) {
		space := bytes.Repeat(append(pattern[:len(pattern):len(pattern)], skew), 2*BlockSize/(len(pattern)+1)+1)
		agree(t, seed, space[skew:])
	})
}

// Each operation is 1 MiB of blocks: in the processor's cache, in a row beyond it, or scattered as small requests are.
func BenchmarkBlocks(b *testing.B) {
	memory := bytes.Repeat([]byte{1}, 1<<30+BlockSize)
	for _, c := range []struct {
		name             string
		span, step, size int
	}{
		{"hot", 256 << 10, BlockSize, 2 * BlockSize},
		{"cold", 1 << 30, BlockSize, 2 * BlockSize},
		{"scattered", 1 << 30, 40503 * BlockSize, BlockSize},
	} {
		for _, width := range vector.Usable() {
			b.Run(fmt.Sprintf("%s/%v", c.name, width), func(b *testing.B) {
				b.SetBytes(1 << 20)
				at := 0
				for b.Loop() {
					for range 1 << 20 / BlockSize {
						sum(width, 1, memory[at:][:c.size:c.size])
						at = (at + c.step) % c.span
					}
				}
			})
		}
	}
}
