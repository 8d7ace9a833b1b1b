package backup

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/backup/place"
)

var writeGolden = flag.Bool("golden", false, "store the present format's sample; never do so for a format that has been released")

// The sample of each format must restore for ever, and the present one is exactly what is written.
func TestTheFormatIsUnchanged(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	var base Backup
	for i, change := range []func(){
		func() { v.write(1, 3).write(perSegment, 1).writeZeros(5, 1) },
		func() { v.size += block; v.write(2, 1).trim(3, 1).write(3*perSegment, 1) },
	} {
		change()
		begun := record{Version: plainVersion, Series: "5e41e500", Indexes: base.record.Indexes}
		begun.ID, begun.Volume, begun.Base = fmt.Sprintf("%08d-0123abcd", i+1), "masters", base.ID
		begun.Origin, begun.Shape = v.Describe()
		begun.Snapshot, _ = v.Take(t.Context(), fmt.Sprint("day", i))
		r.must(r.writeRecord(t.Context(), &begun, begunSuffix))
		var err error
		base, err = r.Create(t.Context(), v, Options{Snapshot: begun.Snapshot.Name})
		r.must(err)
	}
	sample := &place.Directory{Path: fmt.Sprint("testdata/format", plainVersion, "-own-indexes")} // in format1, c42e6f0d shared them
	for key, data := range r.objects {
		if *writeGolden {
			r.must(sample.Put(t.Context(), key, data))
		}
		if want, err := sample.Get(t.Context(), key, nil); !bytes.Equal(data, want) {
			t.Errorf("%s differs from the sample (%v): raise FormatVersion", key, err)
		}
	}
	samples, err := filepath.Glob("testdata/format*")
	r.must(err)
	for _, dir := range samples {
		stored := rigAt(t, &place.Directory{Path: dir})
		for i, want := range v.history {
			b, err := stored.Choose(t.Context(), fmt.Sprint("day", i), "elsewhere")
			r.must(err)
			stored.restores(b, want)
		}
	}
}

// No ciphertext repeats, so the sample of an encrypted backup is only restored. Its key guards nothing else.
func TestTheEncryptedSampleRestores(t *testing.T) {
	sample := rigAt(t, &place.Directory{Path: "testdata/encrypted2"})
	keyFile := "testdata/encrypted2.key"
	v := newVolume("a", 1).write(1, 3).write(perSegment, 1)
	if *writeGolden {
		key := newKeyPair(t)
		sample.must(os.WriteFile(keyFile, fmt.Appendln(nil, key.secret[0]), 0o600))
		sample.createWith(v, key.options)
	}
	text, err := os.ReadFile(keyFile)
	sample.must(err)
	sample.Keys, err = ParseIdentities(string(text))
	sample.must(err)
	b, err := sample.Choose(t.Context(), "", "elsewhere")
	sample.must(err)
	if sample.restores(b, v.live); b.record.Version != 2 {
		t.Errorf("its version is %d", b.record.Version)
	}
}

func TestALaterFormatIsLeftAlone(t *testing.T) {
	r, v := newRig(t), newVolume("a", 1)
	later := r.create(v.write(0, 1)).record
	later.Version = FormatVersion + 1
	r.must(r.writeRecord(t.Context(), &later, manifestSuffix))
	before := maps.Clone(r.objects)
	_, err := r.Create(t.Context(), v, Options{})
	r.refused(err, "a later release wrote it")
	r.refused(r.prune(1), "a later release wrote it")
	if !maps.EqualFunc(before, r.objects, bytes.Equal) {
		t.Fatal("the place was changed")
	}
}

func TestAnIndexThatMakesNoSenseIsRefused(t *testing.T) {
	good := fmt.Sprintf(`[{"name":%q,"size":20,"extents":[{"offset":100,"length":10,"at":0},{"offset":200,"length":5,"at":15}]},
		{"name":%[1]q,"size":1,"extents":[{"offset":300,"length":1,"at":0}]}]`, packName("00000001-0123abcd", 100, nil))
	if _, err := decodeIndex([]byte(good), 0); err != nil {
		t.Fatal(err)
	}
	for right, wrong := range map[string]string{
		`"at":15`: `"at":16`, `"at":0`: `"at":-1`, `"length":5`: `"length":-5`, `"size":20`: `"size":99999999`, `"name":"`: `"name":"../`,
		`"offset":100`: `"offset":-1`, `"offset":200`: `"offset":1073741820`, `"offset":300`: `"offset":109`,
	} {
		if _, err := decodeIndex([]byte(strings.Replace(good, right, wrong, 1)), 0); !errors.Is(err, errInvalid) {
			t.Errorf("%s gives %v", wrong, err)
		}
	}
}
