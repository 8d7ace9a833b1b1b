package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestNewsOfBackups(t *testing.T) {
	var places []BackupPlace
	var now int64
	apply := func(n BackupNews) (err error) {
		now++
		next, err := withBackupNews(places, n, now)
		if err == nil {
			places = next
		}
		return err
	}
	expect := func(want ...BackupPlace) {
		t.Helper()
		if !slices.Equal(places, want) {
			t.Fatalf("got %+v, want %+v", places, want)
		}
	}
	_ = apply(BackupNews{Place: "far", Within: new(time.Hour)})
	_ = apply(BackupNews{Place: "far", Within: new(time.Hour)}) // must not put off the first backup
	_ = apply(BackupNews{Place: "far", Failure: "full"})
	_ = apply(BackupNews{Place: "near", Taken: 9})
	_ = apply(BackupNews{Place: "near", Taken: 7}) // of an older snapshot
	far := BackupPlace{Place: "far", Within: time.Hour, Expected: 1, Failure: "full", Failed: 3}
	expect(far, BackupPlace{Place: "near", Taken: 9})

	for i := range 2 * maxBackupPlaces {
		_ = apply(BackupNews{Place: fmt.Sprint("typo", i), Failure: "no such directory"})
	}
	if len(places) != maxBackupPlaces || places[0] != far {
		t.Fatalf("mistyped places have pushed out an expectation, or have no bound: %+v", places)
	}
	for i := range maxBackupPlaces {
		if err := apply(BackupNews{Place: fmt.Sprint("site", i), Within: new(time.Hour)}); (err != nil) != (i == maxBackupPlaces-1) {
			t.Fatalf("expectation %d gives %v", i, err)
		}
	}
	_ = apply(BackupNews{Within: new(time.Duration(0))})
	expect()
}
