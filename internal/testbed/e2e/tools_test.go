package e2e

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
)

func (r *rig) uri(gateway int, volume string) string {
	return fmt.Sprintf("nbd://%s/%s", r.Gateway(gateway).NBD, volume)
}

// image writes a sparse file of 32 MiB into the lab's directory, and returns its content.
func (r *rig) image(name string, seed byte) []byte {
	content, random := make([]byte, 32<<20), rand.NewChaCha8([32]byte{seed})
	f, err := os.Create(filepath.Join(r.Lab.Dir(), name))
	r.must(err)
	for _, run := range [][2]int{{0, 3 << 20}, {7<<20 + int(seed)<<12 + 511, 5 << 20}, {32<<20 - 100, 100}} {
		part := content[run[0]:][:run[1]]
		_, _ = random.Read(part)
		_, err := f.WriteAt(part, int64(run[0]))
		r.must(err)
	}
	r.must(f.Close())
	return content
}

// downAndUp restarts the lab with the commands that a user would type.
func (r *rig) downAndUp() {
	r.causeway("down")
	r.causeway("up", "--detach")
	var err error
	r.Gateways, err = r.Lab.Select("gateways") // another lab may have taken a port meanwhile
	r.must(err)
}

func TestQemuThroughEveryGateway(t *testing.T) {
	r := newRig(t, "qemu-img", "qemu-io")
	r.causeway("volume", "create", "disk", "--size", "32MiB", "--unit-size", "8MiB")
	r.causeway("volume", "create", "scratch", "--size", "64MiB", "--unit-size", "8MiB")
	compare := func() {
		for g := range r.Gateways {
			r.run("qemu-img", "compare", "-f", "raw", "-F", "raw", "disk.raw", r.uri(g, "disk"))
		}
	}
	io := func(gateway int, commands ...string) {
		args := []string{"-f", "raw", r.uri(gateway, "scratch")}
		for _, c := range commands {
			args = append(args, "-c", c)
		}
		r.run("qemu-io", args...) // it fails if a pattern does not match
	}
	reads := []string{"read -P 0 0 1000", "read -P 7 1000 8387608", "read -P 0 8M 2M", "read -P 7 10M 1M", "read -P 0 11M 4k", "read -P 9 40M 1"}
	for g := range r.Gateways {
		r.image("disk.raw", byte(g))
		r.run("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", "disk.raw", r.uri(g, "disk"))
		compare()
		io(g, "write -P 5 0 32M", "write -z 0 1000", "write -P 7 1000 20M", "discard 8M 2M", "write -z -u 11M 4k", "write -f -P 9 40M 1", "flush")
		io(g+1, reads...)
	}
	r.downAndUp()
	compare()
	io(0, reads...)
}

type extent struct{ Offset, Length, Type int64 }

// stored lists the ranges that nbdinfo does not call holes.
func (r *rig) stored(gateway int, volume string) []extent {
	var extents []extent
	r.decode(r.run("nbdinfo", "--map", "--json", r.uri(gateway, volume)), &extents)
	return slices.DeleteFunc(extents, func(e extent) bool { return e.Type&1 != 0 })
}

func TestLibnbdThroughEveryGateway(t *testing.T) {
	r := newRig(t, "nbdcopy", "nbdinfo")
	r.causeway("volume", "create", "disk", "--size", "32MiB", "--unit-size", "8MiB")
	r.causeway("volume", "create", "thin", "--size", "32MiB", "--unit-size", "8MiB")
	r.must(r.connect(0, "thin").Write(bytes.Repeat([]byte{1}, 2<<20), 7<<20))
	var content []byte
	check := func(gateway int) {
		if !bytes.Equal(r.run("nbdcopy", r.uri(gateway, "disk"), "-"), content) {
			t.Fatalf("%s returned another image than was copied in", r.Gateway(gateway).Name)
		}
		if got, want := r.stored(gateway, "thin"), []extent{{7 << 20, 2 << 20, 0}}; !slices.Equal(got, want) {
			t.Fatalf("%s maps the data at %v, want %v", r.Gateway(gateway).Name, got, want)
		}
	}
	for g := range r.Gateways {
		content = r.image("disk.raw", byte(g))
		r.run("nbdcopy", "--flush", "disk.raw", r.uri(g, "disk"))
		check(g + 1)
	}
	r.downAndUp()
	for g := range r.Gateways {
		check(g)
	}
}

func TestFioThroughEveryGateway(t *testing.T) {
	r := newRig(t, "fio")
	r.causeway("volume", "create", "disk", "--size", "48MiB", "--unit-size", "4MiB")
	fio := func(gateway, part int, more ...string) {
		r.run("fio", append([]string{
			"--name=verify", "--ioengine=nbd", "--uri=" + r.uri(gateway, "disk/fio"), fmt.Sprintf("--offset=%dm", 16*part), "--size=16m",
			"--rw=randwrite", "--bsrange=512-128k", "--iodepth=16", "--randseed=1", "--verify=crc32c", "--verify_fatal=1",
		}, more...)...)
	}
	for g := range r.Gateways {
		fio(g, g)
	}
	r.downAndUp()
	for g := range r.Gateways {
		fio(g+1, g, "--verify_only")
	}
}

// occupied returns the bytes that the servers' directories take on the real disk.
func (r *rig) occupied() (total int64) {
	servers, err := r.Lab.Select("servers")
	r.must(err)
	for _, s := range servers {
		r.must(fs.WalkDir(os.DirFS(s.Dir), ".", func(_ string, entry fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if info, err := entry.Info(); err == nil { // a checkpoint may have just removed it
				total += info.Sys().(*syscall.Stat_t).Blocks * 512
			}
			return nil
		}))
	}
	return total
}

func TestHugeUnitTakesNoSpaceUntilWritten(t *testing.T) {
	r := newRig(t)
	before := r.occupied()
	r.causeway("volume", "create", "huge", "--size", "2TB", "--unit-size", "2TB")
	c := r.connect(0, "huge") // with no wait
	size := c.Info().Size
	if units := len(r.units("huge")); units != 1 || size < 2e12 {
		t.Fatalf("the volume has %d units and %d bytes, want one of 2 TB", units, size)
	}
	got := make([]byte, 4096)
	r.must(c.Read(got, size/2))
	if !bytes.Equal(got, make([]byte, 4096)) {
		t.Error("space that was never written is not zeros")
	}
	if grown := r.occupied() - before; grown > 1<<20 {
		t.Errorf("the empty unit took %d bytes", grown)
	}
	r.must(c.Write(stamp("last", 0), size-4096))
	r.downAndUp()
	r.must(r.connect(1, "huge").Read(got, size-4096))
	if !bytes.Equal(got, stamp("last", 0)) {
		t.Error("the last block was lost")
	}
	// The first write also makes each of the two servers reserve some room.
	if grown := r.occupied() - before; grown > 256<<20 {
		t.Errorf("one block took %d bytes", grown)
	}
}
