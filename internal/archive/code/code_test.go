package code

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"causeway/internal/cluster"
)

const block = cluster.BlockSize

// encoded returns a row of pseudo-random data.
func encoded(t testing.TB, c cluster.Code, size int) [][]byte {
	shards, random := make([][]byte, c.Shards()), rand.NewChaCha8([32]byte{})
	for i := range shards {
		shards[i] = make([]byte, size)
		_, _ = random.Read(shards[i])
	}
	if err := Encode(shards); err != nil {
		t.Fatal(err)
	}
	return shards
}

// Column j of the parity is what a 1 in data shard j alone gives, so these are the generator matrices.
func TestTheMatricesNeverChange(t *testing.T) {
	for c, want := range map[cluster.Code]string{8: "[1a84ba33e710c627 841a33ba10e727c6 ba331a84c627e710]", 6: "[070605040302 060704050203 a0dfdfb7fee8]"} {
		shards := make([][]byte, c.Shards())
		for i := range shards {
			if shards[i] = make([]byte, c.Data()); i < c.Data() {
				shards[i][i] = 1
			}
		}
		if err := Encode(shards); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%x", shards[c.Data():]); got != want {
			t.Errorf("the matrix of %v is %s", c, got)
		}
	}
}

// A whole chunk goes through the library's vector instructions, which the short shards above do not.
func TestParityAndDigestsNeverChange(t *testing.T) {
	for c, want := range map[cluster.Code]string{8: "4fd4c1e547a7a83d a1e0bfc77e234d8 676eda5a5becc4b9", 6: "3aa993d5d3332504 9ed5a0c8a52579bc 579a4b30198128d2"} {
		shards := encoded(t, c, cluster.ChunkSize)
		parity, hash := sha256.Sum256(bytes.Join(shards[c.Data():], nil)), Hash(shards[c.Data()])
		if got := fmt.Sprintf("%x %x %x", parity[:8], hash, Term(12345, hash)); got != want {
			t.Errorf("%v gives %s", c, got)
		}
	}
	if Hash(Zeros) != 0 || Hash(nil) != 0 || Term(7, 0) != 0 || Term(1, 5)+Term(2, 6) == Term(2, 5)+Term(1, 6) {
		t.Error("zeros count in a digest, or the order of the rows does not")
	}
}

func TestEveryThreeShardsMayBeLostAndNoFour(t *testing.T) {
	for _, c := range cluster.Codes {
		shards := encoded(t, c, 2*block)
		for lost := range uint(1) << c.Shards() {
			if bits.OnesCount(lost) > cluster.Parity+1 {
				continue
			}
			row := make(Row, c.Shards())
			for i := range row {
				if lost>>i&1 == 0 {
					row[i].Data = shards[i]
				}
			}
			for i := range row {
				out := make([]byte, 2*block)
				err := row.Decode(i, out)
				decodable := bits.OnesCount(lost) <= cluster.Parity || lost>>i&1 == 0
				if (err == nil) != decodable || err == nil && !bytes.Equal(out, shards[i]) {
					t.Fatalf("%v without the shards %b: shard %d is wrong, with the error %v", c, lost, i, err)
				}
			}
		}
	}
}

func TestEachBlockIsDecodedFromTheShardsThatHaveIt(t *testing.T) {
	const blocks = 12
	random := rand.New(rand.NewPCG(1, 2))
	for trial := range 400 {
		c := cluster.Codes[trial%2]
		shards, wanted := encoded(t, c, blocks*block), random.IntN(c.Shards())
		row, bad := make(Row, c.Shards()), [blocks]int{}
		for i := range row {
			row[i].Data = bytes.Clone(shards[i])
			for b := range blocks {
				if random.IntN(5) == 0 {
					row[i].Bad.Set(b)
					row[i].Data[b*block]++
					bad[b]++
				}
			}
		}
		lost := false
		for b := range blocks {
			lost = lost || row[wanted].Bad.Has(b) && bad[b] > cluster.Parity
		}
		out := make([]byte, blocks*block)
		err := row.Decode(wanted, out)
		if row.Lost(wanted) != lost || (err != nil) != lost || !lost && !bytes.Equal(out, shards[wanted]) {
			t.Fatalf("trial %d: lost is %v, and the error %v", trial, lost, err)
		}
	}
}

func BenchmarkEncode(b *testing.B) {
	shards := encoded(b, 8, cluster.ChunkSize)
	b.SetBytes(8 * cluster.ChunkSize)
	for b.Loop() {
		_ = Encode(shards)
	}
}

func BenchmarkDecode(b *testing.B) {
	for _, size := range []int{block, cluster.ChunkSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			row, out := make(Row, 11), make([]byte, size)
			for i, shard := range encoded(b, 8, size)[1:9] {
				row[1+i].Data = shard
			}
			for b.Loop() {
				_ = row.Decode(0, out)
			}
		})
	}
}
